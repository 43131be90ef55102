// Package schema captures schema changes on the primary and reconciles the store to them.
package schema

import (
	"context"
	"errors"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
)

var errUnimplemented = errors.New("schema: not implemented yet")

// InstallSQL returns the primary's set-up script.
func InstallSQL() string {
	return `CREATE TABLE IF NOT EXISTS slipstream.schema_change(id bigint PRIMARY KEY, definition text, layouts text);
DO $$ DECLARE r regclass; BEGIN
IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'slipstream') THEN
CREATE PUBLICATION slipstream FOR TABLE slipstream.heartbeat, slipstream.schema_change;
FOR r IN SELECT c.oid FROM pg_class c WHERE relkind = 'r' AND relpersistence = 'p' AND c.oid >= 16384 AND relnamespace <> 'slipstream'::regnamespace
AND (relreplident = 'f' OR EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate AND (indisprimary OR indisreplident))) LOOP
EXECUTE format('ALTER PUBLICATION slipstream ADD TABLE ONLY %s', r); END LOOP; END IF; END $$;
`
}

// UninstallSQL returns the script that undoes InstallSQL.
func UninstallSQL() string { return "DROP PUBLICATION IF EXISTS slipstream;\n" }

// CaptureUntriggered records changes that fire no event trigger.
func CaptureUntriggered(context.Context, *pgx.Conn) error { return nil }

// CreateObjects builds the schema on the store.
func CreateObjects(ctx context.Context, source, store *pgx.Conn, options Options) (SeedPlan, error) {
	return SeedPlan{}, errUnimplemented
}

// FinishSeed completes a seed.
func FinishSeed(ctx context.Context, store *pgx.Conn, options Options) error { return errUnimplemented }

// Apply applies a schema change.
func Apply(ctx context.Context, store *pgx.Conn, payload []byte, options Options, barrier func(context.Context) error) error {
	return errUnimplemented
}

// RunMaintenance builds pending indexes.
func RunMaintenance(ctx context.Context, connect func(context.Context) (*pgx.Conn, error), options Options, logger *slog.Logger) error {
	<-ctx.Done()
	return nil
}

// LoadTables lists the tables.
func LoadTables(ctx context.Context, store *pgx.Conn) ([]Table, error) { return nil, errUnimplemented }

// RequestCopy moves a table to TableCopying.
func RequestCopy(ctx context.Context, store *pgx.Conn, id change.TableID, reason string) error {
	return errUnimplemented
}

// MarkReady moves a table to TableReady.
func MarkReady(ctx context.Context, store *pgx.Conn, id change.TableID, generation int64) error {
	return errUnimplemented
}
