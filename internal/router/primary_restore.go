package router

import (
	"unique"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// restoreOnPrimary gives the session's own backend its settings, and removes the statements that it has closed or replaced elsewhere.
// The backend has answered a request afterwards,
// so that no write is sent on a connection that has ended in the pool.
func (s *session) restoreOnPrimary(c *connection) error {
	var err error
	if c.wasIdle {
		_, err = s.runOneOnBackend(c, pgwire.AppendMessage(nil, 'S'))
	} else if s.pool.grant.HasLoginTriggers {
		err = s.adoptLoginSettings(c)
	}
	// After an export that has failed, the backend's state is newer than the session's.
	if err != nil || s.routing.IsPinnedToPrimary() {
		return err
	}
	if removal := c.statements.assignTo(&s.statements, func(*preparedStatement) bool { return true }); removal != nil {
		if _, err := s.runOneOnBackend(c, removal); err != nil {
			return newPrimaryLoss(err)
		}
	}
	err = s.assignOnPrimary(c, s.state.settings.Value())
	if cause := convertError(err); cause != nil {
		cause.Message = "terminating connection because its settings cannot be restored on the primary: " + cause.Message
		return cause
	}
	return err
}

func (s *session) assignOnPrimary(c *connection, target routerlink.Settings) error {
	if present := c.state.settings.Value(); present != target {
		if sql := s.pool.formatSettingsQuery(present.Decode(), target.Decode()); sql != "" {
			s.server.metrics.restorations.Inc()
			if _, err := s.queryPrimary(c, sql); err != nil {
				return err
			}
		}
		c.state.setSettings(unique.Make(target))
	}
	return nil
}
