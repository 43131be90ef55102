package router

import (
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
)

// outageParameter is the name of the ParameterStatus with the bound that the outage policy gives a session, in milliseconds.
const outageParameter = "slipstream.outage_staleness"

// getOutageStaleness returns the default bound for the session's next request, or zero for the replica's own.
func (s *session) getOutageStaleness() time.Duration {
	if s.server.fleet.view.Load().isInOutage && !s.routing.HasStatedStaleness() {
		return s.server.config.OutageStaleness
	}
	return 0
}

// applyOutagePolicy precedes an attempt, so the client learns of a higher bound before any result under it.
func (s *session) applyOutagePolicy() error {
	bound := s.getOutageStaleness()
	if bound == s.outageStaleness || s.span.responses.isInMessage {
		return nil
	}
	s.outageStaleness = bound
	output := appendOutageParameter(nil, bound)
	if bound > 0 {
		output = pgwire.NewError(pgerrcode.Warning, "no replica can be fresh, so reads that state no slipstream.max_staleness may be up to %s old",
			bound).AppendResponse(output, "WARNING")
	}
	_, err := s.client.Write(output)
	return err
}

func appendOutageParameter(output []byte, bound time.Duration) []byte {
	value := "off"
	if bound > 0 {
		value = fmt.Sprintf("%dms", bound.Milliseconds())
	}
	return pgwire.AppendMessage(output, 'S', outageParameter, pgwire.Terminator, value, pgwire.Terminator)
}
