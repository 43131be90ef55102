package seed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/rangeset"
	"slipstream/internal/schema"
	"slipstream/internal/seed/scan"
)

var (
	allBlocks = rangeset.NewRange[int64](0, scan.MaxBlockCount)
	// emptyRange has no block.
	emptyRange = scan.BlockRange{First: 1, End: 1}
)

// addWritten follows the transaction or the COPY that has written the blocks.
func (t *tableLoad) addWritten(blocks scan.BlockRange, sums checkSums) {
	t.generatedSum.Add(sums.Generated)
	t.fieldSum.Add(sums.Fields)
	t.blocksMutex.Lock()
	defer t.blocksMutex.Unlock()
	t.copiedBlocks.Add(blocks.ToRange())
}

func (t *tableLoad) getCopiedBlocks() rangeset.Set[int64] {
	t.blocksMutex.Lock()
	defer t.blocksMutex.Unlock()
	return slices.Clone(t.copiedBlocks)
}

// listMissingRanges returns the parts of Ranges that have not been copied. There is at least one.
// The bounds of Ranges move as a table grows, so a part below half of its range is merged with the next one.
func (t *tableLoad) listMissingRanges() (missing []scan.BlockRange) {
	copied := t.getCopiedBlocks()
	var isPreviousSmall bool
	for _, blocks := range t.Ranges {
		for _, part := range copied.Complement(blocks.ToRange()) {
			next := scan.BlockRange{First: part.Start, End: part.End % scan.MaxBlockCount, Bytes: blocks.Bytes}
			if blocks.End > 0 {
				next.Bytes = blocks.Bytes * (part.End - part.Start) / (blocks.End - blocks.First)
			}
			if last := len(missing) - 1; isPreviousSmall && missing[last].End == next.First {
				next.First, next.Bytes, missing = missing[last].First, next.Bytes+missing[last].Bytes, missing[:last]
			}
			missing, isPreviousSmall = append(missing, next), next.Bytes < blocks.Bytes/2
		}
	}
	if len(missing) == 0 {
		return []scan.BlockRange{emptyRange}
	}
	return missing
}

func (t *tableLoad) newRecord(recorded stage) copyRecord {
	return copyRecord{
		Table: t.ID, Stage: recorded, Position: t.position, Source: t.sourceName, SourceVersion: t.sourceVersion,
		Blocks: t.getCopiedBlocks(), Sums: checkSums{t.generatedSum.Load(), t.fieldSum.Load()},
	}
}

// storedTable is what an earlier attempt of a seed has left of a table.
type storedTable struct {
	ID        change.TableID
	HeapBytes int64
	// HasFiles is set if the table or its TOAST table has a page.
	HasFiles   bool
	IndexNames []string
}

// earlierWork is that of the attempts that precede a loader.
type earlierWork struct {
	records map[change.TableID]copyRecord
	// tables is empty for a table copy, which keeps the indexes and always truncates.
	tables map[change.TableID]storedTable
}

func (l *loader) loadEarlierWork(ctx context.Context, store *pgx.Conn, ids []change.TableID) (work earlierWork, err error) {
	if !l.isLive && !l.isLaterSnapshot {
		return work, nil
	}
	if work.records, err = loadRecords(ctx, store); err != nil || l.isLive {
		return work, err
	}
	tables, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[storedTable], `
		SELECT id::bigint, pg_relation_size(store_oid),
			pg_relation_size(store_oid) + coalesce((SELECT pg_relation_size(reltoastrelid) FROM pg_class WHERE oid = store_oid), 0) > 0,
			ARRAY(SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = store_oid)
		FROM slipstream.table_state WHERE id = ANY ($1)`, ids)
	work.tables = make(map[change.TableID]storedTable, len(tables))
	for _, table := range tables {
		work.tables[table.ID] = table
	}
	return work, err
}

// prepareTable continues the table's copy from its record, or else starts it.
func (l *loader) prepareTable(ctx context.Context, store *pgx.Conn, table *tableLoad, earlier earlierWork) (err error) {
	record, stored := earlier.records[table.ID], earlier.tables[table.ID]
	if table.stage = record.Stage; table.isCopied() && !l.isLive {
		table.position = record.Position
		table.isChanged.Store(false)
		if table.Statistics.HeapBytes == 0 || stored.HeapBytes == 0 {
			table.Statistics.HeapBytes, table.Statistics.TotalBytes = stored.HeapBytes, stored.HeapBytes
		}
		return l.writeTable(ctx, store, table.Table, func(target copyTarget) error { return l.setStorageOptions(ctx, target, table) })
	}
	table.stage = stagePartial
	for _, name := range stored.IndexNames {
		if _, err := store.Exec(ctx, "DROP INDEX "+name+" CASCADE"); err != nil {
			return err
		}
	}
	return l.runUnlessChanged(table, func() (err error) {
		if table.sourceVersion != "" {
			if table.repairKey, err = loadRepairKey(ctx, store, table.Table.Table); err != nil {
				return err
			}
		}
		// A table copy also has records of the tables that it has not begun. A repair would read the log for each.
		hasRows := record.Stage == stagePartial && len(record.Blocks) > 0
		if hasRows && record.Source == l.source.name && record.SourceVersion == table.sourceVersion {
			if err = l.continueTable(ctx, store, table, record); !errors.Is(err, errUnrepairable) {
				return err
			}
			table.repairKey = nil // Another snapshot could have the same result.
		} else if hasRows {
			err = fmt.Errorf("its rows are from other files, or from another copy, of the %s", record.Source)
		}
		if err != nil {
			l.config.Logger.Warn("the copy of a table starts again", "table", table.FormatName(), "reason", err)
		}
		return l.startTable(ctx, store, table, l.isLive || stored.HasFiles)
	})
}

func (l *loader) setStorageOptions(ctx context.Context, target copyTarget, table *tableLoad) error {
	if l.config.PrepareTable == nil {
		return nil
	}
	return l.config.PrepareTable(ctx, target.conn, target.Table, table.Statistics)
}

// keepsOlderSnapshots reports whether clients can read the table's old rows during its copy.
func (l *loader) keepsOlderSnapshots(table *tableLoad) bool {
	return l.isLive && table.Cause.KeepsOlderSnapshots()
}

// startTable discards all that has been copied.
func (l *loader) startTable(ctx context.Context, store *pgx.Conn, table *tableLoad, mayHaveRows bool) error {
	table.position, table.copiedBlocks, table.isRecordedByRange = l.snapshot.Position, nil, l.isLive && table.sourceVersion != ""
	table.isResumed, table.frozen = false, nil
	table.generatedSum.Store(0)
	table.fieldSum.Store(0)
	err := l.writeTable(ctx, store, table.Table, func(target copyTarget) error {
		keepsOlderSnapshots := l.keepsOlderSnapshots(table)
		if keepsOlderSnapshots {
			// The lock waits for the last write of an abandoned copy, but for no reader.
			if _, err := target.conn.Exec(ctx, fmt.Sprintf("LOCK ONLY %[1]s IN EXCLUSIVE MODE; DELETE FROM ONLY %[1]s", target.QualifiedName())); err != nil {
				return fmt.Errorf("delete its old rows: %w", err)
			}
		} else if mayHaveRows {
			// The timeout keeps a reader of the replica from prolonging the snapshot on the primary.
			if _, err := target.conn.Exec(ctx, "SET LOCAL lock_timeout = '10s'; TRUNCATE ONLY "+target.QualifiedName()); err != nil {
				return fmt.Errorf("remove its old rows, which a client's older transaction may still be reading: %w", err)
			}
		}
		if l.isLaterSnapshot && table.sourceVersion != "" {
			if err := table.dropSideTables(ctx, target.conn); err != nil {
				return err
			}
		}
		if l.isLive && len(table.Ranges) > 1 && !keepsOlderSnapshots {
			if err := schema.DropPlainIndexes(ctx, target.conn, target.Table); err != nil {
				return fmt.Errorf("drop the indexes that are built after the copy: %w", err)
			}
		}
		if err := l.setStorageOptions(ctx, target, table); err != nil || !table.isRecordedByRange {
			return err
		}
		return table.newRecord(stagePartial).save(ctx, target.conn)
	})
	if err != nil || !l.canFreeze(table) {
		return err
	}
	return l.openFrozenWriter(ctx, store, table)
}

func (l *loader) continueTable(ctx context.Context, store *pgx.Conn, table *tableLoad, record copyRecord) error {
	table.position, table.copiedBlocks, table.isRecordedByRange, table.isResumed = record.Position, record.Blocks, l.isLive, true
	table.addWritten(emptyRange, record.Sums)
	l.config.Logger.Info("resuming the copy of a table", "table", table.FormatName(), "position", record.Position)
	if err := l.repairTable(ctx, table); err != nil || l.isLive {
		return err
	}
	if len(record.FileEnds) > 0 {
		if err := l.openFrozenWriter(ctx, store, table); err != nil {
			return err
		}
	}
	return l.writeTable(ctx, store, table.Table, func(target copyTarget) error { return l.setStorageOptions(ctx, target, table) })
}

// canPause reports whether the table's copy can continue on another snapshot, whatever rows are written meanwhile.
func (t *tableLoad) canPause() bool {
	return t.repairKey != nil && (t.frozen != nil || t.isRecordedByRange) && !t.isChanged.Load() && !t.needsRetry.Load()
}

// endPieceIfDue follows a range, and waits for the table's other running ranges.
func (l *loader) endPieceIfDue(table *tableLoad) error {
	if table.frozen == nil || l.recorder == nil || table.sourceVersion == "" {
		return nil
	}
	table.blocksMutex.Lock()
	if table.pieceStart.IsZero() {
		table.pieceStart = time.Now()
	}
	isDue := time.Since(table.pieceStart) >= l.config.getRecordInterval() && table.remainingRanges.Load() > 1
	if isDue {
		table.pieceStart = time.Now()
	}
	table.blocksMutex.Unlock()
	if !isDue {
		return nil
	}
	return l.endPiece(table)
}

// endPiece records a table that has a heap.Writer, unless its files can have rows that its blocks and sums lack.
func (l *loader) endPiece(table *tableLoad) error {
	table.pieceMutex.Lock()
	defer table.pieceMutex.Unlock()
	if table.hasFailedRange.Load() || table.isChanged.Load() || table.needsRetry.Load() || table.valueRefusal.Load() != nil {
		return nil
	}
	ends, err := table.frozen.Sync()
	if err != nil {
		table.hasFailedRange.Store(true)
		return fmt.Errorf("write table %s to disk: %w", table.QualifiedName(), err)
	}
	record := table.newRecord(stagePartial)
	record.FileEnds, record.isSynchronous = ends, true
	l.recorder.add(record)
	return nil
}

// pauseTable leaves the missing ranges of a table to the next snapshot.
func (l *loader) pauseTable(ctx context.Context, table *tableLoad, copied chan<- *tableLoad) error {
	if table.frozen != nil && table.hasBegun {
		err := l.endPiece(table)
		if table.frozen.Close(); err != nil {
			return err
		}
	}
	err := l.runUnlessChanged(table, func() error {
		if table.valueRefusal.Load() == nil {
			return nil
		}
		return useStore(ctx, l.config, l.database, func(store *pgx.Conn) error { return l.refuseChangedValue(ctx, store, table) })
	})
	if table.isChanged.Load() {
		copied <- table
	} else {
		table.isPaused = !table.needsRetry.Load()
	}
	return err
}

// preferSource keeps a copy on the source of its partial tables, whose blocks mean nothing on another one.
func preferSource(config Config, records map[change.TableID]copyRecord) Config {
	var names []string
	for _, record := range records {
		if record.Stage == stagePartial && len(record.Blocks) > 0 {
			names = append(names, record.Source)
		}
	}
	if listPeers := config.ListPeers; slices.Contains(names, primarySourceName) {
		config.ListPeers = nil
	} else if listPeers != nil {
		config.ListPeers = func(ctx context.Context) []string {
			addresses := listPeers(ctx)
			if index := slices.IndexFunc(addresses, func(address string) bool { return slices.Contains(names, formatPeerName(address)) }); index >= 0 {
				return addresses[index : index+1]
			}
			return addresses
		}
	}
	return config
}
