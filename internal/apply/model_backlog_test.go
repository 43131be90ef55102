package apply

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/queue"
)

// RecordBacklog keeps the record even if its transaction rolls back, because nothing announces it then.
func (s *modelSession) RecordBacklog(_ context.Context, record backlog.Record) (id backlog.ID, _ error) {
	err := s.runCall(false, func() error {
		record.Tables = slices.DeleteFunc(slices.Clone(record.Tables), func(table change.TableID) bool {
			reason := s.readRow(formatReasonKey(table))
			return reason == nil || reason.value != catchingUpPrefix+record.Position.String()
		})
		if len(record.Tables) > 0 {
			s.store.backlogs = append(s.store.backlogs, record)
			id = backlog.ID(len(s.store.backlogs))
		}
		return nil
	})
	return id, err
}

// checkBacklog fails unless the backlog gives its tables the primary's rows. After each
// block the catch-up may be interrupted, and continue from its offset with another relay's log.
func (m *modelStore) checkBacklog(t *testing.T, announced Backlog, primary *modelPrimary) (err error) {
	transaction, record := announced.Transaction, m.backlogs[announced.ID-1]
	defer func() { transaction.Close() }()
	random := rand.New(rand.NewPCG(uint64(record.Position), 4))
	private, catalog := newModelStore(1, 0), rowset.Catalog{}
	private.committed = m.copyCommitted()
	for id := change.TableID(1); id <= modelTableCount; id++ {
		if private.committed[formatReasonKey(id)].value != catchingUpPrefix+record.Position.String() {
			continue
		} else if !slices.Contains(record.Tables, id) {
			return fmt.Errorf("table %d waits for the backlog at %s, whose tables are %v", id, record.Position, record.Tables)
		}
		delete(private.committed, formatReasonKey(id))
		catalog[id] = newModelTable(id, "", "")
	}
	var builder rowset.Builder
	builder.Reset(catalog, rowset.Whole)
	for interruptionCount, isInterrupted := 0, true; isInterrupted; interruptionCount++ {
		if record.Selection != nil && (transaction == nil || interruptionCount > 0) {
			transaction.Close()
			if transaction, err = fetchModelTransaction(t, random, &record, primary.records); err != nil {
				return err
			}
		}
		isInterrupted = false
		for block, err := range record.ListBlocks(transaction) {
			if err == nil {
				err = builder.AddEncoded(block.Changes)
			}
			if err != nil {
				return err
			}
			if record.Offset, isInterrupted = block.EndOffset, interruptionCount < 3 && random.IntN(2) == 0; isInterrupted {
				break
			}
		}
	}
	session := &modelSession{store: private, latest: map[string]*modelRow{}}
	if err := session.Apply(context.Background(), builder.Finish()); err != nil {
		return err
	}
	actual, expected := private.committed, primary.getState(record.Position)
	if actual.applyWrites(session.writes); !maps.Equal(selectReadable(actual, actual), selectReadable(expected, actual)) {
		return fmt.Errorf("the backlog at %s gives %v; expected %v", record.Position, actual, expected)
	}
	return nil
}

func fetchModelTransaction(t *testing.T, random *rand.Rand, record *backlog.Record, original []change.Record) (*backlog.Transaction, error) {
	var previous change.Position
	for _, logged := range original {
		if logged.IsCommit() && logged.Position < record.Position {
			previous = logged.Position
		}
	}
	records := listRecordsAfter(rewriteLog(t, random, original), previous)
	firstCommit := slices.IndexFunc(records, func(logged change.Record) bool { return logged.IsCommit() })
	records = slices.Concat(records[:random.IntN(firstCommit)], listRecordsAfter(rewriteLog(t, random, original), previous))
	queues := queue.NewPool("", 1<<30, &atomic.Uint64{})
	return record.FetchTransaction(t.Context(), func(context.Context) ([]change.Record, error) { return records, nil }, func() backlog.Queue { return queues.NewQueue() })
}
