package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/script"
	"slipstream/internal/schema/tablestate"
)

// RejectedRowError says that the store cannot write rows of one table: a receive function, an index or the table itself rejects them.
// The primary can have accepted them with another compression method or collation library, or without that index.
type RejectedRowError struct {
	Table change.TableID
	cause error
}

// NewRejectedRowError attributes cause to table.
func NewRejectedRowError(table change.TableID, cause error) *RejectedRowError {
	return &RejectedRowError{table, cause}
}

func (e *RejectedRowError) Error() string { return e.cause.Error() }
func (e *RejectedRowError) Unwrap() error { return e.cause }

// AsRejectedRow returns the RejectedRowError that err wraps or stands for.
func AsRejectedRow(err error) (*RejectedRowError, bool) {
	if inexact, ok := errors.AsType[change.InexactRowError](err); ok {
		return &RejectedRowError{inexact.Table, inexact}, true
	}
	if unverified, ok := errors.AsType[change.UnverifiedRowError](err); ok {
		return &RejectedRowError{unverified.Table, err}, true
	}
	if table, ok := findRedefinedReferenceSystems(err); ok {
		return &RejectedRowError{table, errRedefinedReferenceSystem}, true
	}
	return errors.AsType[*RejectedRowError](err)
}

// IsPartitionViolation reports whether the store assigns a row to another partition than the one that it was written to.
func IsPartitionViolation(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && serverError.Routine == "ExecPartitionCheckEmitError"
}

// guardMisroutingTables makes the ancestors of a partition with tablestate.CausePartitionViolation unreadable until it is ready, dropped or detached.
func (s session) guardMisroutingTables(ctx context.Context) error {
	return s.exec(ctx, `DO $$ DECLARE parent regclass; BEGIN
		FOR parent IN SELECT DISTINCT parent_oid FROM slipstream.list_misrouting_tables() ORDER BY 1 LOOP
			EXECUTE format('LOCK ONLY %%s IN SHARE UPDATE EXCLUSIVE MODE', parent);
			PERFORM slipstream.install_guard(store_oid, generation) FROM slipstream.table_state WHERE store_oid = parent;
		END LOOP;
	END $$`)
}

// RefuseTable moves a table to Unreplicated until its next schema change, and empties it.
func RefuseTable(ctx context.Context, store *pgx.Conn, id change.TableID, cause tablestate.Cause, detail string) error {
	return session{store}.refuseTable(ctx, id, cause, detail)
}

// IgnoreRowFailure is for the result of ANALYZE, which fails if a statistics expression does for a sampled row.
// The table then keeps its statistics, as it does on the primary.
func IgnoreRowFailure(err error) error {
	if pgclient.IsRowFailure(err) && !IsOutdatedName(err) {
		return nil
	}
	return err
}

// IsOutdatedName reports whether a statement has named a table or a schema that does not exist, as after a concurrent rename.
func IsOutdatedName(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (serverError.Code == "42P01" || serverError.Code == "3F000")
}

// ClassifyWriteError returns a *RejectedRowError if that is what the store's err means for a write to table, and else err.
// table is 0 for a statement that writes no replicated table.
func ClassifyWriteError(table change.TableID, err error) error {
	if table != 0 && pgclient.IsRowFailure(err) {
		return &RejectedRowError{table, err}
	}
	return err
}

// IsConclusive reports whether the error is known to recur. Any other can come from a cached definition that is outdated.
func (e *RejectedRowError) IsConclusive() bool {
	return errors.Is(e, ErrSlowRows) || pgclient.IsRejectedEntry(e) || pgclient.IsOversizedRow(e) || IsPartitionViolation(e) ||
		e.isUndelivered() || errors.As(e, &change.UnverifiedRowError{}) || errors.Is(e, errRedefinedReferenceSystem) ||
		errors.Is(e, errReferenceSystemsCurrent)
}

// IsDuplicateKey reports whether the table already has a row with the written key.
func (e *RejectedRowError) IsDuplicateKey() bool {
	serverError, ok := errors.AsType[*pgconn.PgError](e)
	return ok && serverError.Code == "23505"
}

// ResolveRejectedRow lets the failed write be repeated. It retires the indexes that can be the cause, and RunMaintenance builds them
// again or records why it cannot. If only the key's index can be the cause, the table is refused until its next schema change.
// So it is after an inexact row. If no index is the cause, the table is copied.
//
// Apply must be stopped. RunMaintenance must not run before the write has been repeated. A refusal waits for the table's readers.
// After ErrSlowRows it calls recordCatchUp in its transaction if the table lacks only the commits after the store's position.
func ResolveRejectedRow(
	ctx context.Context, store *pgx.Conn, rejected *RejectedRowError, position change.Position, options Options, recordCatchUp func() error,
) error {
	err := pgx.BeginFunc(ctx, store, func(pgx.Tx) (err error) {
		if _, err := store.Exec(ctx, script.FormatSettings("SET LOCAL ", ";")+"SET LOCAL lock_timeout = '10s'"); err != nil {
			return err
		}
		switch {
		case errors.Is(rejected, ErrSlowRows):
			var needsCatchUp bool
			if needsCatchUp, err = (session{store}).suspendSlowTable(ctx, rejected.Table, position); needsCatchUp && err == nil {
				err = recordCatchUp()
			}
		case rejected.isUndelivered():
			err = session{store}.resolveUndeliveredRow(ctx, rejected, options.getSource())
		default:
			err = session{store}.resolveRejectedRow(ctx, rejected)
		}
		if err == nil {
			_, err = session{store}.discardReferenceSystemUsers(ctx, errors.Is(rejected, errRedefinedReferenceSystem))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("resolve a rejected row of table %d: %w", rejected.Table, err)
	}
	return nil
}

func (s session) resolveRejectedRow(ctx context.Context, rejected *RejectedRowError) error {
	if errors.Is(rejected, errRedefinedReferenceSystem) {
		return nil
	} else if errors.Is(rejected, errReferenceSystemsCurrent) {
		return s.guardReferenceSystems(ctx)
	}
	if different, isDifferent := errors.AsType[differentLibraryError](rejected); isDifferent {
		return s.refuseTable(ctx, rejected.Table, tablestate.CauseDefinition, different.Error())
	}
	if IsPartitionViolation(rejected) {
		err := tablestate.RequestCopy(ctx, s.conn, rejected.Table, tablestate.CausePartitionViolation, rejected.Error())
		return cmp.Or(err, s.guardMisroutingTables(ctx))
	}
	reason := rejected.Error()
	if cause, isServerError := errors.AsType[*pgconn.PgError](rejected); isServerError && !rejected.IsDuplicateKey() {
		if isRetired, err := s.retireSuspectIndexes(ctx, rejected.Table, cause); isRetired || err != nil {
			return err
		}
		if reason = cause.Message; pgclient.IsRejectedEntry(cause) && !pgclient.IsIndexMethodFailure(cause) {
			return s.refuseTable(ctx, rejected.Table, tablestate.CauseValue, "a value is too large for its key index with the store's compression: "+reason)
		}
	}
	return tablestate.RequestCopy(ctx, s.conn, rejected.Table, tablestate.CauseRejectedRow, reason)
}

// RetireSuspectIndexes is the step of ResolveRejectedRow that concerns indexes. It reports whether it has found one. store is inside a transaction.
func RetireSuspectIndexes(ctx context.Context, store *pgx.Conn, table change.TableID, cause *pgconn.PgError) (bool, error) {
	return session{store}.retireSuspectIndexes(ctx, table, cause)
}

// secondaryIndex is an index through which apply finds no rows.
type secondaryIndex struct {
	OID                                        uint32
	Name                                       string
	IsBtree, HasVariableLength, HasExpressions bool
	// IsDescribed is false for an index that only the replica has, or that is being built or dropped.
	IsDescribed bool
}

func (i secondaryIndex) canCause(cause *pgconn.PgError) bool {
	switch {
	case pgclient.IsIndexMethodFailure(cause):
		return !i.IsBtree
	case pgclient.IsRejectedEntry(cause): // The error for an entry above 8 KiB names no index.
		_, name, isNamed := strings.Cut(cause.Message, " for index ")
		return i.HasVariableLength && (!isNamed || name == `"`+i.Name+`"`)
	case IsPartitionViolation(cause) || inputContextPattern.MatchString(cause.Where):
		return false
	}
	return i.HasExpressions || !i.IsBtree
}

// inputContextPattern matches the context of an error in the conversion of a parameter or of a column of COPY.
var inputContextPattern = regexp.MustCompile(`(?m)^(unnamed portal parameter \$\d+|COPY [^:]*, line \d+, column )`)

// retireSuspectIndexes spares the primary's indexes as long as another one can be the cause.
func (s session) retireSuspectIndexes(ctx context.Context, table change.TableID, cause *pgconn.PgError) (bool, error) {
	storeOID, err := pgclient.QueryValue[uint32](ctx, s.conn, "SELECT coalesce(max(store_oid), 0) FROM slipstream.table_state WHERE id = $1", uint32(table))
	if err = cmp.Or(err, s.lockGuardedTable(ctx, storeOID)); err != nil {
		return false, err
	}
	suspects, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[secondaryIndex], `
		SELECT c.oid, relname::text, relam = (SELECT oid FROM pg_am WHERE amname = 'btree'),
			EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attlen = -1), indexprs IS NOT NULL OR indpred IS NOT NULL,
			EXISTS (SELECT FROM slipstream.object WHERE class = 'index' AND parent = $1 AND definition ->> 'name' = relname::text)
		FROM pg_index JOIN pg_class c ON c.oid = indexrelid
		WHERE indrelid = $2 AND NOT slipstream.is_lookup_index(c.oid) AND indpred::text IS DISTINCT FROM `+falsePredicateSQL+`::text`, uint32(table), storeOID)
	suspects = slices.DeleteFunc(suspects, func(index secondaryIndex) bool { return !index.canCause(cause) })
	if slices.ContainsFunc(suspects, func(index secondaryIndex) bool { return !index.IsDescribed }) {
		suspects = slices.DeleteFunc(suspects, func(index secondaryIndex) bool { return index.IsDescribed })
	}
	if len(suspects) == 0 {
		return false, err
	}
	for _, index := range suspects {
		if err := s.retireIndex(ctx, index.OID); err != nil {
			return false, err
		}
	}
	return true, s.followDroppedIndexes(ctx, uint32(table))
}

// refuseTable moves a table to Unreplicated and empties it. It leaves an unreplicated or unknown table alone.
func (s session) refuseTable(ctx context.Context, id change.TableID, cause tablestate.Cause, detail string) error {
	refused, err := tablestate.Record(ctx, s.conn, tablestate.Refusal{Cause: cause, Detail: detail}, id)
	if len(refused) == 0 {
		return err
	}
	if cause == tablestate.CausePartitionViolation {
		if err := s.guardMisroutingTables(ctx); err != nil {
			return err
		}
	}
	name, err := s.getRelationName(ctx, refused[0].StoreOID)
	if err != nil {
		return err
	}
	return s.exec(ctx, "TRUNCATE ONLY %s", name)
}
