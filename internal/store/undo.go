package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

// installUndoSQL creates the table that names the rows of early inserts. The column keys is an S2 block of
// a tuple with two values for each insert: its table's ID, and its rows' keys as one tuple.
// Row security without a policy hides the keys from members of pg_read_all_data.
// A truncation by VACUUM would lock the table, and so block apply, while it flushes the WAL.
const installUndoSQL = `
CREATE TABLE slipstream.undo (position pg_lsn NOT NULL, keys bytea NOT NULL) WITH (toast_tuple_target = 8160, vacuum_truncate = off, toast.vacuum_truncate = off);
ALTER TABLE slipstream.undo ALTER keys SET STORAGE EXTERNAL, ENABLE ROW LEVEL SECURITY;
CREATE INDEX ON slipstream.undo (position)`

var undoStatement = &statement{
	sql: "INSERT INTO slipstream.undo VALUES ($1, $2)", parameterTypes: []uint32{positionOID, pgtype.ByteaOID}, description: "record the keys of early inserts",
}

func (s *session) CommitInserts(ctx context.Context, inserts []commit.EarlyInsert) error {
	var positions []change.Position
	var operations []rowset.Operation
	for _, insert := range inserts {
		if !slices.Contains(positions, insert.Position) {
			positions = append(positions, insert.Position)
		}
		// The inserts of several slices into one table share their statements.
		if last := len(operations) - 1; last >= 0 && operations[last].Table == insert.Table {
			operations[last].Rows = append(operations[last].Rows, insert.Rows...)
		} else {
			insert.Rows = slices.Clip(insert.Rows)
			operations = append(operations, insert.GetOperation())
		}
	}
	if err := checkModifiers(operations); err != nil {
		return err
	}
	defer s.store.prefetcher.startJob(s.ID(), operations)()
	s.beginRowWork()
	var unverified []*unverifiedRows
	for index := range operations {
		unverified = s.addRowCheck(unverified, &operations[index])
		s.addWithCompression(&operations[index], func() {
			if hasGeneratedValues(&operations[index]) {
				unverified = append(unverified, s.addComparedWrite(&operations[index]))
			} else {
				s.addInsert(&operations[index])
			}
		})
	}
	if err := s.verifyRows(ctx, unverified); err != nil {
		return err
	}
	for _, position := range positions {
		s.addUndoRecord(inserts, position)
	}
	// An insert writes all its rows or fails, so the commit need not wait for the check of the row counts.
	startTime := time.Now()
	if err := s.commitTransaction(); err != nil {
		return err
	}
	rowset.RecordDuration(operations, time.Since(startTime))
	return nil
}

// addUndoRecord queues the row of slipstream.undo for those inserts that have position.
func (s *session) addUndoRecord(inserts []commit.EarlyInsert, position change.Position) {
	s.undoKeys = s.undoKeys[:0]
	for _, insert := range inserts {
		if insert.Position == position {
			s.undoKeys = appendUndoKeys(s.undoKeys, insert)
		}
	}
	s.pipeline.addStatement(undoStatement, 1, func(index int) {
		if index == 0 {
			s.pipeline.buffer = binary.BigEndian.AppendUint64(s.pipeline.buffer, uint64(position))
		} else {
			s.pipeline.buffer = appendBlock(s.pipeline.buffer, s.undoKeys)
		}
	})
}

func appendUndoKeys(keys change.Tuple, insert commit.EarlyInsert) change.Tuple {
	keys = keys.AppendData(binary.BigEndian.AppendUint32(nil, uint32(insert.Table.ID)))
	size := 0
	for _, row := range insert.Rows {
		size += len(row.Key)
	}
	keys = binary.BigEndian.AppendUint32(keys, uint32(size))
	for _, row := range insert.Rows {
		keys = append(keys, row.Key...)
	}
	return keys
}

// decodeUndoKeys returns the deletes that undo the inserts in one value of keys. It skips a table
// that catalog lacks, because that table will be copied again before it is read.
func decodeUndoKeys(compressed []byte, catalog rowset.Catalog) (deletes []rowset.Operation, _ error) {
	keys, err := decodeBlock(compressed)
	if err != nil {
		return nil, err
	}
	fields, err := change.Tuple(keys).Split(nil)
	if err != nil {
		return nil, err
	}
	for pair := range slices.Chunk(fields, 2) {
		if len(pair) != 2 || len(pair[0].Data()) != 4 {
			return nil, fmt.Errorf("%d values are not pairs of a table ID and keys", len(fields))
		}
		table := catalog[change.TableID(binary.BigEndian.Uint32(pair[0].Data()))]
		if table == nil {
			continue
		}
		values, err := change.Tuple(pair[1].Data()).Split(nil)
		if err != nil || len(values) == 0 || len(table.Key) == 0 || len(values)%len(table.Key) != 0 {
			return nil, fmt.Errorf("%d values are not keys of table %s, which has %d key columns", len(values), table.Name, len(table.Key))
		}
		operation := rowset.Operation{Table: table, Kind: rowset.Delete}
		for key := range slices.Chunk(values, len(table.Key)) {
			operation.Rows = append(operation.Rows, rowset.Row{Key: change.Tuple(slices.Concat(key...))})
		}
		deletes = append(deletes, operation)
	}
	return deletes, nil
}

func (s *session) UndoEarlyInserts(ctx context.Context, decided change.Position, mayWait bool) error {
	if s.store.isAuxiliary() {
		return nil
	}
	rows, _ := s.conn.Query(ctx, "SELECT keys FROM slipstream.undo WHERE position > $1::text::pg_lsn", decided.String()) // CollectRows returns the error.
	records, err := pgx.CollectRows(rows, pgx.RowTo[[]byte])
	if err != nil || len(records) == 0 {
		return err
	}
	if !mayWait {
		if err := s.runInTransaction(ctx, "SET LOCAL lock_timeout = '100ms'"); err != nil {
			return err
		}
	}
	err = s.deleteUndoneRows(ctx, records)
	if serverErr, isServerErr := errors.AsType[*pgconn.PgError](err); isServerErr && serverErr.Code == "55P03" { // Lock not available.
		return cmp.Or(s.RollBack(ctx), commit.ErrLocked)
	} else if err != nil {
		return fmt.Errorf("delete the rows of commits after %s: %w", decided, err)
	}
	return s.runInTransaction(ctx, fmt.Sprintf("DELETE FROM slipstream.undo WHERE position > '%s'; COMMIT", decided))
}

func (s *session) deleteUndoneRows(ctx context.Context, records [][]byte) error {
	// Only tables with a key have early inserts. A row index needs the store's migrations, which follow.
	catalog, err := s.loadCatalog(ctx, nil, noRowIndex)
	if err != nil {
		return err
	}
	for _, record := range records {
		deletes, err := decodeUndoKeys(record, catalog)
		if err != nil {
			return fmt.Errorf("%w: slipstream.undo: %w", ErrDamaged, err)
		}
		if err := s.Apply(ctx, deletes); err != nil {
			return err
		}
	}
	return nil
}
