package seed

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/rangeset"
	"slipstream/internal/seed/heap"
	"slipstream/internal/seed/scan"
)

// stage is the state of a table's copy. Only a seed goes beyond stagePartial.
type stage string

const (
	// stagePartial means that the table has the source's rows in Blocks, except for the keys that the log has after Position.
	stagePartial stage = "partial"
	// stageCopied means that it has exactly the rows at Position.
	stageCopied stage = "copied"
	// stageFinished adds its indexes, statistics and visibility map.
	stageFinished stage = "finished"
	// stageWaiting means that the seed has ended, and JoinTables will make the table ready.
	stageWaiting stage = "waiting"
)

// checkSums are the sums by which a copy detects values that the store computes or converts differently.
type checkSums struct {
	// Generated is the result of formatHashSum on the source, and Fields that of the fieldHashers.
	Generated, Fields uint64
}

// copyRecord is a row of slipstream.copy_progress.
type copyRecord struct {
	Table    change.TableID
	Stage    stage
	Position change.Position
	// Source is the name of a source, and SourceVersion the result of scan.Reader.ReadStorageVersion.
	Source, SourceVersion string
	Blocks                rangeset.Set[int64]
	Sums                  checkSums
	// FileEnds are set while a heap.Writer may have written beyond them.
	FileEnds []heap.FileEnd
	// isSynchronous is set for a record that saves enough work to be made durable at once.
	isSynchronous bool
}

// isRecordValidSQL is a condition on the rows p of copy_progress and s of table_state.
const isRecordValidSQL = "(p.generation, p.layout, p.relfilenode) = (s.generation, s.layout, (SELECT relfilenode FROM pg_class WHERE oid = s.store_oid))"

// loadRecords returns the valid records by table. It waits for a range whose failed attempt is still committing.
func loadRecords(ctx context.Context, store *pgx.Conn) (map[change.TableID]copyRecord, error) {
	listed, err := pgclient.QueryRows(ctx, store, func(row pgx.CollectableRow) (r copyRecord, err error) {
		return r, row.Scan(&r.Table, &r.Stage, &r.Position, &r.Source, &r.SourceVersion, &r.Blocks, &r.Sums.Generated, &r.Sums.Fields, &r.FileEnds)
	}, `SELECT id::bigint, stage, position, source, source_version,
			(SELECT jsonb_agg(jsonb_build_object('start', lower(r), 'end', upper(r)) ORDER BY r) FROM unnest(blocks) r),
			generated_sum % 18446744073709551616, field_sum % 18446744073709551616, file_ends
		FROM slipstream.copy_progress p JOIN slipstream.table_state s USING (id) WHERE `+isRecordValidSQL+" ORDER BY id FOR UPDATE OF p")
	if err != nil {
		return nil, fmt.Errorf("read slipstream.copy_progress: %w", err)
	}
	records := make(map[change.TableID]copyRecord, len(listed))
	for _, record := range listed {
		records[record.Table] = record
	}
	return records, nil
}

// In saveRecordSQL, $10 is the relfilenode that the record describes, or 0 for the present one.
const saveRecordSQL = `
INSERT INTO slipstream.copy_progress
SELECT id, generation, layout, coalesce(nullif($10::oid, 0), (SELECT relfilenode FROM pg_class WHERE oid = store_oid)), $2, $3, $4, $5,
	(SELECT coalesce(range_agg(int8range(start, "end")), '{}') FROM jsonb_to_recordset(nullif($6::jsonb, 'null')) r(start bigint, "end" bigint)), $7, $8, $9
FROM slipstream.table_state WHERE id = $1`

// queueSave replaces the table's record.
func (r copyRecord) queueSave(batch *pgx.Batch) {
	var relfilenode uint32
	if len(r.FileEnds) > 0 {
		relfilenode = r.FileEnds[0].Relfilenode
	}
	batch.Queue(deleteRecordSQL, uint32(r.Table))
	batch.Queue(saveRecordSQL, uint32(r.Table), string(r.Stage), int64(r.Position), r.Source, r.SourceVersion, r.Blocks, r.Sums.Generated, r.Sums.Fields, r.FileEnds, relfilenode)
}

func (r copyRecord) save(ctx context.Context, store *pgx.Conn) error {
	var batch pgx.Batch
	r.queueSave(&batch)
	return store.SendBatch(ctx, &batch).Close()
}

const deleteRecordSQL = "DELETE FROM slipstream.copy_progress WHERE id = $1"

// addToRecord belongs to the transaction that writes or deletes the rows which have those sums.
func addToRecord(ctx context.Context, store *pgx.Conn, table change.TableID, blocks scan.BlockRange, sums checkSums) error {
	added := blocks.ToRange()
	_, err := store.Exec(ctx, `UPDATE slipstream.copy_progress SET blocks = blocks + int8multirange(int8range($2, $3)),
		generated_sum = generated_sum + $4, field_sum = field_sum + $5 WHERE id = $1`, uint32(table), added.Start, added.End, sums.Generated, sums.Fields)
	return err
}

// ReadOldestPosition returns the position after which the interrupted table copies need the log, or 0 if there is none.
func ReadOldestPosition(ctx context.Context, store *pgx.Conn) (change.Position, error) {
	return pgclient.QueryValue[change.Position](ctx, store, `SELECT coalesce(min(position), 0)
		FROM slipstream.copy_progress p JOIN slipstream.table_state s USING (id) WHERE stage = 'partial' AND state = 'copying' AND `+isRecordValidSQL)
}
