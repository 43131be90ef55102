package schema

import (
	"cmp"
	"context"
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/script"
	"slipstream/internal/schema/tablestate"
)

// PostGIS's immutable functions read spatial_ref_sys, and a session keeps the projections that it has used. The users of that table are
// the indexes and the generated columns that can read it. A trigger on it rejects apply's changes of existing rows, and these hold:
//
//  1. The trigger is disabled before such a change is repeated, and in the transaction that schedules a copy of the table.
//  2. While it is disabled, no user is readable or being built: the indexes are retired, and the tables wait for a copy.
//  3. It is enabled only at a start of apply, whose sessions are new. RunMaintenance asks for that start.

var (
	errRedefinedReferenceSystem = errors.New("a spatial reference system was redefined")
	errReferenceSystemsCurrent  = errors.New("spatial_ref_sys is current again, and apply needs sessions without cached projections")
)

// findRedefinedReferenceSystems returns the ID of spatial_ref_sys if err is that trigger's.
func findRedefinedReferenceSystems(err error) (_ change.TableID, isFound bool) {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || serverError.Code != "SS010" {
		return 0, false
	}
	id, err := strconv.ParseUint(serverError.Detail, 10, 32)
	return change.TableID(id), err == nil
}

// referenceSystems is a row of slipstream.get_reference_systems. It is zero without PostGIS.
type referenceSystems struct {
	ID                   uint32
	IsCopying, IsGuarded bool
}

func (s session) loadReferenceSystems(ctx context.Context) (referenceSystems, error) {
	rows, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[referenceSystems], "SELECT * FROM slipstream.get_reference_systems()")
	if len(rows) == 0 {
		return referenceSystems{}, err
	}
	return rows[0], nil
}

func (s referenceSystems) isChanging() bool { return s.ID != 0 && (s.IsCopying || !s.IsGuarded) }

func (s session) setReferenceSystemTrigger(ctx context.Context, isEnabled bool) error {
	return s.exec(ctx, "SELECT slipstream.set_reference_system_trigger(%t)", isEnabled)
}

// FollowReferenceSystems follows a request for copies beside apply, in its transaction. It leaves transaction-local settings behind.
func FollowReferenceSystems(ctx context.Context, store *pgx.Conn) error {
	if _, err := store.Exec(ctx, script.FormatSettings("SET LOCAL ", ";")); err != nil {
		return err
	}
	_, err := session{store}.discardReferenceSystemUsers(ctx, false)
	return err
}

func (r *reconciler) followReferenceSystems(ctx context.Context) error {
	if r.isSeeding || len(r.tables) == 0 && !r.isStarting() {
		return nil
	}
	ids, err := r.discardReferenceSystemUsers(ctx, false)
	r.revisedTables = append(r.revisedTables, ids...)
	return err
}

// discardReferenceSystemUsers establishes the first two invariants, and returns the tables for which it has scheduled a copy.
// isRedefined is set after the trigger's error.
func (s session) discardReferenceSystemUsers(ctx context.Context, isRedefined bool) ([]change.TableID, error) {
	systems, err := s.loadReferenceSystems(ctx)
	if err != nil || !systems.isChanging() && !isRedefined {
		return nil, err
	}
	if systems.IsGuarded {
		if err := cmp.Or(s.endIndexBuilds(ctx, indexBuilder), s.setReferenceSystemTrigger(ctx, false)); err != nil {
			return nil, err
		}
	}
	indexOIDs, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[uint32], `
		SELECT indexrelid FROM pg_index JOIN slipstream.table_state ON store_oid = indrelid AND is_leaf
		WHERE indpred::text IS DISTINCT FROM `+falsePredicateSQL+`::text
		  AND CASE WHEN indexprs IS NOT NULL OR indpred IS NOT NULL THEN slipstream.uses_reference_systems(concat(indexprs, indpred)) END`)
	for index := 0; index < len(indexOIDs) && err == nil; index++ {
		err = s.retireIndex(ctx, indexOIDs[index])
	}
	if err != nil {
		return nil, err
	}
	// A copy that has begun while the trigger was enabled starts again. The other ones have not begun.
	ids, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[change.TableID], `SELECT id::bigint FROM slipstream.table_state
		WHERE id IN (SELECT slipstream.list_reference_system_users()) AND (cause <> $1 OR $2)`, tablestate.CauseOutdatedValues, systems.IsGuarded)
	if len(ids) > 0 {
		_, err = tablestate.RequestCopies(ctx, s.conn, tablestate.CopyRequest{Cause: tablestate.CauseOutdatedValues}, ids...)
	}
	return ids, err
}

// guardReferenceSystems follows errReferenceSystemsCurrent. A copy of spatial_ref_sys can have been scheduled since.
func (s session) guardReferenceSystems(ctx context.Context) error {
	systems, err := s.loadReferenceSystems(ctx)
	if err != nil || systems.IsCopying {
		return err
	}
	return s.setReferenceSystemTrigger(ctx, true)
}
