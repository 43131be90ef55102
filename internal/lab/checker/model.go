package checker

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Table names a workload table. Every table has the columns (id bigint, value bigint, payload text).
type Table string

// The workload's tables. Only Keyless has no primary key; it holds identical rows.
const (
	Account  Table = "account"
	Booking  Table = "booking"
	Claim    Table = "claim"
	Document Table = "document"
	Keyless  Table = "keyless"
	Ledger   Table = "ledger"
	Batch    Table = "batch"
	Scratch  Table = "scratch"
)

// The relations of the bulk jobs.
const (
	Line    Table = "line"
	Staging Table = "staging"
	// Archive is partitioned.
	Archive Table = "archive"
	// Summary is a materialized view of the rows of Archive whose id is a multiple of SummaryStep.
	Summary Table = "summary"
	// ViewConstant and FunctionConstant are views of one row, whose value is part of the view's or of a function's definition.
	ViewConstant     Table = "view_constant"
	FunctionConstant Table = "function_constant"
	// Entry has a composite key, and an index on a part of it.
	Entry Table = "entry"
	// Audit is a view of a keyless table whose rows differ only in a json column.
	Audit Table = "audit"
	// Parcel is a view of a table with extension types. Its payload is NULL unless one of those columns is wrong.
	Parcel Table = "parcel"
	// LabelConstant is a view of one row, whose value is an enum label.
	LabelConstant Table = "label_constant"
	// The samples are the rows whose id is a multiple of SampleStep. They are cheap to read at any size.
	LineSample    = Line + SampleSuffix
	ArchiveSample = Archive + SampleSuffix
	SummarySample = Summary + SampleSuffix

	SampleSuffix = ":sample"
	SampleStep   = 4999
	SummaryStep  = 3
)

var (
	// Tables lists the tables of every run, and JobTables the further relations of a run with jobs.
	Tables    = []Table{Account, Booking, Claim, Document, Keyless, Ledger, Batch, Scratch}
	JobTables = slices.Concat(SmallJobTables, []Table{Line, Archive, Summary, SummarySample}, ShapeTables)
	// ShapeTables are the relations of the jobs whose keys or column types differ from the others'.
	ShapeTables = []Table{Entry, Audit, Parcel, LabelConstant}
	// SmallJobTables covers every relation of the jobs at a low cost, except Summary.
	SmallJobTables = []Table{LineSample, ArchiveSample, Staging, ViewConstant, FunctionConstant}

	allTables = slices.Concat(Tables, JobTables)
)

// OperationKind says what a statement does to the rows with First <= id <= Last.
type OperationKind string

// The kinds of operation. Update is not commutative, so the final value reveals the order of updates.
const (
	Insert       OperationKind = "insert"      // value = Argument
	Update       OperationKind = "update"      // value = (value*UpdateFactor + Argument) % Modulus
	Rewrite      OperationKind = "rewrite"     // Update of the whole table by ALTER COLUMN TYPE, which logs no rows
	SetPayload   OperationKind = "set_payload" // payload = GeneratePayload(Argument)
	Move         OperationKind = "move"        // id = id + Argument
	Delete       OperationKind = "delete"
	Truncate     OperationKind = "truncate"
	Discard      OperationKind = "discard"     // Delete by DDL, which reports no row count
	Refresh      OperationKind = "refresh"     // of Summary
	Define       OperationKind = "define"      // the only row has the id 0 and value = Argument
	Savepoint    OperationKind = "savepoint"   // Argument is the savepoint's number
	RollbackTo   OperationKind = "rollback_to" // Argument is the savepoint's number
	SchemaChange OperationKind = "schema_change"
	TypeChange   OperationKind = "type_change" // a SchemaChange that ends every older reader
)

// Constants of the update function and of the row hash.
const (
	Modulus      = 2147483647
	UpdateFactor = 31
	idFactor     = 1000003
	valueFactor  = 7919
	payloadBytes = 4096
)

// Operation is a statement that succeeded on the primary.
type Operation struct {
	Kind     OperationKind `json:"kind"`
	Table    Table         `json:"table,omitempty"`
	First    int64         `json:"first,omitempty"`
	Last     int64         `json:"last,omitempty"`
	Argument int64         `json:"argument,omitempty"`
	// RowCount is the count in the command tag.
	RowCount int64 `json:"row_count,omitempty"`
}

// Digest summarizes a table: its row count and the sum of its rows' hashes.
type Digest struct {
	RowCount int64 `json:"n"`
	HashSum  int64 `json:"h"`
}

// RowHashSQL is the SQL expression that equals hashRow.
var RowHashSQL = fmt.Sprintf("(%[1]s * %[1]s %% %[2]d)", fmt.Sprintf(
	"((id * %d + value * %d + coalesce(('x' || substr(md5(payload), 1, 7))::bit(28)::bigint, 0)) %% %d)",
	idFactor, valueFactor, Modulus), Modulus)

// GeneratePayload returns a text that is large and random enough to be stored out of line.
func GeneratePayload(seed int64) string {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	content := make([]byte, payloadBytes)
	_, _ = rand.NewChaCha8(key).Read(content) // never fails
	return hex.EncodeToString(content)
}

type row struct{ value, payloadHash, copies int64 }

func hashRow(id int64, r row) int64 {
	linear := (id*idFactor + r.value*valueFactor + r.payloadHash) % Modulus
	return linear * linear % Modulus
}

type modelTable struct {
	rows                 map[int64]row
	digest, sampleDigest Digest
}

func (t *modelTable) addToDigests(id int64, r row, copies int64) {
	hashSum := copies * hashRow(id, r)
	t.digest = Digest{t.digest.RowCount + copies, t.digest.HashSum + hashSum}
	if id%SampleStep == 0 {
		t.sampleDigest = Digest{t.sampleDigest.RowCount + copies, t.sampleDigest.HashSum + hashSum}
	}
}

func (t *modelTable) put(id int64, r row) {
	t.rows[id] = r
	t.addToDigests(id, r, r.copies)
}

func (t *modelTable) remove(id int64) (row, bool) {
	r, exists := t.rows[id]
	if exists {
		delete(t.rows, id)
		t.addToDigests(id, r, -r.copies)
	}
	return r, exists
}

// model is the database state that results from executing transactions serially in commit order.
// The workload locks every row that it changes until commit, so this is the primary's state.
type model map[Table]*modelTable

func newModel() model {
	m := model{}
	for _, table := range allTables {
		m[table] = &modelTable{rows: map[int64]row{}}
	}
	return m
}

func (m model) getDigest(table Table) Digest {
	if name, isSample := strings.CutSuffix(string(table), SampleSuffix); isSample {
		return m[Table(name)].sampleDigest
	}
	return m[table].digest
}

// applyTransaction applies the operations that no savepoint rollback undid.
func (m model) applyTransaction(operations []Operation) error {
	var surviving []Operation
	savepoints := map[int64]int{}
	for _, operation := range operations {
		switch operation.Kind {
		case Savepoint:
			savepoints[operation.Argument] = len(surviving)
		case RollbackTo:
			length, exists := savepoints[operation.Argument]
			if !exists || length > len(surviving) {
				return fmt.Errorf("rollback to undefined savepoint %d", operation.Argument)
			}
			surviving = surviving[:length]
		default:
			surviving = append(surviving, operation)
		}
	}
	for _, operation := range surviving {
		if err := m.applyOperation(operation); err != nil {
			return fmt.Errorf("%+v: %w", operation, err)
		}
	}
	return nil
}

func (m model) applyOperation(operation Operation) error {
	table, hasRowCount := m[operation.Table], operation.Kind != Rewrite && operation.Kind != Discard
	switch {
	case table == nil:
		return fmt.Errorf("unknown table %q", operation.Table)
	case operation.Kind == SchemaChange || operation.Kind == TypeChange:
		return nil
	case operation.Kind == Truncate:
		*table = modelTable{rows: map[int64]row{}}
		return nil
	case operation.Kind == Refresh:
		*table = modelTable{rows: map[int64]row{}}
		for id, r := range m[Archive].rows {
			if id%SummaryStep == 0 {
				table.put(id, r)
			}
		}
		return nil
	case operation.Kind == Define:
		table.remove(0)
		table.put(0, row{value: operation.Argument, copies: 1})
		return nil
	case hasRowCount && operation.RowCount == 0:
		// The statement locked nothing, so a matching row may have appeared before the commit.
		return nil
	}
	var rowCount int64
	for id := operation.First; id <= operation.Last; id++ {
		r, exists := table.remove(id)
		if operation.Kind == Insert {
			if exists && (operation.Table != Keyless || r.value != operation.Argument) {
				return fmt.Errorf("id %d exists already", id)
			}
			table.put(id, row{value: operation.Argument, copies: r.copies + 1})
			rowCount++
			continue
		}
		if !exists {
			continue
		}
		rowCount += r.copies
		switch operation.Kind {
		case Update, Rewrite:
			r.value = (r.value*UpdateFactor + operation.Argument) % Modulus
			table.put(id, r)
		case SetPayload:
			sum := md5.Sum([]byte(GeneratePayload(operation.Argument)))
			r.payloadHash = int64(binary.BigEndian.Uint32(sum[:]) >> 4)
			table.put(id, r)
		case Move:
			if _, occupied := table.rows[id+operation.Argument]; occupied {
				return fmt.Errorf("id %d exists already", id+operation.Argument)
			}
			table.put(id+operation.Argument, r)
		case Delete, Discard:
		default:
			return fmt.Errorf("unknown operation kind %q", operation.Kind)
		}
	}
	if hasRowCount && rowCount != operation.RowCount {
		return fmt.Errorf("the model changed %d rows", rowCount)
	}
	return nil
}
