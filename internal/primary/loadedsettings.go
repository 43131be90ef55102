package primary

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// loadedSettingsRetryInterval limits the rejected connections in the primary's log.
const loadedSettingsRetryInterval = time.Minute

// uncertainSettingsSQL selects the captured parameters that this session overrides, and whose loaded values the files do not show.
// A connection without a database has its own client_encoding.
const uncertainSettingsSQL = `
SELECT ARRAY(SELECT name FROM slipstream.server_configuration, slipstream.get_reset_sources() sources, pg_settings
    WHERE settings ? lower(name) AND name <> 'client_encoding' AND sources ->> name IN ('user', 'database user', 'client')
      AND (settings -> lower(name) = 'null' OR slipstream.is_edited_since_load('postgresql.auto.conf')
          OR slipstream.is_edited_since_load((SELECT setting FROM pg_settings WHERE name = 'config_file'))))`

// LoadedSettingsReader corrects slipstream.server_configuration through a physical replication
// connection, which gets no settings of a role or a database. It is not safe for concurrent use.
type LoadedSettingsReader struct {
	// loadedAt identifies the configuration that has been corrected.
	loadedAt, retryTime time.Time
}

// CorrectSettings acts once for each reload of the primary, and connects to dsn only if a value is uncertain.
func (r *LoadedSettingsReader) CorrectSettings(ctx context.Context, conn *pgx.Conn, dsn string) error {
	if time.Now().Before(r.retryTime) {
		return nil
	}
	var loadedAt time.Time
	if err := conn.QueryRow(ctx, "SELECT loaded_at FROM slipstream.server_configuration").Scan(&loadedAt); err != nil || loadedAt.Equal(r.loadedAt) {
		return err
	}
	var names []string
	if err := conn.QueryRow(ctx, uncertainSettingsSQL).Scan(&names); err != nil {
		return err
	}
	if len(names) > 0 {
		values, err := showServerSettings(ctx, dsn, names)
		if err == nil {
			_, err = conn.Exec(ctx, `UPDATE slipstream.server_configuration
				SET settings = settings || (SELECT jsonb_object_agg(lower(name), value) FROM unnest($2::text[], $3::text[]) s(name, value))
				WHERE loaded_at = $1 AND set_config('synchronous_commit', 'local', true) = 'local'`, loadedAt, names, values)
		}
		if err != nil {
			r.retryTime = time.Now().Add(loadedSettingsRetryInterval)
			return fmt.Errorf("read the server's values of %v over a physical replication connection: %w", names, err)
		}
	}
	r.loadedAt = loadedAt
	return nil
}

func showServerSettings(ctx context.Context, dsn string, names []string) (values []string, _ error) {
	config, err := ParseDSN(dsn)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams = map[string]string{"replication": "true", "application_name": ReplicationApplicationName}
	conn, err := connectToPrimary(ctx, config, connectPgConn)
	if err != nil {
		return nil, err
	}
	defer Close(conn)
	for _, name := range names {
		row, err := queryRow(ctx, conn, "SHOW "+pgx.Identifier{name}.Sanitize(), 1)
		if err != nil {
			return nil, err
		}
		values = append(values, string(row[0]))
	}
	return values, nil
}
