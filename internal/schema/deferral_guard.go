package schema

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
)

// removeDeferralGuards deletes the rows of slipstream.deferral_scope that no snapshot needs, and their guards.
// store_deferral_guard.sql has the invariants.
func removeDeferralGuards(ctx context.Context, s session) error {
	const removable = "FROM slipstream.deferral_scope d WHERE is_applied AND age(d.xmin) > (SELECT max(age(backend_xmin)) FROM pg_stat_activity)"
	if err := runWithLockTimeout(ctx, s, func() error {
		return s.exec(ctx, "DELETE FROM slipstream.deferral_scope WHERE id IN (SELECT id %s AND guarded_oid IS NULL FOR UPDATE SKIP LOCKED)", removable)
	}); err != nil {
		return err
	}
	oids, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], "SELECT guarded_oid "+removable+" AND guarded_oid IS NOT NULL")
	for _, oid := range oids {
		err = errors.Join(err, runWithLockTimeout(ctx, s, func() error {
			if err := s.lockGuardedTable(ctx, oid); err != nil {
				return err
			}
			return s.exec(ctx, `WITH deleted AS (DELETE %s AND guarded_oid = %d RETURNING guarded_oid)
				SELECT slipstream.retire_guard(('slipstream_deferral_' || guarded_oid::text)::name) FROM deleted`, removable, oid)
		}))
	}
	return err
}
