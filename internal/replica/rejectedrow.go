package replica

import (
	"context"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/notify"
	"slipstream/internal/primary"
	"slipstream/internal/schema"
)

// rejectedRowState carries a schema.RejectedRowError from one run of apply to the next.
type rejectedRowState struct {
	// unresolved is set until the store has been changed so that the failed write can succeed.
	unresolved *schema.RejectedRowError
	// isWritePending is set until apply has passed that write. An index that was built earlier would fail it again.
	isWritePending bool
}

// recordRejectedRow ends the readers and the prepared work, whose locks would block the resolution.
func (s *supervisor) recordRejectedRow(rejected *schema.RejectedRowError, err error) {
	s.logger.Warn("an index or a table of the store has rejected a row; resuming without that index or table", "error", err)
	s.withdraw(admin.ReplicaStarting, err.Error())
	s.handover.Close()
	s.rejectedRow = rejectedRowState{unresolved: rejected, isWritePending: true}
	if !slices.Contains(s.config.Schema.AlwaysCopiedTables, rejected.Table) {
		s.config.Schema.AlwaysCopiedTables = append(s.config.Schema.AlwaysCopiedTables, rejected.Table)
	}
}

func (s *supervisor) resolveRejectedRow(ctx context.Context, database string) error {
	if s.rejectedRow.unresolved == nil {
		return nil
	}
	err := s.useDatabase(ctx, database, func(conn *pgx.Conn) error { return schema.ResolveRejectedRow(ctx, conn, s.rejectedRow.unresolved) })
	if err == nil {
		s.rejectedRow.unresolved = nil
	}
	return err
}

// runMaintenance runs the schema's background work. A heartbeat that was requested after the withdrawal follows the pending write.
func (s *supervisor) runMaintenance(ctx context.Context) error {
	for s.rejectedRow.isWritePending && !s.publisher.GetStatus().StalenessKnown {
		if !notify.Sleep(ctx, flushPeriod) {
			return nil
		}
	}
	s.rejectedRow.isWritePending = false
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	requests.Go(func() {
		connectPrimary := func(ctx context.Context) (*pgx.Conn, error) { return primary.Connect(ctx, s.config.PrimaryDSN) }
		schema.RequestUncheckedDefinitions(ctx, s.connectDatabase, connectPrimary, s.logger)
	})
	return schema.RunMaintenance(ctx, s.connectDatabase, s.config.Schema, s.logger)
}
