package router

import (
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

func (s *session) appendAttach(output []byte, attach routerlink.Attach) []byte {
	if s.routing.Seen.Position != 0 {
		s.confirmRestart()
		if state := s.server.fleet.view.Load().states.Find(s.routing.Replica); state != nil && state.SeededAt.After(s.routing.SeenAt) {
			s.routing.ConfirmSeen(s.server.fleet.listWitnesses())
		}
		attach.Seen, attach.SeenAge = s.routing.Seen, time.Since(s.routing.SeenAt)
	}
	if attach.Client = s.peer.GetAddrPort(); s.primary != nil {
		s.addConditions(&attach)
	}
	attach.IsSameSession, attach.MinLSNAge = s.connection.attachedKey == s.cancelKey, s.getMinLSNAge()
	return attach.AppendMessage(output)
}

// restoreState gives the connection the session's settings, and removes other sessions' statements, with ordinary requests whose
// responses the client does not see. The gateway's reports keep the connection's state up to date.
func (s *session) restoreState() error {
	c := s.connection
	// The Attach comes first, so that the replica has the roles and tables that the session has seen.
	prefix := s.appendAttach(nil, routerlink.Attach{})
	run := func(messages []byte) (*replicaError, error) {
		defer func() { prefix = nil }()
		return s.runHiddenRequest(append(prefix, messages...), len(prefix) > 0)
	}
	// A gateway discards the plans of other settings itself, unless it is of a release that has yet to be upgraded.
	if !c.replica.acceptsConditions.Load() {
		if refusal, err := run(pgwire.AppendMessage(nil, 'Q', "DISCARD PLANS", pgwire.Terminator)); err != nil {
			return err
		} else if refusal != nil {
			return &fault{kind: routing.FaultLost, cause: refusal}
		}
	}
	// A replica can have analyzed any copy again under the formats of the present session or of the previous one.
	settings := s.span.statements.settings
	hasSameFormats := func(own *preparedStatement) bool { return len(listDifferingFormats(own.settings, settings)) == 0 }
	delete(c.statements, "") // The Attach removes it.
	if removal := c.statements.assignTo(&s.statements, hasSameFormats); removal != nil {
		if refusal, err := run(removal); err != nil {
			return err
		} else if refusal != nil {
			return &fault{kind: routing.FaultLost, cause: refusal}
		}
	}
	var refusal *replicaError
	var err error
	if present, target := c.state.settings.Value(), s.state.settings.Value(); present != target {
		refusal, err = run(pgwire.AppendMessage(nil, 'Q', s.pool.formatSettingsQuery(present.Decode(), target.Decode()), pgwire.Terminator))
		s.sendMinLSNAge()
	}
	if refusal != nil && refusal.getField('C') == pgerrcode.QueryCanceled { // The previous session's statement_timeout can cause it.
		return &fault{kind: routing.FaultLost, cause: refusal}
	}
	if s.primary != nil && err == nil {
		err = s.finishRestoration(refusal)
	}
	switch {
	case err != nil:
		return err
	case refusal != nil:
		cause := convertError(refusal)
		cause.Message = "terminating connection because its settings cannot be restored on another connection: " + cause.Message
		return cause
	case s.span.statements.needsAll:
		return s.restoreAllStatements(prefix)
	}
	return nil
}

// runHiddenRequest returns the error of a request that any replica would give. Any other error is a fault.
func (s *session) runHiddenRequest(messages []byte, hasAttach bool) (*replicaError, error) {
	s.server.metrics.restorations.Inc()
	e := exchange{session: s, connection: s.connection, startedAt: time.Now(), isAttaching: hasAttach, hasAttach: true}
	if err := e.write(messages); err != nil {
		return nil, err
	}
	for {
		message, err := e.readWholeMessage()
		if err != nil {
			return nil, err
		}
		if message[0] != 'Z' {
			continue
		}
		switch {
		case e.lastError != nil && s.isCanceled.Load():
			return nil, &fault{kind: routing.FaultLost, cause: e.lastError}
		case e.report.Failure != routerlink.FailureNone && !e.report.NeedsPrimary:
			return nil, &fault{kind: routing.FaultBehind, cause: e.lastError}
		case e.report.IsPinned:
			return nil, &fault{kind: routing.FaultLost, cause: errors.New("the replica could not report the restored state")}
		}
		return e.lastError, nil
	}
}
