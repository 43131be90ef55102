package gateway

import "fmt"

// getPinCause returns the state that the reports cannot express, as the label of a metric, or "".
func (s *session) getPinCause() string {
	switch r := &s.router; {
	case r.hasExternalState:
		return "external_effect"
	case r.hasUnknownStatements || len(r.statementsWithoutSource) > 0:
		return "unknown_statement"
	case s.hasRandomSeed:
		return "random_seed"
	case len(s.materializedCursors) > 0:
		return "held_cursor"
	case r.hasUnknownPlaceholder && !s.transaction.isExplicit:
		return "unknown_setting_name"
	case r.hasRoundedSetting:
		return "rounded_setting"
	case r.hasUnreportedCommit:
		return "failed_export"
	}
	return ""
}

func (s *session) isPinned() bool { return s.getPinCause() != "" }

// notePin ends a group outside a transaction. It counts and logs the session's pin, if that has a new cause.
func (s *session) notePin() {
	cause := s.getPinCause()
	isNew := cause != "" && cause != s.router.pinCause
	if s.router.pinCause = cause; isNew {
		s.server.metrics.routedPins.WithLabelValues(cause).Inc()
		s.server.routers.pins.Warn(s.server.config.Logger, "a router's session keeps its connection",
			fmt.Errorf("a session of role %q has the state %s", s.login.name, cause))
	}
}

// exportHeldCursors forgets the WITH HOLD cursors that the backend no longer has, between two transactions.
func (s *session) exportHeldCursors() {
	s.runHiddenRequests(func() bool {
		s.backend.queueRowQuery("SELECT slipstream.list_held_cursors(NULL)", func(values []string) { s.checkHeldCursors(values[0]) })
		return s.drain()
	})
}
