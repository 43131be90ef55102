package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/schema/description"
	"slipstream/internal/source"
	"slipstream/internal/source/wal/datum"
	"slipstream/internal/source/wal/xlog"
)

// summaryStateSQL reads the fields of a summarizer. It takes a transaction ID, so that a commit record follows the end position.
const summaryStateSQL = `
SELECT (SELECT restart_lsn::text FROM pg_replication_slots WHERE slot_name = $1), pg_current_wal_insert_lsn()::text,
    (SELECT jsonb_object_agg(relfilenode, oids) FROM (
        SELECT relfilenode, array_agg(oid::bigint) FILTER (WHERE relkind = 'r' AND slipstream.is_user_schema(relnamespace)) AS oids
        FROM pg_class WHERE relpersistence <> 't' GROUP BY relfilenode) f),
    oid, relfilenode, pg_relation_filenode(reltoastrelid)
FROM pg_class WHERE oid = 'slipstream.schema_change'::regclass AND pg_current_xact_id() IS NOT NULL`

var (
	textStorage = datum.NewStorage(-1, 'i')
	// schemaChangeColumns select the definition of a row of slipstream.schema_change.
	schemaChangeColumns = []datum.Column{
		{Storage: datum.NewStorage(8, 'd'), IsOmitted: true},
		{Storage: textStorage, Name: "definition", Type: datum.NewBase(textStorage, "text", pgtype.TextOID)},
	}
)

// summaryStep is a schema change of the subtransaction xid, its changes of one file's rows, or its truncation of a table.
type summaryStep struct {
	xid, fileNumber, truncatedOID uint32
	payload                       string
	isUnmatchedConfirmation       bool
}

// summarizedTransaction holds the steps of a top-level transaction.
type summarizedTransaction struct {
	steps []summaryStep
	// recentSteps are those since the latest schema change.
	recentSteps map[summaryStep]bool
	lockedOIDs  []uint32
	toast       datum.TOASTBuffer
	// PostgreSQL's decoding keeps one speculative insert for each transaction, and fails at a confirmation without one.
	hasSpeculativeInsert bool
	// err is set if a schema change is unreadable, as when the scan has started inside it.
	err error
}

// summarizer reads the WAL without a historic catalog, so it decodes only the rows of slipstream.schema_change.
type summarizer struct {
	format   xlog.Format
	database uint32
	after    change.Position
	target   source.SummaryTarget
	// The WAL from start to end has the transaction, and every commit that tablesByFile reflects.
	start, end change.Position
	// tablesByFile has each present relfilenode, with the users' tables that have it.
	tablesByFile                                             map[uint32][]uint32
	schemaChangeOID, schemaChangeFile, schemaChangeTOASTFile uint32

	// transactions has the open transactions, also under the ids of their subtransactions.
	transactions map[uint32]*summarizedTransaction
	// lockedOIDs has the relations that can have lost a file in that commit or a later one.
	lockedOIDs map[uint32]bool
	heap       xlog.Heap
	// summary and steps are set at the commit.
	summary source.Summary
	steps   []summaryStep
}

// Summarize is a source.SummarizeFunc. It needs a physical replication connection, but no physical slot and no supported types.
func Summarize(ctx context.Context, config source.Config, after change.Position, target source.SummaryTarget) (source.Summary, error) {
	s := &summarizer{after: after, target: target, transactions: map[uint32]*summarizedTransaction{}, lockedOIDs: map[uint32]bool{}}
	if err := s.readState(ctx, config); err != nil {
		return source.Summary{}, err
	}
	if err := s.scanWAL(ctx, config); err != nil {
		return source.Summary{}, err
	}
	return s.buildSummary()
}

func (s *summarizer) readState(ctx context.Context, config source.Config) error {
	session := primary.NewSession(config.PrimaryDSN)
	defer session.Close()
	return session.Run(ctx, queryTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
		if s.format, err = readFormat(ctx, conn); err != nil {
			return err
		}
		var start, end string
		if err := conn.QueryRow(ctx, summaryStateSQL, config.SlotName).Scan(
			&start, &end, &s.tablesByFile, &s.schemaChangeOID, &s.schemaChangeFile, &s.schemaChangeTOASTFile); err != nil {
			return fmt.Errorf("read replication slot %s and the tables' files: %w", config.SlotName, err)
		}
		return errors.Join(s.start.UnmarshalText([]byte(start)), s.end.UnmarshalText([]byte(end)))
	})
}

func (s *summarizer) scanWAL(ctx context.Context, config source.Config) error {
	replication, err := (&physicalSource{config: config, streamTimeout: primary.WALSenderTimeout}).connect(ctx)
	if err != nil {
		return err
	}
	defer replication.close()
	s.database = replication.lineage.DatabaseOID
	if err := replication.start(ctx, s.format, s.start); err != nil {
		return err
	}
	return replication.run(ctx, func(records []xlog.Record, _ bool) error {
		for index := range records {
			record := &records[index]
			if err := s.scanRecord(record); err != nil {
				return fmt.Errorf("WAL record at %s: %w", record.Start, err)
			}
			if record.Start >= s.end || record.End == s.summary.Position && !slices.ContainsFunc(s.steps, s.hasUnknownFile) {
				return errStreamDone
			}
		}
		return nil
	})
}

func (s *summarizer) scanRecord(record *xlog.Record) error {
	if record.TopXID != 0 {
		s.transactions[record.XID] = s.openTransaction(record.TopXID)
	}
	switch record.Manager {
	case xlog.ManagerHeap, xlog.ManagerHeap2:
		return s.scanHeap(record)
	case xlog.ManagerTransaction:
		return s.scanCompletion(record)
	}
	if oids := record.ListLockedRelations(s.database); oids != nil {
		t := s.openTransaction(record.XID)
		t.lockedOIDs = append(t.lockedOIDs, oids...)
	}
	return nil
}

func (s *summarizer) openTransaction(xid uint32) *summarizedTransaction {
	if s.transactions[xid] == nil {
		s.transactions[xid] = &summarizedTransaction{recentSteps: map[summaryStep]bool{}}
	}
	return s.transactions[xid]
}

func (s *summarizer) scanHeap(record *xlog.Record) error {
	heap := &s.heap
	if err := heap.Parse(record); err != nil || heap.Operation == xlog.HeapOther || heap.Locator.Database != s.database {
		return err
	}
	t := s.openTransaction(record.XID)
	if heap.Operation == xlog.HeapConfirmInsert && !t.hasSpeculativeInsert && s.target.HasUnmatchedConfirmation {
		t.addStep(summaryStep{xid: record.XID, fileNumber: heap.Locator.Number, isUnmatchedConfirmation: true})
	}
	t.hasSpeculativeInsert = heap.IsSpeculative || t.hasSpeculativeInsert && heap.Operation != xlog.HeapConfirmInsert && heap.Operation != xlog.HeapCancelInsert
	switch file, isInsert := heap.Locator.Number, heap.IsLogical && heap.Operation == xlog.HeapInsert; {
	case heap.Operation == xlog.HeapTruncate:
		for _, oid := range heap.Truncated {
			t.addStep(summaryStep{xid: record.XID, truncatedOID: oid})
		}
	case file == s.schemaChangeTOASTFile && isInsert:
		t.err = cmp.Or(t.err, t.toast.AddChunk(heap.New[0].Tuple))
	case file == s.schemaChangeFile && isInsert:
		t.err = cmp.Or(t.err, t.addSchemaChange(record.XID, heap.New[0].Tuple))
	case heap.IsLogical && !heap.IsTOASTChunk, file == s.target.FileNumber:
		t.addStep(summaryStep{xid: record.XID, fileNumber: file})
	}
	return nil
}

func (t *summarizedTransaction) addStep(step summaryStep) {
	if !t.recentSteps[step] {
		t.steps, t.recentSteps[step] = append(t.steps, step), true
	}
}

func (t *summarizedTransaction) addSchemaChange(xid uint32, tuple xlog.Tuple) error {
	defer t.toast.Reset()
	row, err := new(datum.Converter).AppendRow(nil, schemaChangeColumns, tuple, &t.toast)
	if err != nil {
		return err
	}
	if definition := change.Value(row); !definition.IsNull() {
		t.steps = append(t.steps, summaryStep{xid: xid, payload: string(definition.Data())})
		clear(t.recentSteps)
	}
	return nil
}

func (s *summarizer) scanCompletion(record *xlog.Record) error {
	var completion xlog.Transaction
	if err := completion.Parse(record, s.format); err != nil || completion.Outcome == xlog.OutcomeNone || completion.Outcome == xlog.OutcomePrepare {
		return err
	}
	t, hasEnded := s.openTransaction(completion.XID), map[uint32]bool{completion.XID: true}
	for index := range completion.CountSubtransactions() {
		hasEnded[completion.GetSubtransaction(index)] = true
	}
	for xid := range hasEnded {
		delete(s.transactions, xid)
	}
	if completion.Outcome != xlog.OutcomeCommit || record.End <= s.after {
		return nil
	}
	if s.steps == nil {
		// A commit record lists only the subtransactions that were not rolled back.
		steps := slices.DeleteFunc(t.steps, func(step summaryStep) bool { return !hasEnded[step.xid] })
		if t.err != nil || !slices.ContainsFunc(steps, func(step summaryStep) bool {
			return step.fileNumber != 0 && (step.fileNumber == s.target.FileNumber || completion.XID == s.target.XID || step.isUnmatchedConfirmation)
		}) {
			return t.err
		}
		s.steps, s.summary = steps, source.Summary{XID: completion.XID, CommitLSN: record.Start, Position: record.End, Time: completion.Time}
	}
	for _, oid := range t.lockedOIDs {
		s.lockedOIDs[oid] = true
	}
	return nil
}

// hasUnknownFile reports whether the step's table has since been rewritten, truncated or dropped.
func (s *summarizer) hasUnknownFile(step summaryStep) bool {
	_, isKnown := s.tablesByFile[step.fileNumber]
	return step.fileNumber != 0 && !isKnown
}

func (s *summarizer) buildSummary() (source.Summary, error) {
	if s.steps == nil {
		return source.Summary{}, fmt.Errorf("no transaction that commits between %s and %s matches %+v", s.after, s.end, s.target)
	}
	isRequested := map[uint32]bool{}
	for _, step := range s.steps {
		var oids []uint32
		switch {
		case step.payload != "":
			s.summary.Payloads = append(s.summary.Payloads, []byte(step.payload))
			clear(isRequested)
		case step.truncatedOID != 0:
			oids = []uint32{step.truncatedOID}
		case !s.hasUnknownFile(step):
			oids = s.tablesByFile[step.fileNumber]
		case s.lockedOIDs[s.schemaChangeOID] && s.schemaChangeFile != s.schemaChangeOID:
			return source.Summary{}, fmt.Errorf("relfilenode %d can be a former file of slipstream.schema_change", step.fileNumber)
		default:
			oids = slices.Sorted(maps.Keys(s.lockedOIDs))
		}
		for _, oid := range oids {
			if !isRequested[oid] {
				s.summary.Payloads, isRequested[oid] = append(s.summary.Payloads, description.EncodeCopyRequest(change.TableID(oid))), true
			}
		}
	}
	return s.summary, nil
}
