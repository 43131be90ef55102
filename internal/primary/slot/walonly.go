package slot

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
	"slipstream/internal/primary"
)

const (
	withdrawalInterval = 200 * time.Millisecond
	withdrawalTimeout  = time.Minute
)

// WithdrawWALOnlyTables follows the creation of a logical slot. When it returns, replicas refuse each table that only the WAL source
// delivers, from an earlier commit on. It waits for the locks of those tables.
func WithdrawWALOnlyTables(ctx context.Context, session *primary.Session, logger *slog.Logger) error {
	for attempt := 0; ; attempt++ {
		var names []string
		err := session.Run(ctx, withdrawalTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
			names, err = pgclient.QueryValue[[]string](ctx, conn, "SELECT slipstream.withdraw_wal_only_tables()")
			return err
		})
		switch {
		case primary.HasErrorCode(err, pgerrcode.UndefinedFunction, pgerrcode.InvalidSchemaName): // Such a set-up has no such table.
			return nil
		case err != nil:
			return fmt.Errorf("unpublish the tables that only the source wal delivers: %w", err)
		case len(names) == 0:
			return nil
		case attempt == 0:
			logger.Warn("unpublishing the tables that only the source wal delivers: replicas refuse them while a relay has a logical slot",
				"tables", names)
		}
		if !notify.Sleep(ctx, withdrawalInterval) {
			return ctx.Err()
		}
	}
}
