package replica

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary"
	"slipstream/internal/schema"
	"slipstream/internal/textfile"
)

// readerPassword keeps the password of the local reader role equal to that in a file.
type readerPassword struct {
	file   *textfile.Reloader[string]
	logger *slog.Logger
	// attempted is the password that was last sent to the store.
	attempted atomic.Pointer[string]
}

// open accepts an empty path, with which the role cannot log in.
func (r *readerPassword) open(logger *slog.Logger, path string) (err error) {
	r.logger = logger
	r.file, err = textfile.NewReloader(logger, func() (string, error) {
		if path == "" {
			return "", nil
		}
		password, err := textfile.ReadSecret(path)
		if err != nil {
			return "", fmt.Errorf("--reader-password-file: %w", err)
		} else if !utf8.ValidString(password) || strings.ContainsAny(password, "\r\n") {
			return "", fmt.Errorf("--reader-password-file: %s is not one line of UTF-8", path)
		}
		return password, nil
	})
	return err
}

// configureRole runs after each start of the store. A seed cannot make the store accept a password that it refuses.
func (r *readerPassword) configureRole(ctx context.Context, conn *pgx.Conn) error {
	password := r.file.Load()
	err := configureReaderRole(ctx, conn, password)
	if primary.HasErrorCode(err, pgerrcode.CharacterNotInRepertoire, pgerrcode.UntranslatableCharacter) {
		err = fmt.Errorf("%w: the password in --reader-password-file is not valid in the database's encoding", errConfiguration)
	} else if err != nil {
		return err
	}
	r.attempted.Store(&password)
	return err
}

// followFile applies a changed password. The previous one stays in use if the store refuses it.
func (r *readerPassword) followFile(ctx context.Context, conn *pgx.Conn) error {
	if attempted := r.attempted.Load(); attempted == nil || *attempted == r.file.Load() {
		return nil
	}
	err := r.configureRole(ctx, conn)
	if err == nil || conn.IsClosed() {
		return err
	}
	r.logger.Warn("the reader role keeps its previous password", "error", err)
	return nil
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
