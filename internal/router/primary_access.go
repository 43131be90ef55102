package router

import (
	"slices"
	"time"
	"unique"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// roleCheckInterval is the time within which a revocation takes effect on the primary, as it does on a replica.
const roleCheckInterval = 250 * time.Millisecond

// checkRoleOnPrimary precedes a span, and returns the error that ends the session if its role may no longer connect.
// PostgreSQL checks that only at a login. The primary itself is asked, because a session that only writes needs no replica.
func (s *session) checkRoleOnPrimary(c *connection) error {
	if time.Since(c.backend.roleCheckedAt) < roleCheckInterval {
		return nil
	}
	role := s.pool.parameters["user"]
	rows, err := s.queryPrimary(c, `SELECT CASE WHEN NOT rolcanlogin THEN 'is no longer permitted to log in'
		WHEN rolvaliduntil <= pg_catalog.now() THEN 'has expired'
		WHEN NOT pg_catalog.has_database_privilege(oid, pg_catalog.current_database(), 'CONNECT') THEN 'lost the CONNECT privilege' END
		FROM pg_catalog.pg_roles WHERE rolname = `+quoteValue(role))
	c.backend.roleCheckedAt = time.Now()
	reason := "was dropped"
	switch {
	case isPrimaryLoss(err):
		return err
	case err != nil:
		s.server.failures.Warn(s.server.config.Logger, "could not check a session's role on the primary", err)
		return nil
	case len(rows) > 0:
		reason = rows[0][0]
	}
	if reason == "" {
		return nil
	}
	return &revocation{pgwire.NewError(pgerrcode.InvalidAuthorizationSpecification, "terminating connection because role %q %s", role, reason)}
}

// revocation is the error of checkRoleOnPrimary.
type revocation struct{ cause *pgwire.Error }

func (r *revocation) Error() string { return r.cause.Message }

// adoptLoginSettings records what login triggers have assigned in a new backend. A trigger can do more on the primary than on a replica,
// so the session gets those settings of its first backend that it has not changed itself.
func (s *session) adoptLoginSettings(c *connection) error {
	exported, _, err := s.readExportedState(c)
	if isPrimaryLoss(err) {
		return err
	} else if err != nil {
		return nil // The backend keeps the triggers' settings, and the export after the span reports the error.
	}
	c.state.setSettings(unique.Make(routerlink.EncodeSettings(exported.settings)))
	if s.primary.hasAdoptedLoginSettings {
		return nil
	}
	s.primary.hasAdoptedLoginSettings = true
	atLogin, present := s.primary.loginSettings.Decode(), s.state.settings.Value().Decode()
	s.state.addSettings(slices.DeleteFunc(exported.settings, func(setting routerlink.Setting) bool {
		return getSettingValue(atLogin, setting.Name) != getSettingValue(present, setting.Name)
	}))
	return nil
}
