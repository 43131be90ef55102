package replica

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/snapshot"
)

// The change log has no sequence values, so a statement that reads one has them copied from the primary to the store first.
// A value is read after the statement's snapshot was taken, so it is not below that of a visible row, unless the primary has moved the
// sequence back since. In that case it is written only once the replica has applied all earlier commits, as a standby would.

// sequenceBatchSize bounds the locks that one statement takes, on the primary and on the store.
const sequenceBatchSize = 100

// sequence is a row of listSequencesSQL, and then the result of readSequenceSQL.
type sequence struct {
	OID       uint32
	Name      string
	Increment int64
	// Refusal is the reason why it has no value, or empty.
	Refusal string
	sequenceValue
}

type sequenceValue struct {
	// File changes with ALTER SEQUENCE and with TRUNCATE ... RESTART IDENTITY.
	File      uint32
	LastValue int64
	IsCalled  bool
}

// slipstream.check_sequence_value knows the text for an unlogged sequence.
const listSequencesSQL = `
	SELECT id, coalesce((pg_identify_object('pg_class'::regclass, c.oid, 0)).identity, ''), coalesce(seqincrement, 0), CASE
		WHEN c.oid IS NULL THEN 'the primary has dropped it'
		WHEN relpersistence <> 'p' THEN 'it is unlogged'
		WHEN (has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')) IS NOT TRUE
			THEN 'the role of Slipstream may not read it' ELSE '' END, 0::oid, 0::bigint, false
	FROM unnest($1::oid[]) id LEFT JOIN (pg_class c JOIN pg_sequence ON seqrelid = c.oid) ON c.oid = id`

// readSequenceSQL returns the value that the primary has written to the WAL, which is the one that a standby shows.
const readSequenceSQL = `SELECT tableoid, pg_relation_filenode(tableoid), (last_value + log_cnt::numeric * %d)::bigint, is_called
	FROM %s WHERE tableoid = %d`

const lockedSequenceReason = "DDL on the primary has locked or renamed it"

// sequenceCopy is one run of copySequences.
type sequenceCopy struct {
	// number counts the runs.
	number  uint64
	reasons map[uint32]string
	err     error
}

// CopySequences shares a run with the callers that were waiting when it began.
func (r *primaryReader) CopySequences(ctx context.Context) (map[uint32]string, error) {
	earlierCount := r.startedCopyCount.Load()
	var result sequenceCopy
	if err := r.runExclusively(ctx, func(timedCtx context.Context) error {
		if result = r.latestCopy; result.number <= earlierCount {
			result.number = r.startedCopyCount.Add(1)
			if result.reasons, result.err = r.copySequences(timedCtx); ctx.Err() == nil {
				r.latestCopy = result
			}
		}
		return result.err
	}); err != nil {
		return nil, err
	}
	return result.reasons, nil
}

// copySequences returns the reason for each sequence that has received no value, by its OID in the store.
func (r *primaryReader) copySequences(ctx context.Context) (map[uint32]string, error) {
	store, err := r.connectStore(ctx)
	if err != nil {
		return nil, err
	}
	defer store.Close(ctx)
	var ids []uint32
	var id, storeOID uint32
	storeOIDs, reasons := map[uint32]uint32{}, map[uint32]string{}
	rows, _ := store.Query(ctx, "SELECT id, store_oid FROM slipstream.table_state WHERE cause = 'sequence'") // ForEachRow returns the error.
	if _, err := pgx.ForEachRow(rows, []any{&id, &storeOID}, func() error {
		ids, storeOIDs[id] = append(ids, id), storeOID
		return nil
	}); err != nil || len(ids) == 0 {
		return reasons, err
	}
	var sequences []sequence
	if err := r.usePrimary(ctx, func(primary *pgx.Conn) (err error) {
		sequences, err = readSequences(ctx, primary, ids)
		return err
	}); err != nil {
		return nil, err
	}
	sequences = slices.DeleteFunc(sequences, func(s sequence) bool {
		if s.Refusal != "" {
			reasons[storeOIDs[s.OID]] = s.Refusal
		}
		return s.Refusal != ""
	})
	if slices.ContainsFunc(sequences, r.mayHaveMovedBack) {
		if err := r.publisher.WaitForRequirement(ctx, snapshot.FreshnessRequirement{WaitTimeout: primaryReadTimeout}); err != nil {
			return nil, fmt.Errorf("wait for the commits that precede the values of sequences: %w", err)
		}
	}
	clear(r.sequenceValues)
	for batch := range slices.Chunk(sequences, sequenceBatchSize) {
		oids, lastValues, calledFlags := make([]uint32, len(batch)), make([]int64, len(batch)), make([]bool, len(batch))
		for index, s := range batch {
			oids[index], lastValues[index], calledFlags[index] = storeOIDs[s.OID], s.LastValue, s.IsCalled
			r.sequenceValues[s.OID] = s.sequenceValue
		}
		rejectedOIDs, err := pgclient.QueryRows(ctx, store, pgx.RowTo[uint32],
			"SELECT slipstream.set_sequence_values($1, $2, $3)", oids, lastValues, calledFlags)
		if err != nil {
			return nil, fmt.Errorf("write the values of sequences: %w", err)
		}
		for _, oid := range rejectedOIDs {
			reasons[oid] = "the replica is applying DDL on it"
		}
	}
	return reasons, nil
}

func (r *primaryReader) mayHaveMovedBack(s sequence) bool {
	earlier := r.sequenceValues[s.OID]
	return earlier.File != s.File || earlier.IsCalled && !s.IsCalled ||
		s.LastValue != earlier.LastValue && (s.LastValue < earlier.LastValue) == (s.Increment > 0)
}

func readSequences(ctx context.Context, primary *pgx.Conn, ids []uint32) ([]sequence, error) {
	// It waits for less than the primary's deadlock detector, which could otherwise choose a user's transaction.
	if _, err := primary.Exec(ctx, "SET lock_timeout = '20ms'"); err != nil {
		return nil, err
	}
	sequences, err := pgclient.QueryRows(ctx, primary, pgx.RowToStructByPos[sequence], listSequencesSQL, ids)
	for batch := range slices.Chunk(sequences, sequenceBatchSize) {
		if err == nil {
			err = readSequenceValues(ctx, primary, batch)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the primary's sequences: %w", err)
	}
	return sequences, nil
}

// readSequenceValues gives each element of batch its value or a Refusal. If the statement for all fails, it halves batch.
func readSequenceValues(ctx context.Context, primary *pgx.Conn, batch []sequence) error {
	var queries []string
	for index, s := range batch {
		if s.Refusal == "" || s.Refusal == lockedSequenceReason {
			queries, batch[index].Refusal = append(queries, fmt.Sprintf(readSequenceSQL, s.Increment, s.Name, s.OID)), lockedSequenceReason
		}
	}
	if len(queries) == 0 {
		return nil
	}
	var oid uint32
	var value sequenceValue
	rows, _ := primary.Query(ctx, strings.Join(queries, " UNION ALL "), pgx.QueryExecModeExec) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&oid, &value.File, &value.LastValue, &value.IsCalled}, func() error {
		read := &batch[slices.IndexFunc(batch, func(s sequence) bool { return s.OID == oid })]
		read.sequenceValue, read.Refusal = value, ""
		return nil
	})
	switch {
	case err == nil || primary.IsClosed() || ctx.Err() != nil:
		return err
	case len(batch) == 1:
		return nil
	}
	if err := readSequenceValues(ctx, primary, batch[:len(batch)/2]); err != nil {
		return err
	}
	return readSequenceValues(ctx, primary, batch[len(batch)/2:])
}
