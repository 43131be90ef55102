package replica

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
)

// renumberingError ends the set-up of a store of an earlier release, whose types are then renumbered.
type renumberingError struct{ renumbering *schema.Renumbering }

func (renumberingError) Error() string { return "the store's types have to be renumbered" }

// planRenumbering can return a renumberingError only once for each process, and only before clients are admitted.
func (s *supervisor) planRenumbering(ctx context.Context, conn *pgx.Conn) error {
	if _, err := s.getStoreAddress(); err == nil || s.hasPlannedRenumbering {
		return nil
	}
	renumbering, err := schema.PlanRenumbering(ctx, conn, s.config.Schema.TypeOIDReader)
	if renumbering == nil {
		return err
	}
	s.hasPlannedRenumbering = true
	return renumberingError{renumbering}
}

// renumberTypes leaves the store stopped. After a failure it is unchanged, apart from its OID counter.
func (s *supervisor) renumberTypes(ctx context.Context, database string, renumbering *schema.Renumbering) {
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
		s.logger.Warn("the store's types keep their own OIDs until the next start or seed", "error", err)
		return
	}
	s.medium.RequireImage()
	s.logger.Info("renumbered the store's types", "copied_tables", copyCount)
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
