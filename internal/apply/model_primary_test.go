package apply

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
)

// modelPrimary generates a log that a primary with row locks could produce, with the state after
// each commit. The log includes inserts that precede their unique check, and late aborts.
type modelPrimary struct {
	random   *rand.Rand
	keyCount int
	// keyChangeWeight is the number of key changes among 20 changes of existing rows.
	keyChangeWeight int
	serial          int
	records         []change.Record
	position        change.Position
	state           modelState
	states          sync.Map // of modelState, by change.Position
	open            []*modelTransaction
	// lateRecords are aborts that the source has not sent yet.
	lateRecords []change.Record
}

type modelTransaction struct {
	id      change.StreamID
	pending []byte
	// writes is the effect of each surviving change; chunkedCount and changeCount are indexes.
	writes                    []indexedWrite
	chunkedCount, changeCount uint64
	// lostRollbacks are sent just before the commit.
	lostRollbacks []change.Record
}

type indexedWrite struct {
	modelWrite
	index uint64
}

func newModelPrimary(seed uint64, keyCount int) *modelPrimary {
	primary := &modelPrimary{random: rand.New(rand.NewPCG(seed, 2)), keyCount: keyCount, keyChangeWeight: 1 + int(seed%7)*2, state: modelState{}}
	primary.states.Store(change.Position(0), modelState{})
	return primary
}

func encodeModelRow(key string, row modelRow, keepsToast bool) change.Tuple {
	tuple := change.Tuple{}.AppendData([]byte(key)).AppendData([]byte(row.value))
	if keepsToast {
		return tuple.AppendUnchanged()
	}
	return tuple.AppendData([]byte(row.toast))
}

func encodeModelKey(key string) change.Tuple {
	return change.Tuple{}.AppendData([]byte(key)).AppendNull().AppendNull()
}

func (t *modelTransaction) addChange(added change.Change, writes ...modelWrite) {
	added.Table = findModelTable(writes[0].key)
	t.pending = added.AppendTo(t.pending)
	for _, write := range writes {
		t.writes = append(t.writes, indexedWrite{write, t.changeCount})
	}
	t.changeCount++
}

func (t *modelTransaction) addInsert(key string, row modelRow) {
	t.addChange(change.Change{Op: change.OpInsert, New: encodeModelRow(key, row, false)}, modelWrite{key, &row})
}

func (t *modelTransaction) addUpdate(key string, row modelRow) {
	t.addChange(change.Change{Op: change.OpUpdate, New: encodeModelRow(key, row, false)}, modelWrite{key, &row})
}

func (p *modelPrimary) getState(position change.Position) modelState {
	state, _ := p.states.Load(position)
	return state.(modelState)
}

func (p *modelPrimary) newRow() modelRow {
	p.serial++
	return modelRow{value: "value" + strconv.Itoa(p.serial), toast: "toast" + strconv.Itoa(p.serial)}
}

func (p *modelPrimary) pickTable() change.TableID {
	return change.TableID(1 + p.random.IntN(modelTableCount))
}

func formatModelKey(id change.TableID, index int) string {
	return strconv.Itoa(int(id-1)*keysPerTable + index)
}

// formatTableLock returns a key that has no row. A transaction writes it to lock the table.
func formatTableLock(id change.TableID) string { return fmt.Sprint("lock", id) }

// hasOtherWriter reports whether another open transaction has written a key that isSelected.
func (p *modelPrimary) hasOtherWriter(transaction *modelTransaction, isSelected func(key string) bool) bool {
	return slices.ContainsFunc(p.open, func(other *modelTransaction) bool {
		return other != transaction && slices.ContainsFunc(other.writes, func(write indexedWrite) bool { return isSelected(write.key) })
	})
}

// pickKey returns a key of a table, whether no other transaction has locked it, and its row as the transaction sees it.
func (p *modelPrimary) pickKey(transaction *modelTransaction, id change.TableID) (key string, row *modelRow, isFree bool) {
	key = formatModelKey(id, p.random.IntN(p.keyCount))
	if committed, exists := p.state[key]; exists {
		row = &committed
	}
	if lock := formatTableLock(id); p.hasOtherWriter(transaction, func(written string) bool { return written == key || written == lock }) {
		return key, nil, false
	}
	for _, write := range transaction.writes {
		if write.key == key {
			row = write.row
		}
	}
	return key, row, true
}

func (p *modelPrimary) addRandomChange(transaction *modelTransaction) {
	key, old, isFree := p.pickKey(transaction, p.pickTable())
	row, keepsToast := p.newRow(), p.random.IntN(3) == 0
	if old != nil && keepsToast {
		row.toast = old.toast
	}
	if index := slices.IndexFunc(transaction.writes, func(write indexedWrite) bool { return strings.HasPrefix(write.key, "object") }); index >= 0 && p.random.IntN(10) == 0 {
		row.value = dependencyPrefix + transaction.writes[index].key
	}
	switch choice := p.random.IntN(20); {
	case !isFree:
	case old == nil:
		transaction.addInsert(key, row)
	case choice < 4:
		transaction.addChange(change.Change{Op: change.OpDelete, Old: encodeModelKey(key)}, modelWrite{key: key})
	case choice < 4+p.keyChangeWeight:
		if newKey, existing, isFree := p.pickKey(transaction, findModelTable(key)); isFree && existing == nil {
			transaction.addChange(change.Change{Op: change.OpUpdate, Old: encodeModelKey(key), New: encodeModelRow(newKey, row, keepsToast)},
				modelWrite{key: key}, modelWrite{newKey, &row})
		}
	default:
		transaction.addChange(change.Change{Op: change.OpUpdate, New: encodeModelRow(key, row, keepsToast)}, modelWrite{key, &row})
	}
}

func (p *modelPrimary) beginStream() *modelTransaction {
	p.serial++
	transaction := &modelTransaction{id: change.StreamID(p.serial)}
	p.open = append(p.open, transaction)
	return transaction
}

func (p *modelPrimary) emitChunk(transaction *modelTransaction) {
	if transaction.changeCount > transaction.chunkedCount {
		p.records = append(p.records, change.Record{
			Kind: change.KindChunk, Stream: transaction.id, FirstIndex: transaction.chunkedCount, EndIndex: transaction.changeCount,
			Savepoint: p.random.IntN(3) == 0, Changes: transaction.pending,
		})
	}
	transaction.chunkedCount, transaction.pending = transaction.changeCount, nil
}

func (p *modelPrimary) rollBack(transaction *modelTransaction, index uint64, isLost bool) {
	p.emitChunk(transaction)
	transaction.writes = slices.DeleteFunc(transaction.writes, func(write indexedWrite) bool { return write.index >= index })
	record := change.Record{Kind: change.KindRollback, Stream: transaction.id, FirstIndex: index, EndIndex: transaction.changeCount}
	if isLost {
		transaction.lostRollbacks = append(transaction.lostRollbacks, record)
	} else {
		p.records = append(p.records, record)
	}
}

// retryAfterRollback runs addRepeated and addFailed, rolls both back, and repeats the bytes of the former.
func (p *modelPrimary) retryAfterRollback(transaction *modelTransaction, isLost bool, addRepeated, addFailed func()) {
	p.emitChunk(transaction)
	firstIndex, writeCount := transaction.changeCount, len(transaction.writes)
	addRepeated()
	encoded, writes, changeCount := slices.Clone(transaction.pending), slices.Clone(transaction.writes[writeCount:]), transaction.changeCount-firstIndex
	addFailed()
	p.rollBack(transaction, firstIndex, isLost)
	for _, write := range writes {
		transaction.writes = append(transaction.writes, indexedWrite{write.modelWrite, write.index - firstIndex + transaction.changeCount})
	}
	transaction.pending, transaction.changeCount = encoded, transaction.changeCount+changeCount
	p.emitChunk(transaction)
}

func (p *modelPrimary) close(transaction *modelTransaction) {
	p.open = slices.DeleteFunc(p.open, func(other *modelTransaction) bool { return other == transaction })
}

func (p *modelPrimary) commit(transaction *modelTransaction) {
	p.close(transaction)
	p.position += 8
	record := change.Record{Kind: change.KindCommit, Position: p.position, Changes: transaction.pending}
	if transaction.chunkedCount > 0 {
		p.emitChunk(transaction)
		p.records = append(p.records, transaction.lostRollbacks...)
		record = change.Record{Kind: change.KindStreamCommit, Stream: transaction.id, Position: p.position}
	}
	p.records = append(p.records, record)
	for _, write := range transaction.writes {
		if id := findModelTable(write.key); id != 0 && write.row != nil {
			write.row.version = p.state[formatVersionKey(id)].value
		}
		p.state.applyWrites([]modelWrite{write.modelWrite})
	}
	p.states.Store(p.position, maps.Clone(p.state))
}

// listDeletions returns the writes that empty a table.
func (p *modelPrimary) listDeletions(id change.TableID) (writes []modelWrite) {
	for index := range p.keyCount {
		writes = append(writes, modelWrite{key: formatModelKey(id, index)})
	}
	return writes
}

func (p *modelPrimary) addTruncation(transaction *modelTransaction, id change.TableID) {
	transaction.addChange(change.Change{Op: change.OpTruncate}, append(p.listDeletions(id), modelWrite{key: formatTableLock(id)})...)
}

func (p *modelPrimary) addSchemaChange(transaction *modelTransaction, kind string, id change.TableID) {
	p.serial++
	object := fmt.Sprint("object", p.serial)
	writes := []modelWrite{{object, &modelRow{}}}
	if kind != createObject {
		writes = append(writes, modelWrite{key: formatTableLock(id)})
	}
	if kind == beginLoad {
		writes = append(writes, p.listDeletions(id)...)
	}
	if kind == redefineTable {
		writes = append(writes, modelWrite{formatVersionKey(id), &modelRow{value: object}})
	}
	transaction.addChange(change.Change{Op: change.OpSchema, Payload: fmt.Appendln(nil, kind, id, object)}, writes...)
}

// addCatalogChange locks a table only if no other transaction uses it.
func (p *modelPrimary) addCatalogChange(transaction *modelTransaction) {
	id := p.pickTable()
	if p.hasOtherWriter(transaction, func(key string) bool { return findModelTable(key) == id || key == formatTableLock(id) }) {
		p.addSchemaChange(transaction, createObject, id)
	} else if kind := []string{createObject, lockTable, redefineTable, beginLoad, ""}[p.random.IntN(5)]; kind == beginLoad {
		p.addLoad(transaction, id)
	} else if kind != "" {
		p.addSchemaChange(transaction, kind, id)
	} else {
		p.addTruncation(transaction, id)
		for range p.random.IntN(2) * min(4*p.keyCount, 40) {
			if p.addRandomChange(transaction); transaction.id != 0 && p.random.IntN(5) == 0 {
				p.emitChunk(transaction)
			}
		}
	}
}

func (p *modelPrimary) runRandomStep() {
	choice := p.random.IntN(100)
	if choice < 40 || len(p.open) == 0 && choice >= 50 {
		small := &modelTransaction{}
		for range 1 + p.random.IntN(4) {
			p.addRandomChange(small)
		}
		if choice == 0 {
			p.addCatalogChange(small)
			p.addRandomChange(small)
		}
		p.commit(small)
		return
	}
	if choice < 50 && len(p.open) < 6 {
		p.beginStream()
	}
	transaction := p.open[p.random.IntN(len(p.open))]
	switch {
	case choice >= 72 && choice < 77:
		p.retryAfterRollback(transaction, p.random.IntN(4) == 0, func() { p.addRandomChange(transaction) }, func() { p.addRandomChange(transaction) })
	case choice < 77:
		for range 1 + p.random.IntN(5) {
			if p.addRandomChange(transaction); p.random.IntN(15) == 0 {
				p.addCatalogChange(transaction)
			}
		}
		p.emitChunk(transaction)
	case choice < 83 && transaction.changeCount > 0:
		p.rollBack(transaction, p.random.Uint64N(transaction.changeCount), p.random.IntN(2) == 0)
	case choice < 87: // An insert that goes on to fail its unique check.
		transaction.addInsert(strconv.Itoa(p.random.IntN(p.keyCount)), p.newRow())
		p.rollBack(transaction, transaction.changeCount-1, p.random.IntN(2) == 0)
	case choice < 90: // An insert that passes its unique check only after another transaction's delete.
		deleter := &modelTransaction{}
		if key, row, isFree := p.pickKey(deleter, p.pickTable()); isFree && row != nil {
			transaction.addInsert(key, p.newRow())
			p.emitChunk(transaction)
			deleter.addChange(change.Change{Op: change.OpDelete, Old: encodeModelKey(key)}, modelWrite{key: key})
			p.commit(deleter)
		}
	case choice < 93:
		p.close(transaction)
		p.records = append(p.records, p.lateRecords...)
		p.lateRecords = []change.Record{{Kind: change.KindStreamAbort, Stream: transaction.id}}
	case choice == 93:
		p.addCatalogChange(transaction)
		p.commit(transaction)
	default:
		p.commit(transaction)
	}
}

// listRecordsAfter returns what a relay with this log sends to a replica at position.
func listRecordsAfter(log []change.Record, position change.Position) []change.Record {
	start := slices.IndexFunc(log, func(record change.Record) bool { return record.IsCommit() && record.Position == position }) + 1
	isEnded := map[change.StreamID]bool{0: true}
	for _, record := range log[:start] {
		isEnded[record.Stream] = isEnded[record.Stream] || record.Kind == change.KindStreamCommit || record.Kind == change.KindStreamAbort
	}
	replayed := slices.DeleteFunc(slices.Clone(log[:start]), func(record change.Record) bool { return isEnded[record.Stream] })
	return slices.Concat([]change.Record{{Kind: change.KindReset}}, replayed, log[start:])
}

// pacedLog delivers records in groups of random size, after random delays.
type pacedLog struct {
	random  *rand.Rand
	records []change.Record
}

func (l *pacedLog) Next(ctx context.Context) ([]change.Record, error) {
	if len(l.records) == 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(time.Duration(l.random.Int64N(int64(60*time.Millisecond))) >> l.random.IntN(8))
	if l.random.IntN(1000) == 0 {
		time.Sleep(stream.CandidateTimeout)
	}
	count := min(1+l.random.IntN(6), len(l.records))
	records := l.records[:count]
	l.records = l.records[count:]
	return records, nil
}
