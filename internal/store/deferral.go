package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema"
	"slipstream/internal/schema/description"
)

var _ apply.DeferralStore = (*Store)(nil)

// EstimateSchemaWork implements apply.DeferralStore.
func (s *Store) EstimateSchemaWork(payload []byte) time.Duration {
	return description.EstimateWork(payload)
}

// UnfoldLoads implements apply.DeferralStore.
func (s *Store) UnfoldLoads(changes []byte) (unfolded []byte, isPossible bool) {
	return description.UnfoldLoads(changes)
}

// NewScope implements apply.DeferralStore.
func (s *Store) NewScope() apply.DeferralScope {
	return deferralScope{schema.NewDeferralScope(s.config.Schema)}
}

type deferralScope struct{ *schema.DeferralScope }

func (d deferralScope) PlanExtension(ctx context.Context, reader apply.Session, payloads [][]byte, tables []change.TableID) (*change.ScopeExtension, error) {
	return d.DeferralScope.PlanExtension(ctx, reader.(*session).conn, payloads, tables)
}

// ConnectDeferred implements apply.DeferralStore.
func (s *Store) ConnectDeferred(ctx context.Context) (apply.Session, error) {
	opened, err := s.Connect(ctx)
	if err == nil {
		opened.(*session).isDeferred = true
	}
	return opened, err
}

// deferredSnapshotControl is that of the deferred queue's session. The leader has suspended and resumed snapshots at the positions of its changes.
type deferredSnapshotControl struct{ schema.SnapshotControl }

func (deferredSnapshotControl) Suspend(bool) {}
func (deferredSnapshotControl) Resume()      {}

// getSchemaOptions returns the options of the session's schema changes.
func (s *session) getSchemaOptions() schema.Options {
	options := s.store.config.Schema
	if s.isDeferred {
		options.Snapshots = deferredSnapshotControl{options.Snapshots}
	}
	return options
}

// SaveDeferred implements apply.DeferralStore.
func (s *Store) SaveDeferred(ctx context.Context, writer apply.Session, commits []change.DeferredCommit, addedTables []change.TableID) error {
	positions, blocks := make([]int64, len(commits)), make([][]byte, len(commits))
	for index, saved := range commits {
		positions[index], blocks[index] = int64(saved.Position), appendBlock(nil, saved.Changes)
	}
	_, err := writer.(*session).conn.Exec(ctx, `WITH saved AS (INSERT INTO slipstream.deferred_change SELECT * FROM unnest($1::bigint[], $2::bytea[]))
		SELECT slipstream.guard_deferred_tables($3) WHERE cardinality($3::oid[]) > 0`, positions, blocks, addedTables)
	return err
}

// ReleaseDeferredTables implements apply.DeferralStore.
func (s *Store) ReleaseDeferredTables(ctx context.Context, writer apply.Session) error {
	_, err := writer.(*session).conn.Exec(ctx, "UPDATE slipstream.deferral_scope SET is_applied = true WHERE NOT is_applied")
	return err
}

// CommitDeferred implements apply.DeferralStore.
func (s *Store) CommitDeferred(ctx context.Context, writer apply.Session, first, last change.Position) error {
	return writer.(*session).runInTransaction(ctx, fmt.Sprintf("DELETE FROM slipstream.deferred_change WHERE position BETWEEN %d AND %d; COMMIT", first, last))
}

// RecoverDeferred implements apply.DeferralStore.
func (s *Store) RecoverDeferred(ctx context.Context, writer apply.Session, decided change.Position) ([]change.DeferredCommit, error) {
	conn := writer.(*session).conn
	if isMigrated, err := pgclient.QueryValue[bool](ctx, conn, "SELECT to_regclass('slipstream.deferred_change') IS NOT NULL"); !isMigrated {
		return nil, err
	}
	commits, err := pgclient.QueryRows(ctx, conn, func(row pgx.CollectableRow) (saved change.DeferredCommit, err error) {
		var block []byte
		if err := row.Scan(&saved.Position, &block); err != nil {
			return saved, err
		} else if saved.Changes, err = decodeBlock(block); err != nil {
			return saved, fmt.Errorf("%w: slipstream.deferred_change, position %s: %w", ErrDamaged, saved.Position, err)
		}
		return saved, nil
	}, "SELECT position, changes FROM slipstream.deferred_change ORDER BY position")
	undecidedIndex := slices.IndexFunc(commits, func(saved change.DeferredCommit) bool { return saved.Position > decided })
	if undecidedIndex < 0 {
		return commits, err
	}
	return commits[:undecidedIndex], s.CommitDeferred(ctx, writer, commits[undecidedIndex].Position, commits[len(commits)-1].Position)
}
