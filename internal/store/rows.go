package store

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/store/rawarray"
)

const (
	// minCopyRows is the row count from which COPY is faster than INSERT, whose plan is cached.
	minCopyRows = 24
	// From minCopyBytes on it is also faster for fewer rows, because the server copies their values less often.
	minCopyBytes = 1 << 20
	// COPY allocates a slot for each of its first 1,000 rows, at a cost that grows with the square of
	// their number. So fewer than minWholeCopyRows are divided among statements of at most maxCopyPieceRows.
	maxCopyPieceRows = 250
	minWholeCopyRows = 2000
	// minDocumentBytesPerColumn is the text of jsonb whose parsing takes as long as COPY saves for one column of a row.
	minDocumentBytesPerColumn = 4
	// Raw arrays pay for themselves from minRawRows on, and those of jsonb from minRawDocumentBytes on.
	minRawRows, minRawDocumentBytes = 512, 1024
	// Rows above maxRawBytes in all are not converted to raw arrays, which would copy them twice.
	maxRawBytes, maxRetainedRawBytes = 16 << 20, 2 << 20
)

// valuesPool keeps the memory of hundreds of idle sessions small.
var valuesPool = sync.Pool{New: func() any { return new([]change.Value) }}

func (s *session) addInsert(operation *rowset.Operation) {
	definition, rowCount := operation.Table.Definition.(*tableDefinition), len(operation.Rows)
	if !definition.isShadow {
		s.store.inserts.RecordInsert(definition.storeOID, operation)
	}
	if definition.copyStatement == nil || definition.hasViolatedModifier() ||
		rowCount < minCopyRows && len(definition.columns) > 0 && operation.CountBytes() < minCopyBytes {
		s.addArrayStatement(operation, byKey, nil)
		return
	}
	if definition.estimateDocumentBytes(operation.Rows) > minDocumentBytesPerColumn*len(definition.columns)*rowCount && s.addRawStatement(operation, byKey, nil) != nil {
		return
	}
	pieceCount := 1
	if rowCount < minWholeCopyRows {
		pieceCount += rowCount / maxCopyPieceRows
	}
	for piece := range pieceCount {
		s.pipeline.addCopy(definition.copyStatement, len(definition.columns), operation.Rows[rowCount*piece/pieceCount:rowCount*(piece+1)/pieceCount])
	}
}

// estimateDocumentBytes returns the size of the jsonb values of rows that have all columns.
func (d *tableDefinition) estimateDocumentBytes(rows []rowset.Row) (byteCount int) {
	isDocument := func(candidate column) bool { return candidate.ElementType == pgtype.JSONBOID }
	if !slices.ContainsFunc(d.columns, isDocument) {
		return 0
	}
	sampleCount := min(len(rows), 8)
	values := make([]change.Value, 0, 32)
	for sample := range sampleCount {
		values, _ = rows[sample*len(rows)/sampleCount].Values.Split(values[:0]) // The builder has validated the tuples.
		for index, value := range values {
			if isDocument(d.columns[index]) {
				byteCount += len(value.Data())
			}
		}
	}
	return byteCount * len(rows) / sampleCount
}

// addArrayStatement queues an operation as a statement with one array per column.
func (s *session) addArrayStatement(operation *rowset.Operation, lookup lookupMethod, addresses []uint64) *expectation {
	if added := s.addRawStatement(operation, lookup, addresses); added != nil {
		return added
	}
	rows := operation.Rows
	pooled := valuesPool.Get().(*[]change.Value)
	defer valuesPool.Put(pooled)
	values := (*pooled)[:0]
	for index := range rows {
		values = splitRow(values, operation, index)
	}
	defer clear(values)
	*pooled = values
	prepared := operation.Table.Definition.(*tableDefinition).findStatement(s.newStatementKey(operation, lookup))
	return s.addRowStatement(prepared, countExpectedRows(operation, lookup), func(index int) {
		parameter := prepared.parameters[index]
		buffer := rawarray.AppendProtocolHeader(s.pipeline.buffer, parameter.elementType, len(rows))
		for index, stride := 0, len(values)/len(rows); index < len(rows); index++ {
			if parameter.valueIndex < 0 {
				buffer = parameter.appendRowProperty(buffer, rows, index, addresses)
			} else {
				buffer = s.pipeline.appendValue(buffer, values[index*stride+parameter.valueIndex])
			}
		}
		s.pipeline.buffer = buffer
	})
}

// rawEncoder is the memory of addRawStatement.
type rawEncoder struct {
	arrays   []rawarray.Array
	values   []change.Value
	property []byte
}

var rawEncoderPool = sync.Pool{New: func() any { return new(rawEncoder) }}

// addRawStatement is addArrayStatement with the arrays of package rawarray. It queues nothing and returns nil if they save no time, or cannot hold a value.
func (s *session) addRawStatement(operation *rowset.Operation, lookup lookupMethod, addresses []uint64) *expectation {
	definition, key, byteCount := operation.Table.Definition.(*tableDefinition), s.newStatementKey(operation, lookup), operation.CountBytes()
	switch {
	case operation.Kind == rowset.Delete || !lookup.writesRows() || byteCount > maxRawBytes:
		return nil
	case len(operation.Rows) >= minRawRows:
		key.rawTypes = allRawTypes
	case byteCount >= minRawDocumentBytes && definition.estimateDocumentBytes(operation.Rows) >= minRawDocumentBytes:
		key.rawTypes = rawDocuments
	default:
		return nil
	}
	prepared := definition.findStatement(key)
	encoder := rawEncoderPool.Get().(*rawEncoder)
	defer func() {
		if clear(encoder.values); byteCount <= maxRetainedRawBytes {
			rawEncoderPool.Put(encoder)
		}
	}()
	encoder.arrays = slices.Grow(encoder.arrays[:0], len(prepared.parameters))[:len(prepared.parameters)]
	conn := s.conn.PgConn()
	isUTF8 := conn.ParameterStatus("server_encoding") == "UTF8" && conn.ParameterStatus("client_encoding") == "UTF8"
	for index, parameter := range prepared.parameters {
		encoder.arrays[index].Reset(parameter.elementType, key.rawTypes.hasType(parameter.elementType), isUTF8)
	}
	for rowIndex := range operation.Rows {
		encoder.values = splitRow(encoder.values[:0], operation, rowIndex)
		for index, parameter := range prepared.parameters {
			var value change.Value
			if parameter.valueIndex >= 0 {
				value = encoder.values[parameter.valueIndex]
			} else {
				encoder.property = parameter.appendRowProperty(encoder.property[:0], operation.Rows, rowIndex, addresses)
				value = encoder.property
			}
			if !encoder.arrays[index].Add(value) {
				return nil
			}
		}
	}
	return s.addRowStatement(prepared, countExpectedRows(operation, lookup), func(index int) {
		s.pipeline.buffer = encoder.arrays[index].AppendTo(s.pipeline.buffer)
	})
}

func (s *session) newStatementKey(operation *rowset.Operation, lookup lookupMethod) statementKey {
	return statementKey{
		kind: operation.Kind, unchanged: operation.Unchanged, lookup: lookup,
		allowsLaterArrayKeys: s.store.config.Server.Installation().MajorVersion >= minKeyScanVersion,
		isKeyAmbiguous:       s.store.config.AmbiguousKeys.hasTable(operation.Table.Definition.(*tableDefinition).storeOID),
		keepsCompressedValues: (operation.Kind == rowset.Update || operation.Kind == rowset.Move) && lookup.writesRows() &&
			slices.ContainsFunc(operation.Rows, func(row rowset.Row) bool { return len(row.Values) >= minCompressedRowBytes }),
	}
}

// splitRow appends the values of one row that arrayParameter.valueIndex counts. The builder has validated the tuples.
func splitRow(values []change.Value, operation *rowset.Operation, index int) []change.Value {
	row := &operation.Rows[index]
	if values, _ = row.Key.Split(values); operation.Kind != rowset.Delete || len(operation.Table.Key) == 0 {
		values, _ = row.Values.Split(values)
	}
	return values
}

func countExpectedRows(operation *rowset.Operation, lookup lookupMethod) (rowCount int) {
	if lookup == byAddress || lookup == prefetchByKey || lookup == listDuplicates || lookup == listOtherGenerated || lookup == hashKeptGenerated ||
		lookup == recomputeGenerated {
		return anyRowCount
	}
	for index := range operation.Rows {
		rowCount += max(operation.Rows[index].Count, 1)
	}
	return rowCount
}

// appendRowProperty appends the value of a parameter that carries no column.
func (p arrayParameter) appendRowProperty(buffer []byte, rows []rowset.Row, index int, addresses []uint64) []byte {
	switch p.valueIndex {
	case countValueIndex:
		return appendBigint(buffer, rows[index].Count)
	case rowIndexValueIndex:
		return appendBigint(buffer, index)
	}
	return appendAddress(buffer, addresses[index])
}

func appendBigint(buffer []byte, value int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, 8), uint64(value))
}

// addRowStatement is pipeline.addStatement with the planner settings that added needs. The server may plan it again at any execution.
func (s *session) addRowStatement(added *rowStatement, expectedRowCount int, appendParameter func(index int)) *expectation {
	if !added.needsIndexOrder {
		return s.pipeline.addStatement(&added.statement, expectedRowCount, appendParameter)
	}
	s.pipeline.addStatement(indexOrderPlannerStatement, anyRowCount, nil)
	index := len(s.pipeline.expectations)
	s.pipeline.addStatement(&added.statement, expectedRowCount, appendParameter)
	s.pipeline.addStatement(sortPlannerStatement, anyRowCount, nil)
	return &s.pipeline.expectations[index]
}
