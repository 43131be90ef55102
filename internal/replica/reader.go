package replica

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema"
)

func readReaderPassword(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read the reader password: %w", err)
	}
	password := strings.TrimRight(string(content), "\r\n")
	if password == "" {
		return "", fmt.Errorf("the reader password file %s is empty", path)
	}
	return password, nil
}

// hideStatementsSQL keeps the rest of the transaction out of the store's log and of pg_stat_statements.
const hideStatementsSQL = `SET LOCAL log_statement = none; SET LOCAL log_min_error_statement = panic; SET LOCAL log_min_messages = panic;
	SET LOCAL log_parameter_max_length = 0; SET LOCAL pg_stat_statements.track = none; SET LOCAL pg_stat_monitor.pgsm_track = none`

// resetStatementsSQL removes the superuser's entries from pg_stat_statements, which keeps those of an earlier release across restarts.
const resetStatementsSQL = `DO $$ BEGIN
	IF EXISTS (SELECT FROM pg_settings WHERE name = 'pg_stat_statements.max') THEN
		CREATE FUNCTION slipstream.reset_statements(oid, oid, bigint) RETURNS void LANGUAGE c AS 'pg_stat_statements', 'pg_stat_statements_reset_1_7';
		PERFORM slipstream.reset_statements(quote_ident(session_user)::regrole, 0, 0);
		DROP FUNCTION slipstream.reset_statements;
	END IF;
END $$`

// configureReaderRole lets the local reader role log in if and only if a password is configured.
func configureReaderRole(ctx context.Context, conn *pgx.Conn, password string) error {
	if err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, hideStatementsSQL); err != nil {
			return err
		}
		// A setting carries the statements, so that pg_stat_activity does not show the password.
		if _, err := tx.Exec(ctx, `SELECT set_config('slipstream.reader_statements',
			CASE WHEN to_regrole($1) IS NULL THEN format('CREATE ROLE %I BYPASSRLS IN ROLE pg_read_all_data;', $1) ELSE '' END ||
			CASE WHEN $2 = '' THEN format('ALTER ROLE %I NOLOGIN PASSWORD NULL', $1)
			ELSE format('ALTER ROLE %I LOGIN PASSWORD %L; GRANT CONNECT ON DATABASE %I TO %1$I', $1, $2, current_database()) END, true)`,
			schema.ReaderRole, password); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, "DO $$ BEGIN EXECUTE current_setting('slipstream.reader_statements'); END $$;"+resetStatementsSQL)
		return err
	}); err != nil {
		return fmt.Errorf("configure the role %s: %w", schema.ReaderRole, err)
	}
	return nil
}
