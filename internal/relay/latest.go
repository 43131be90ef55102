package relay

import (
	"errors"
	"fmt"

	"slipstream/internal/change"
	"slipstream/internal/relay/wire"
)

// ErrLostPosition is a change.ErrHistory within one database: the subscriber has commits that the primary has lost.
var ErrLostPosition = errors.New("the primary has lost commits that this node has received")

// errLostAtFork is an ErrLostPosition that the fork of a later timeline proves, so that no other relay can continue either.
var errLostAtFork = fmt.Errorf("%w in a failover", ErrLostPosition)

func (c ClientConfig) getLatest() change.History {
	if c.GetLatest == nil {
		return change.History{}
	}
	return c.GetLatest()
}

// checkReply returns why the relay at address cannot serve hello. It learns the relay's timeline from a refusal too.
func (c ClientConfig) checkReply(address string, hello wire.Hello, reply *wire.Reply) error {
	latest := reply.Latest
	if latest.SystemID == 0 { // A relay of release 4bb018a sends none.
		latest = reply.Lineage
	}
	var formerErr error
	if c.AdmitHistory != nil && latest.SystemID != 0 {
		formerErr = c.AdmitHistory(address, latest.History)
	}
	switch {
	case reply.Refusal != nil:
		return explainRefusal(hello, reply.Refusal, latest, formerErr)
	case reply.Lineage.SystemID == 0: // The request does not concern the log.
		return nil
	case formerErr != nil:
		return formerErr
	}
	if err := reply.Lineage.CheckTimeline(latest.History); err != nil {
		return err
	}
	if c.CheckLineage != nil {
		if err := c.CheckLineage(reply.Lineage); err != nil {
			return err
		}
	}
	if hello.After < c.RequiredPosition {
		if err := reply.Lineage.CheckPosition(c.RequiredHistory, c.RequiredPosition); err != nil {
			return fmt.Errorf("%w: %w", ErrLostPosition, err)
		}
	}
	return nil
}

// explainRefusal adds to refusal what latest, the relay's lineage or zero, proves about the position of hello.
func explainRefusal(hello wire.Hello, refusal *wire.Refusal, latest change.Lineage, formerErr error) error {
	isSameDatabase := latest.IsSameDatabase(hello.History)
	if formerErr != nil && NeedsSeed(refusal) { // The relay of a former primary is no judge of the position.
		return formerErr
	}
	if isSameDatabase && len(latest.Forks) > 0 && hello.History.CheckTimeline(latest.History) != nil {
		if err := latest.CheckPosition(hello.History, hello.After); err != nil {
			return fmt.Errorf("%w: %w", errLostAtFork, err)
		}
	}
	if errors.Is(refusal, change.ErrHistory) && (isSameDatabase || latest.SystemID == 0) {
		return fmt.Errorf("%w: %w", ErrLostPosition, refusal)
	}
	return refusal
}
