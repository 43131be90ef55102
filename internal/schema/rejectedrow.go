package schema

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/schema/script"
)

// RejectedRowError says that a row of a table does not fit one of the store's indexes, or the table. That is no divergence: the primary has
// compressed the value by another method, has another collation library, or has filled the index in another order or not at all.
type RejectedRowError struct {
	Table change.TableID
	cause error
}

func (e *RejectedRowError) Error() string { return e.cause.Error() }
func (e *RejectedRowError) Unwrap() error { return e.cause }

// AsRejectedRow returns the RejectedRowError that err wraps or, for a change.InexactRowError, stands for.
func AsRejectedRow(err error) (*RejectedRowError, bool) {
	if inexact, ok := errors.AsType[change.InexactRowError](err); ok {
		return &RejectedRowError{inexact.Table, inexact}, true
	}
	return errors.AsType[*RejectedRowError](err)
}

// IsRejectedEntry reports whether err is the store's rejection of an index entry: for its size, or by a failure of an index method.
func IsRejectedEntry(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (serverError.Code == "54000" && strings.HasPrefix(serverError.Message, "index row ") || isIndexMethodFailure(serverError))
}

// indexMethodFilePattern matches the source files of the index methods that no key uses, and of their operator classes.
var indexMethodFilePattern = regexp.MustCompile(`^(spg|gist|gin|brin|hash(ovfl|page))|_(spgist|gist|gin)\.c$`)

func isIndexMethodFailure(err *pgconn.PgError) bool {
	return indexMethodFilePattern.MatchString(err.File) && describeFailure(err) != "" && !strings.HasPrefix(err.Message, "index row ")
}

// IsPartitionViolation reports whether the store assigns a row to another partition than the one that it was written to.
func IsPartitionViolation(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && serverError.Routine == "ExecPartitionCheckEmitError"
}

// IsOversizedRow reports whether err is a server's rejection of a row or a value for its size.
func IsOversizedRow(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok && !IsRejectedEntry(err) && (serverError.Code == "54000" || strings.HasPrefix(serverError.Message, "invalid memory alloc request size"))
}

// EncodeCopyRequest returns the Payload of a change.OpSchema that makes replicas copy a table, because the log lacks one of its changes.
func EncodeCopyRequest(table change.TableID) []byte {
	// Transaction 1 has created no described object, so the change excludes the table's readers.
	return encodeEvents(encodeEvent(classBusy, uint32(table), nil))
}

// RefuseTable moves a table to TableUnreplicated until its next schema change, and empties it.
func RefuseTable(ctx context.Context, store *pgx.Conn, id change.TableID, reason string) error {
	return session{store}.refuseTable(ctx, id, reason)
}

// ClassifyWriteError returns a *RejectedRowError if that is what the store's err means for a write to table, and else err.
func ClassifyWriteError(table change.TableID, err error) error {
	if serverError, _ := errors.AsType[*pgconn.PgError](err); IsRejectedEntry(err) || IsOversizedRow(err) || IsPartitionViolation(err) {
		return &RejectedRowError{table, serverError}
	}
	return err
}

// ResolveRejectedRow lets the failed write be repeated. It drops the indexes that can be the cause, and RunMaintenance builds them
// again or records why it cannot. If only the key's index can be the cause, the table is refused until its next schema change.
// So it is after an inexact row. If no index is the cause, the table is copied.
//
// Apply must be stopped, and readers excluded. RunMaintenance must not run before the write has been repeated.
func ResolveRejectedRow(ctx context.Context, store *pgx.Conn, rejected *RejectedRowError) error {
	s := session{store}
	err := pgx.BeginFunc(ctx, store, func(pgx.Tx) error {
		if _, err := store.Exec(ctx, script.FormatSettings("SET LOCAL ", ";")+"SET LOCAL lock_timeout = '10s'"); err != nil {
			return err
		}
		cause, isServerError := errors.AsType[*pgconn.PgError](rejected)
		if !isServerError {
			return s.refuseTable(ctx, rejected.Table, rejected.Error())
		}
		requestCopy := func() error {
			return RequestCopy(ctx, store, rejected.Table, "a row could not be applied: "+cause.Message)
		}
		if !IsRejectedEntry(rejected) {
			return requestCopy()
		}
		isMethodFailure := isIndexMethodFailure(cause)
		type suspect struct {
			OID   uint32
			Name  string
			IsKey bool
		}
		suspects, err := queryRows(ctx, store, pgx.RowToStructByPos[suspect], `
			SELECT c.oid, relname::text, indisunique FROM slipstream.table_state JOIN pg_index ON indrelid = store_oid JOIN pg_class c ON c.oid = indexrelid
			WHERE id = $1 AND CASE WHEN $2 THEN relam <> (SELECT oid FROM pg_am WHERE amname = 'btree')
				ELSE EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attlen = -1) END`, uint32(rejected.Table), isMethodFailure)
		if err != nil {
			return err
		}
		// The error for an entry above 8 KiB names no index.
		suspects = slices.DeleteFunc(suspects, func(index suspect) bool {
			_, name, isNamed := strings.Cut(cause.Message, " for index ")
			return index.IsKey || isNamed && name != `"`+index.Name+`"`
		})
		if len(suspects) == 0 && isMethodFailure {
			return requestCopy() // The failed transaction has created the index.
		} else if len(suspects) == 0 {
			return s.refuseTable(ctx, rejected.Table, "a value is too large for its key index with the store's compression: "+cause.Message)
		}
		for _, index := range suspects {
			if err := s.discardIndex(ctx, rejected.Table, index.OID); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("resolve a rejected row of table %d: %w", rejected.Table, err)
	}
	return nil
}

// refuseTable moves a table to TableUnreplicated and empties it. It leaves an unreplicated or unknown table alone.
func (s session) refuseTable(ctx context.Context, id change.TableID, reason string) error {
	names, err := queryRows(ctx, s.conn, pgx.RowTo[string], `
		WITH refused AS (
			UPDATE slipstream.table_state SET state = 'unreplicated', reason = $2, generation = generation + 1
			WHERE id = $1 AND state <> 'unreplicated' RETURNING store_oid, generation)
		SELECT store_oid::regclass::text FROM refused, slipstream.install_guard(store_oid, generation)`, uint32(id), reason)
	if len(names) == 0 {
		return err
	}
	return s.exec(ctx, "TRUNCATE ONLY %s", names[0])
}
