package router

import (
	"slices"
	"strings"
	"time"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire/routerlink"
)

// maxHelloDefaultsSize keeps a Hello, which has the defaults in Base64, within the 10,000 bytes of a startup message.
const maxHelloDefaultsSize = 4 << 10

// addDefaults makes a replica start the backend of hello with the defaults that the pool's clients had at their login.
func (p *pool) addDefaults(hello routerlink.Hello) routerlink.Hello {
	if defaults := p.grant.Defaults; defaults != nil && len(defaults.Role) <= maxHelloDefaultsSize {
		hello.Defaults, hello.DefaultsHash = &routerlink.LoginDefaults{Role: defaults.Role}, p.grant.DefaultsHash
	}
	return hello
}

// listConfiguredNames returns the custom parameters to which the server's configuration gave a value at the login of grant.
func listConfiguredNames(grant routerlink.Grant) (names []string) {
	if grant.Defaults == nil {
		return nil
	}
	for _, setting := range routerlink.Settings(grant.Defaults.Server).Decode() {
		if statement.IsCustomSettingName(setting.Name) && setting.Value != "" {
			names = append(names, setting.Name)
		}
	}
	return names
}

// hasDefault reports whether the role, the startup message or, for a custom parameter, the server's configuration gives name a value.
func (p *pool) hasDefault(name string) bool {
	return slices.Contains(p.grant.StatedNames, name) || slices.Contains(listConfiguredNames(p.grant), name)
}

// listDefaultsSQL returns each "name=value" that has applied to the backend's login, in ascending order of precedence.
var listDefaultsSQL = `SELECT ` + formatHex("setting") + ` FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) setting
	WHERE setrole IN (0, pg_catalog.to_regrole(pg_catalog.quote_ident(SESSION_USER))::pg_catalog.oid)
		AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()))
	ORDER BY setrole <> 0, setdatabase <> 0`

// openPrimaryWithLoginDefaults is openPrimaryConnection for a backend that has the defaults of the session's login.
func (s *session) openPrimaryWithLoginDefaults(deadline time.Time) (*connection, error) {
	c, err := s.openPrimaryConnection(deadline)
	if err != nil {
		return nil, err
	}
	hasChanged, err := s.updateDefaultOptions(c)
	if err == nil && !hasChanged {
		return c, nil
	}
	if c.closeIdle(); err != nil {
		return nil, err
	}
	return s.openPrimaryConnection(deadline)
}

// updateDefaultOptions follows a login on the primary. It reports whether that has to be repeated with other options,
// because the role's defaults have changed since the session's login or its previous backend.
func (s *session) updateDefaultOptions(c *connection) (hasChanged bool, err error) {
	p, defaults := s.primary, s.pool.grant.Defaults
	if defaults == nil || !p.hasCurrentLogin { // The defaults of a stale replica can be older than the login.
		return false, nil
	}
	rows, err := s.queryPrimary(c, listDefaultsSQL)
	if isPrimaryLoss(err) {
		return false, err
	} else if err != nil {
		s.server.failures.Warn(s.server.config.Logger, "could not read the defaults of a session's role on the primary", err)
		return false, nil
	}
	present := make([]routerlink.Setting, len(rows))
	for index, row := range rows {
		name, value, _ := strings.Cut(decodeHex(row[0]), "=")
		present[index] = routerlink.Setting{Name: statement.LowerASCII(name), Value: value}
	}
	options := defaults.FormatOptions(present)
	hasChanged, p.defaultOptions = options != p.defaultOptions, options
	return hasChanged, nil
}
