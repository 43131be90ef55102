package capture

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/script"
)

// ListDumpOmissions returns what a schema dump of a replica would lack, in the format of a store's slipstream.check_schema_dump.
func ListDumpOmissions(ctx context.Context, primary *pgx.Conn) (omissions string, err error) {
	if err = pgx.BeginTxFunc(ctx, primary, pgx.TxOptions{AccessMode: pgx.ReadOnly}, func(pgx.Tx) error {
		if _, err := primary.Exec(ctx, script.FormatSettings("SET LOCAL ", ";")); err != nil {
			return err
		}
		omissions, err = pgclient.QueryValue[string](ctx, primary, readSQL("dump_omissions"))
		return err
	}); err != nil {
		return "", fmt.Errorf("read the primary's catalogs: %w", err)
	}
	return omissions, nil
}
