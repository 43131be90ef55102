package store

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply"
)

// installDeferredSQL creates the table of the deferred changes that are decided and not yet applied.
// The column changes is an S2 block of encoded changes. The options are those of slipstream.undo.
const installDeferredSQL = `
CREATE TABLE slipstream.deferred (segment text PRIMARY KEY, changes bytea NOT NULL) WITH (vacuum_truncate = off, toast.vacuum_truncate = off);
ALTER TABLE slipstream.deferred ALTER changes SET STORAGE EXTERNAL, ENABLE ROW LEVEL SECURITY`

var (
	saveDeferredStatement = &statement{
		sql: "INSERT INTO slipstream.deferred VALUES ($1, $2)", parameterTypes: []uint32{pgtype.TextOID, pgtype.ByteaOID}, description: "record deferred changes",
	}
	removeDeferredStatement = &statement{
		sql: "DELETE FROM slipstream.deferred WHERE segment = $1", parameterTypes: []uint32{pgtype.TextOID}, description: "remove the record of deferred changes",
	}
)

func (s *session) SaveDeferred(_ context.Context, deferred []apply.DeferredChanges) error {
	s.addBegin()
	for _, saved := range deferred {
		s.pipeline.addStatement(saveDeferredStatement, 1, func(index int) {
			if index == 0 {
				s.pipeline.buffer = append(s.pipeline.buffer, saved.Segment...)
			} else {
				s.pipeline.buffer = appendBlock(s.pipeline.buffer, saved.Changes)
			}
		})
	}
	return s.pipeline.runStatements()
}

// CommitDeferred checks the row count before it commits: without their record, the changes were applied already.
func (s *session) CommitDeferred(_ context.Context, id apply.SegmentID) error {
	s.addBegin()
	s.pipeline.addStatement(removeDeferredStatement, 1, func(int) { s.pipeline.buffer = append(s.pipeline.buffer, id...) })
	if err := s.pipeline.runStatements(); err != nil {
		return err
	}
	return s.commitTransaction()
}

func (s *session) ListDeferred(ctx context.Context) ([]apply.DeferredChanges, error) {
	if s.store.isAuxiliary() {
		return nil, nil
	}
	rows, _ := s.conn.Query(ctx, "SELECT segment, changes FROM slipstream.deferred") // CollectRows returns the error.
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (deferred apply.DeferredChanges, err error) {
		var block []byte
		if err := row.Scan(&deferred.Segment, &block); err != nil {
			return deferred, err
		}
		if deferred.Changes, err = decodeBlock(block); err != nil {
			err = fmt.Errorf("%w: slipstream.deferred, segment %s: %w", ErrDamaged, deferred.Segment, err)
		}
		return deferred, err
	})
}
