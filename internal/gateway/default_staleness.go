package gateway

import (
	"time"

	"slipstream/internal/sqltext"
)

// The default of slipstream.max_staleness is a requirement like a stated one. An operator can change it, and a router can
// raise it during an outage. A transaction keeps the default under which it took its snapshot, so SHOW, current_setting
// and each check of the lease use the same value.

// pinnedDefault is the default of a transaction that has asked for a snapshot.
type pinnedDefault struct {
	maxStaleness time.Duration
	isSet        bool
}

// getDefaultMaxStaleness returns the bound of the reads that state none.
func (s *session) getDefaultMaxStaleness() time.Duration {
	if pinned := s.transaction.pinnedDefault; pinned.isSet {
		return pinned.maxStaleness
	}
	return s.getLatestDefaultMaxStaleness()
}

func (s *session) getLatestDefaultMaxStaleness() time.Duration {
	return max(s.server.DefaultMaxStaleness(), s.router.outageStaleness)
}

// pinDefaultMaxStaleness precedes each statement that needs a snapshot.
func (s *session) pinDefaultMaxStaleness() {
	if !s.block.Load().hasTransactionSnapshot() {
		s.transaction.pinnedDefault = pinnedDefault{maxStaleness: s.getLatestDefaultMaxStaleness(), isSet: true}
	}
}

// queueDefaultMaxStaleness gives slipstream.read_setting the transaction's default, unless that is DefaultMaxStaleness.
func (s *session) queueDefaultMaxStaleness() {
	if maxStaleness := s.getDefaultMaxStaleness(); maxStaleness != DefaultMaxStaleness {
		sql := "SET LOCAL slipstream_gateway.default_max_staleness = " + sqltext.QuoteLiteral(FormatMaxStaleness(maxStaleness))
		s.backend.queueCommand(command{sql: sql}, responseDiscard)
	}
}
