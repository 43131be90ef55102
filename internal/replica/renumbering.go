package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/store"
)

// A store of an earlier release admits no client and publishes no snapshot until its types have the primary's OIDs.
// Every failure therefore ends the set-up, which the supervisor retries, or requires a seed.

// renumberingError ends the set-up of a store of an earlier release, whose types are then renumbered.
type renumberingError struct{ renumbering *schema.Renumbering }

func (renumberingError) Error() string { return "the store's types have to be renumbered" }

var errPreparedWork = errors.New("the store's prepared transactions have to be rolled back before its types are renumbered")

// planRenumbering returns nil only if clients may be admitted, or already are.
func (s *supervisor) planRenumbering(ctx context.Context, conn *pgx.Conn) error {
	if _, err := s.getStoreAddress(); err == nil {
		return nil
	}
	renumbering, err := schema.PlanRenumbering(ctx, conn, s.config.Schema.TypeOIDReader)
	if renumbering == nil {
		return err
	}
	if hasPrepared, err := pgclient.QueryValue[bool](ctx, conn, "SELECT EXISTS (SELECT FROM pg_prepared_xacts)"); hasPrepared || err != nil {
		return cmp.Or(err, errPreparedWork)
	}
	return renumberingError{renumbering}
}

// renumberTypes leaves the store stopped. After a failure it is unchanged, apart from its OID counter.
func (s *supervisor) renumberTypes(ctx context.Context, database string, renumbering *schema.Renumbering) error {
	s.logger.Info("giving the store's types the primary's OIDs")
	var copyCount int
	err := s.runOnExclusiveStore(ctx, database, func(conn *pgx.Conn) (err error) {
		// Routers take the time of this file for the identity of the store's OIDs.
		if err := os.Chtimes(s.getSeedStatePath(), time.Time{}, time.Now()); err != nil {
			return err
		}
		copyCount, err = renumbering.Run(ctx, conn)
		return err
	})
	if err != nil {
		return s.classifyRenumberingFailure(err)
	}
	s.medium.RequireImage()
	s.logger.Info("renumbered the store's types", "copied_tables", copyCount)
	return nil
}

// classifyRenumberingFailure wraps schema.ErrCannotRenumber unless another attempt can succeed. A lack of memory or locks can recur for good.
func (s *supervisor) classifyRenumberingFailure(err error) error {
	if store.IsDiskFull(err) || store.IsEnvironmentFault(err) || errors.Is(err, schema.ErrCannotRenumber) {
		return err
	}
	if s.renumberingFailureCount++; s.renumberingFailureCount < maxSetUpAttempts && !store.IsPermanent(err) {
		return err
	}
	return fmt.Errorf("%w: %w", schema.ErrCannotRenumber, err)
}

// runOnExclusiveStore meets the conditions of schema.Renumbering.Run.
func (s *supervisor) runOnExclusiveStore(ctx context.Context, database string, run func(*pgx.Conn) error) (err error) {
	s.server.Shutdown(ctx)
	if err := s.server.ResetOIDCounter(ctx); err != nil {
		return err
	}
	if err := s.server.OverrideSettings(map[string]string{"autovacuum": "off"}); err != nil {
		return err
	}
	defer func() {
		s.server.Shutdown(ctx)
		err = errors.Join(err, s.server.OverrideSettings(nil))
	}()
	if err := s.startServer(ctx, s.server); err != nil {
		return err
	}
	return s.useDatabase(ctx, database, run)
}

func isRenumbered(table tablestate.Table) bool { return table.Cause == tablestate.CauseRenumberedTypes }

// findRenumberedTables makes /readyz wait for the copies that a renumbering has requested, also in an earlier process.
func (n *node) findRenumberedTables(ctx context.Context, conn *pgx.Conn) error {
	tables, err := tablestate.LoadUnavailableTables(ctx, conn)
	n.isCopyingRenumberedTables.Store(slices.ContainsFunc(tables, isRenumbered))
	return err
}
