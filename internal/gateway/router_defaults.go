package gateway

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire/routerlink"
)

// serverDefaults is routerlink.LoginDefaults.Server for the configuration that the store has loaded at loadedAt.
type serverDefaults struct {
	settings routerlink.Settings
	loadedAt time.Time
}

const (
	// formatDefaultSQL turns the columns name and value into a public name and bytes in the database's encoding.
	formatDefaultSQL = `SELECT convert_to(replace(name, '` + statement.StoredSettingPrefix + `', '` + settingPrefix + `'), getdatabaseencoding()),
		convert_to(value, getdatabaseencoding()) FROM `
	// roleDefaultsSQL takes a role's OID. The role 0 has the server settings that the gateway interprets.
	roleDefaultsSQL = `(SELECT lower(split_part(setting, '=', 1)) AS name, substr(setting, strpos(setting, '=') + 1) AS value
		FROM pg_db_role_setting, unnest(setconfig) setting WHERE setrole = $1 AND setdatabase = 0) role_default`
	serverDefaultsSQL = `(SELECT DISTINCT ON (name) name, value FROM (
			SELECT name, value, 1 FROM ` + roleDefaultsSQL + `
			UNION ALL SELECT lower(name), setting, 2 FROM pg_file_settings WHERE applied
			UNION ALL SELECT lower(name), boot_val, 3 FROM pg_settings WHERE boot_val IS NOT NULL AND name NOT LIKE '%.%'
		) source(name, value, precedence) LEFT JOIN (SELECT lower(name) AS name, context, category FROM pg_settings) known USING (name)
		WHERE slipstream.is_followed_server_setting(name, context, category) AND name <> 'client_encoding' ORDER BY name, precedence) server_default`
)

func queryDefaults(ctx context.Context, conn *pgx.Conn, sql string, roleOID uint32) (settings []routerlink.Setting, err error) {
	var name, value []byte
	rows, _ := conn.Query(ctx, formatDefaultSQL+sql, roleOID) // ForEachRow returns the error.
	_, err = pgx.ForEachRow(rows, []any{&name, &value}, func() error {
		settings = append(settings, routerlink.Setting{Name: string(name), Value: string(value)})
		return nil
	})
	return settings, err
}

// readLoginDefaults returns the present defaults of a role.
func (s *Server) readLoginDefaults(roleOID uint32) (defaults *routerlink.LoginDefaults, err error) {
	err = s.catalog.run(func(ctx context.Context, conn *pgx.Conn) error {
		var loadedAt time.Time
		if err := conn.QueryRow(ctx, "SELECT pg_conf_load_time()").Scan(&loadedAt); err != nil {
			return err
		}
		server := s.routers.serverDefaults.Load()
		if server == nil || !server.loadedAt.Equal(loadedAt) {
			settings, err := queryDefaults(ctx, conn, serverDefaultsSQL, 0)
			if err != nil {
				return err
			}
			server = &serverDefaults{routerlink.EncodeSettings(append(settings, routerlink.Setting{Name: "role", Value: "none"})), loadedAt}
			s.routers.serverDefaults.Store(server)
		}
		role, err := queryDefaults(ctx, conn, roleDefaultsSQL, roleOID)
		defaults = &routerlink.LoginDefaults{Role: []byte(routerlink.EncodeSettings(role)), Server: []byte(server.settings)}
		return err
	})
	return defaults, err
}

// restoreLoginDefaults gives a router's new backend the defaults of its clients' login, if the role has others by now.
func (s *session) restoreLoginDefaults() error {
	hello := &s.router.hello
	if hello.Defaults == nil || hello.DefaultsHash == s.login.defaultsHash {
		return nil
	}
	present, err := s.server.readLoginDefaults(s.login.roleOID)
	if err != nil {
		return err
	}
	var server []routerlink.Setting
	for index, name := range settingNames {
		server = append(server, routerlink.Setting{Name: name, Value: defaultSettings[index]})
	}
	atLogin := routerlink.LoginDefaults{Role: hello.Defaults.Role, Server: append([]byte(routerlink.EncodeSettings(server)), present.Server...)}
	s.login.parameters["options"] = atLogin.FormatOptions(routerlink.Settings(present.Role).Decode()) + s.login.parameters["options"]
	return nil
}
