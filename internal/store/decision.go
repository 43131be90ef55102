package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply/commit"
	"slipstream/internal/sqltext"
)

// installPendingSQL creates the table of the changes that are decided and not yet applied.
// The column changes is an S2 block of encoded changes. The options are those of slipstream.undo.
const installPendingSQL = `
CREATE TABLE slipstream.pending (sequence bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, changes bytea NOT NULL)
	WITH (vacuum_truncate = off, toast.vacuum_truncate = off);
ALTER TABLE slipstream.pending ALTER changes SET STORAGE EXTERNAL, ENABLE ROW LEVEL SECURITY`

// transactionIDSeparator precedes the 64-bit transaction ID at the end of a commit.PreparedID. Those of earlier releases have none.
const transactionIDSeparator = ":xid="

var (
	savePendingStatement = &statement{
		sql: "INSERT INTO slipstream.pending (changes) VALUES ($1)", parameterTypes: []uint32{pgtype.ByteaOID}, description: "record pending changes",
	}
	removePendingStatement = &statement{sql: "DELETE FROM slipstream.pending", description: "remove the record of pending changes"}
)

// Prepare and CommitPrepared flush the WAL, whatever synchronous_commit is.
func (s *session) Prepare(ctx context.Context) (commit.PreparedID, error) {
	id := fmt.Sprintf("%s:%s:%d", s.store.name, s.store.incarnation, s.store.preparedCount.Add(1))
	if s.conn.PgConn().TxStatus() == 'E' {
		// PREPARE TRANSACTION would roll back and report success.
		return "", fmt.Errorf("cannot prepare %s: the transaction has failed", id)
	}
	sql := "SELECT pg_catalog.pg_current_xact_id()"
	if !s.isInTransaction() {
		sql = "BEGIN; " + sql
	}
	results, err := s.conn.PgConn().Exec(ctx, sql).ReadAll()
	if err != nil {
		return "", fmt.Errorf("read the transaction ID of %s: %w", id, err)
	}
	id += transactionIDSeparator + string(results[len(results)-1].Rows[0][0])
	return commit.PreparedID(id), s.runCommand(ctx, "PREPARE TRANSACTION "+sqltext.QuoteLiteral(id))
}

// checkDecidedTransactions returns an error that wraps ErrDamaged unless each of ids is prepared or committed.
// The server takes a transaction whose file in pg_twophase is lost for aborted.
func (s *session) checkDecidedTransactions(ctx context.Context, ids []commit.PreparedID) error {
	rows, _ := s.conn.Query(ctx, `
		SELECT id FROM unnest($1::text[]) id
		WHERE id NOT IN (SELECT gid FROM pg_prepared_xacts) AND pg_xact_status(nullif(split_part(id, $2, 2), '')::xid8) <> 'committed'`,
		ids, transactionIDSeparator) // CollectRows returns the error.
	lostIDs, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if len(lostIDs) > 0 {
		return fmt.Errorf("%w: the transactions %q of its latest commit are neither prepared nor committed", ErrDamaged, lostIDs)
	}
	return err
}

func (s *session) CommitPrepared(ctx context.Context, id commit.PreparedID) error {
	return s.runCommand(ctx, formatCommitPrepared(id))
}

func formatCommitPrepared(id commit.PreparedID) string {
	return "COMMIT PREPARED " + sqltext.QuoteLiteral(string(id))
}

func (s *session) RollBackPrepared(ctx context.Context, id commit.PreparedID) error {
	return s.runCommand(ctx, "ROLLBACK PREPARED "+sqltext.QuoteLiteral(string(id)))
}

// ListPrepared of the main store includes the transactions of the auxiliary one, whose name extends its own.
func (s *session) ListPrepared(ctx context.Context) ([]commit.PreparedID, error) {
	rows, _ := s.conn.Query(ctx, "SELECT gid FROM pg_prepared_xacts WHERE starts_with(gid, $1) AND NOT gid ^@ ANY ($2)",
		s.store.name, s.store.listSparedPrefixes()) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowTo[commit.PreparedID])
}

func (s *session) CommitDecision(_ context.Context, decision commit.Decision) error {
	s.addBegin()
	if s.store.isAuxiliary() {
		s.addCatchUpProgress(decision)
		return s.commitTransaction()
	}
	if decision.Pending != nil {
		if err := s.addPendingRecord(decision.Pending); err != nil {
			return err
		}
	}
	values := formatProgress(decision)
	s.pipeline.addStatement(progressStatement, 1, func(index int) { s.pipeline.buffer = append(s.pipeline.buffer, values[index]...) })
	return s.commitTransaction()
}

func (s *session) addPendingRecord(pending commit.Blocks) error {
	for block, err := range pending {
		if err == nil && len(s.pipeline.buffer) >= maxRetainedBufferBytes/2 {
			err = s.pipeline.runStatements()
		}
		if err != nil {
			return err
		}
		s.pipeline.addStatement(savePendingStatement, 1, func(int) { s.pipeline.buffer = appendBlock(s.pipeline.buffer, block) })
	}
	return nil
}

func (s *session) CommitPending(context.Context) error {
	s.addBegin()
	if s.store.isAuxiliary() {
		s.addCatchUpStatement(finishCatchUpPendingStatement)
	} else {
		s.pipeline.addStatement(removePendingStatement, anyRowCount, nil)
	}
	return s.commitTransaction()
}

// ReadDecision adds the transactions that the catch-ups have decided. An auxiliary store returns only those.
func (s *session) ReadDecision(ctx context.Context) (decision commit.Decision, err error) {
	catchUpIDs, err := listCatchUpTransactions(ctx, s.conn)
	if err != nil || s.store.isAuxiliary() {
		return commit.Decision{PreparedIDs: catchUpIDs}, err
	}
	if decision, err = ReadProgress(ctx, s.conn); err != nil {
		return decision, err
	}
	decision.PreparedIDs = append(decision.PreparedIDs, catchUpIDs...)
	if err := s.checkDecidedTransactions(ctx, decision.PreparedIDs); err != nil {
		return decision, err
	}
	rows, _ := s.conn.Query(ctx, "SELECT sequence FROM slipstream.pending ORDER BY sequence") // CollectRows returns the error.
	sequences, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	if len(sequences) > 0 {
		decision.Pending = func(yield func([]byte, error) bool) {
			for _, sequence := range sequences {
				if !yield(s.readPendingBlock(ctx, sequence)) {
					return
				}
			}
		}
	}
	return decision, err
}

func (s *session) readPendingBlock(ctx context.Context, sequence int64) ([]byte, error) {
	var block []byte
	if err := s.conn.QueryRow(ctx, "SELECT changes FROM slipstream.pending WHERE sequence = $1", sequence).Scan(&block); err != nil {
		return nil, err
	}
	changes, err := decodeBlock(block)
	if err != nil {
		return nil, fmt.Errorf("%w: slipstream.pending, sequence %d: %w", ErrDamaged, sequence, err)
	}
	return changes, nil
}
