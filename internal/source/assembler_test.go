package source

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"slipstream/internal/change"
)

var testRow = change.Change{Op: change.OpInsert, Table: 16384, New: change.Tuple(nil).AppendData(make([]byte, 80))}

// summarySink keeps a description of each record.
type summarySink struct{ records []string }

func (s *summarySink) Append(record *change.Record) error {
	summary := string(record.Kind)
	if record.Kind == change.KindChunk || record.Kind == change.KindRollback {
		summary += fmt.Sprintf("[%d,%d)", record.FirstIndex, record.EndIndex)
	}
	if record.Savepoint {
		summary += "s"
	}
	s.records = append(s.records, summary)
	return nil
}

func (s *summarySink) Flush() error { return nil }

type discardSink struct{}

func (discardSink) Append(*change.Record) error { return nil }
func (discardSink) Flush() error                { return nil }

func addRows(t testing.TB, assembler *Assembler, top, sub uint32, count int) {
	for range count {
		requireNoError(t, assembler.AddChange(top, sub, &testRow))
	}
}

func addRowsSlowly(t *testing.T, assembler *Assembler, top uint32, count int) {
	for range count {
		addRows(t, assembler, top, top, 1)
		requireNoError(t, assembler.Flush())
	}
}

func TestAssemblerRecords(t *testing.T) {
	t.Parallel()
	const top, sub = 10, 11
	for name, test := range map[string]struct {
		run      func(*testing.T, *Assembler)
		expected []string
	}{
		"no changes": {func(*testing.T, *Assembler) {}, nil},
		"heartbeat":  {func(_ *testing.T, a *Assembler) { a.SetHeartbeat(top, change.Nonce{1}) }, []string{"H"}},
		"small":      {func(t *testing.T, a *Assembler) { addRows(t, a, top, top, 7) }, []string{"C"}},
		"large":      {func(t *testing.T, a *Assembler) { addRows(t, a, top, top, 9) }, []string{"K[0,4)", "K[4,8)", "K[8,9)", "c"}},
		"savepoint marks one chunk": {func(t *testing.T, a *Assembler) {
			addRows(t, a, top, top, 5)
			addRows(t, a, top, sub, 5)
			addRows(t, a, top, top, 1)
		}, []string{"K[0,4)", "K[4,8)s", "K[8,11)", "c"}},
		"rollback of withheld changes is not emitted": {func(t *testing.T, a *Assembler) {
			addRows(t, a, top, top, 6)
			addRows(t, a, top, sub, 4)
			requireNoError(t, a.AbortSubtransaction(top, sub))
		}, []string{"K[0,4)", "K[4,6)", "c"}},
		"rollback of emitted changes does not reuse indexes": {func(t *testing.T, a *Assembler) {
			addRows(t, a, top, top, 1)
			addRows(t, a, top, sub, 9)
			requireNoError(t, a.AbortSubtransaction(top, sub))
			addRows(t, a, top, top, 1)
		}, []string{"K[0,4)s", "R[1,4)", "K[4,5)", "c"}},
		"idle tail of a large transaction is emitted": {func(t *testing.T, a *Assembler) {
			addRows(t, a, top, top, 5)
			requireNoError(t, errors.Join(a.Flush(), a.Flush(), a.Flush(), a.Abort(top)))
		}, []string{"K[0,4)", "K[4,5)", "A"}},
		"active transaction with few changes is withheld": {func(t *testing.T, a *Assembler) { addRowsSlowly(t, a, top, 3) }, []string{"C"}},
		"slow transaction is emitted, except its newest changes": {func(t *testing.T, a *Assembler) {
			a.limits.chunkChanges, a.limits.minSlowChanges = 100, 3
			addRowsSlowly(t, a, top, 5)
			requireNoError(t, a.Abort(top))
		}, []string{"K[0,3)", "K[3,4)", "A"}},
		"final changes are a chunk": {func(t *testing.T, a *Assembler) {
			a.limits.finalChanges = 1
			addRows(t, a, top, top, 8)
		}, []string{"K[0,4)", "K[4,7)", "K[7,8)", "c"}},
		"large tuple is a chunk": {func(t *testing.T, a *Assembler) {
			addRows(t, a, top, top, 2)
			a.limits.largeTupleBytes = 1
			addRows(t, a, top, sub, 1)
			requireNoError(t, a.AbortSubtransaction(top, sub))
		}, []string{"K[0,2)", "K[2,3)s", "R[2,3)", "c"}},
		"idle small transaction is withheld": {func(t *testing.T, a *Assembler) {
			a.limits.minSlowChanges = 1
			addRows(t, a, top, top, 3)
			requireNoError(t, errors.Join(a.Flush(), a.Flush(), a.Flush(), a.Flush()))
		}, []string{"C"}},
	} {
		t.Run(name, func(t *testing.T) {
			sink := &summarySink{}
			assembler := NewAssembler(sink)
			assembler.limits.chunkChanges, assembler.limits.checkInterval, assembler.limits.idleDivisor = 4, 0, 1
			test.run(t, assembler)
			requireNoError(t, assembler.Commit(top, 1, 0))
			if !slices.Equal(sink.records, test.expected) {
				t.Errorf("records %v, expected %v", sink.records, test.expected)
			}
		})
	}
}

func TestAssemblerStateOfManySubtransactionsIsSmall(t *testing.T) {
	t.Parallel()
	const top, subtransactionCount = 10, 1_000_000
	assembler := NewAssembler(discardSink{})
	for sub := uint32(top + 1); sub <= top+subtransactionCount; sub++ {
		addRows(t, assembler, top, sub, 1)
		if sub%2 == 0 {
			requireNoError(t, assembler.AbortSubtransaction(top, sub))
		}
	}
	if count := len(slices.Collect(assembler.Subtransactions(top))); count != subtransactionCount/2 {
		t.Errorf("%d subtransactions survive, expected %d", count, subtransactionCount/2)
	}
	if size := len(assembler.transactions[top].runs.deltas); size > subtransactionCount {
		t.Errorf("the runs take %d bytes, expected at most 2 per surviving subtransaction", size)
	}
}

func TestAssemblerDoesNotAllocatePerChange(t *testing.T) {
	assembler := NewAssembler(discardSink{})
	xid := uint32(10)
	allocationCount := testing.AllocsPerRun(20_000, func() {
		xid++
		addRows(t, assembler, xid, xid, 3)
		addRows(t, assembler, 10, 10, 3)
		requireNoError(t, assembler.Commit(xid, change.Position(xid), 0))
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations per transaction, expected 0", allocationCount)
	}
}

func BenchmarkAssemblerSmallTransactions(b *testing.B) {
	assembler := NewAssembler(discardSink{})
	for xid := uint32(10); b.Loop(); xid++ {
		addRows(b, assembler, xid, xid, 3)
		requireNoError(b, assembler.Commit(xid, change.Position(xid), 0))
	}
}

func BenchmarkAssemblerLargeTransaction(b *testing.B) {
	assembler := NewAssembler(discardSink{})
	for b.Loop() {
		addRows(b, assembler, 10, 10, 1)
	}
}
