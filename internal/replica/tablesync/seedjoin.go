package tablesync

import (
	"context"
	"fmt"
	"log/slog"
	"math"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/seed"
)

// SeedJoiner is the log and the publisher of a main engine that starts before the last snapshot of its seed.
// It stops the engine at the position of each later snapshot, where the tables that were copied from it become ready.
type SeedJoiner struct {
	apply.Publisher
	log *limitedLog
}

// NewSeedJoiner returns a SeedJoiner that delivers no commit after start until Run is called.
func NewSeedJoiner(log apply.Log, publisher apply.Publisher, start change.Position) *SeedJoiner {
	return &SeedJoiner{publisher, newLimitedLog(log, start)}
}

// Next implements apply.Log.
func (j *SeedJoiner) Next(ctx context.Context) ([]change.Record, error) { return j.log.Next(ctx) }

// Publish implements apply.Publisher.
func (j *SeedJoiner) Publish(ctx context.Context, position change.Position) error {
	if err := j.Publisher.Publish(ctx, position); err != nil {
		return err
	}
	return j.log.Publish(ctx, position)
}

// Run returns after the last join. It can be called again after an error, and does nothing for a nil SeedJoiner.
func (j *SeedJoiner) Run(ctx context.Context, conn *pgx.Conn, engine *apply.Engine, logger *slog.Logger) error {
	if j == nil {
		return nil
	}
	positions, err := seed.ListJoinPositions(ctx, conn)
	if err != nil {
		return err
	}
	for _, position := range positions {
		if err := j.log.advanceTo(ctx, position); err != nil {
			return err
		}
		crashpoint.Pass(crashpoint.BeforeJoin)
		var outdatedCount int
		if err := RunBetweenCommits(engine, func(committed change.Position) error {
			if committed > position {
				return fmt.Errorf("apply is at %s, after the snapshot at %s whose tables it has ignored", committed, position)
			}
			return ChangeTableStates(ctx, conn, func() (err error) {
				outdatedCount, err = seed.JoinTables(ctx, conn, position)
				return err
			})
		}); err != nil {
			return err
		}
		logger.Info("apply has reached a later snapshot of the seed", "position", position, "outdated_tables", outdatedCount)
	}
	j.log.update(func() { j.log.limit = math.MaxUint64 })
	return nil
}
