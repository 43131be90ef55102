package pgoutput

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/schema/description"
	"slipstream/internal/source"
)

// maxScratchBytes is the largest tuple buffer that is kept for the next change.
const maxScratchBytes = 4 << 20

// errEndReached means that the decoder has delivered a commit at or after its endPosition.
var errEndReached = errors.New("the decoder has reached its end position")

// primaryInspector asks the primary what pgoutput omits or reports late.
type primaryInspector interface {
	// findAborted returns those of xids that have aborted.
	findAborted(xids iter.Seq[uint32]) (map[uint32]bool, error)
	// isOrphaned reports whether xid aborted, or ended in a crash, before this connection began.
	isOrphaned(xid uint32) (bool, error)
	// containsRowType reports whether the values of one of the types can contain a composite value.
	containsRowType(typeOIDs []uint32) (bool, error)
	// readStoredRows returns the new heap tuples of the WAL record at lsn, or nil if the primary does not provide it.
	readStoredRows(lsn change.Position) ([]byte, error)
}

type decoderState string

const (
	stateIdle          decoderState = "outside a transaction"
	stateInTransaction decoderState = "between Begin and Commit"
	stateInChunk       decoderState = "between Stream Start and Stream Stop"
)

// stream is an open transaction that pgoutput streams.
type stream struct {
	// relations are private to the stream, which can have altered its tables.
	relations relationMap
	// orphaned is set if the transaction is known to have aborted. Its changes are dropped.
	orphaned bool
	// impacts are those of its schema changes and truncations.
	impacts  []description.Impact
	snapshot snapshotState
}

// decoder is the state machine of one pgoutput connection. It allocates nothing per row.
type decoder struct {
	assembler *source.Assembler
	checker   primaryInspector
	// position is that of the latest commit, or the position after which the connection started.
	position  change.Position
	snapshots snapshotTracker
	// rowLSN and rowXID belong to the latest row or truncation of a chunk.
	rowLSN change.Position
	rowXID uint32
	// pathLSN is that of the latest row with an ambiguous jsonpath.
	pathLSN change.Position
	// storedShapes belong to the record of the latest row with an ambiguous PostGIS value.
	storedShapes storedShapes
	// rollbackLSN is that of the latest abort of a subtransaction.
	rollbackLSN change.Position
	// impacts is stream.impacts for the transaction between Begin and Commit.
	impacts     []description.Impact
	endPosition change.Position

	state decoderState
	// top is the current top-level transaction, unless state is stateIdle.
	top uint32
	// chunkStream is streams[top] in stateInChunk.
	chunkStream *stream
	streams     map[uint32]*stream
	// relations serves transactions that are not streamed.
	relations        relationMap
	relationSequence uint64
	xmlTypes         xmlTypeSet

	// copyRequests has those of requestCopy since the latest commit.
	copyRequests map[copyRequest]bool

	messageLSN change.Position
	row        change.Change
	values     []change.Value
}

func newDecoder(assembler *source.Assembler, checker primaryInspector, after change.Position, history *catalogHistory) *decoder {
	return &decoder{
		assembler: assembler, checker: checker, position: after, snapshots: snapshotTracker{primary: checker, history: history, start: after}, endPosition: math.MaxUint64,
		state: stateIdle, streams: map[uint32]*stream{}, relations: relationMap{}, xmlTypes: xmlTypeSet{pgtype.XMLOID: true, pgtype.XMLArrayOID: true},
		copyRequests: map[copyRequest]bool{},
	}
}

// decode processes one pgoutput message, which stands for the WAL at lsn. It keeps no reference to message.
func (d *decoder) decode(message []byte, lsn change.Position) error {
	input := cursor{rest: message}
	kind := input.readByte()
	d.messageLSN = lsn
	var err error
	switch {
	case d.state == stateIdle:
		err = d.decodeBoundary(kind, &input, lsn)
	case d.state == stateInTransaction && kind == messageCommit:
		d.state = stateIdle
		err = d.decodeCommit(d.top, &input)
	case d.state == stateInChunk && kind == messageStreamStop:
		err = d.decodeStreamStop(&input, lsn)
	case kind == messageOrigin:
	case d.state == stateInTransaction:
		err = d.decodeContent(kind, &input, d.top, d.relations)
	case !d.chunkStream.orphaned:
		sub := input.readUint32()
		if kind != messageRelation && kind != messageType {
			d.rowLSN, d.rowXID = lsn, sub
		}
		err = d.decodeContent(kind, &input, sub, d.chunkStream.relations)
	}
	if err != nil {
		return fmt.Errorf("message %q after position %s: %w", kind, d.position, err)
	}
	if d.position >= d.endPosition {
		return errEndReached
	}
	return nil
}

// decodeBoundary processes the messages that are valid outside a transaction.
func (d *decoder) decodeBoundary(kind byte, input *cursor, lsn change.Position) error {
	switch kind {
	case messageBegin:
		input.readBytes(8 + 8) // commit LSN, commit time
		d.state, d.top, d.impacts = stateInTransaction, input.readUint32(), nil
		return input.checkEnd()
	case messageStreamStart:
		return d.decodeStreamStart(input, lsn)
	case messageStreamCommit:
		return d.decodeCommit(input.readUint32(), input)
	case messageStreamAbort:
		top, sub := input.readUint32(), input.readUint32()
		if err := input.checkEnd(); err != nil {
			return err
		}
		if sub == top {
			delete(d.streams, top)
		} else {
			d.rollbackLSN = lsn
			if open := d.streams[top]; open != nil {
				open.snapshot.observeRollback()
			}
		}
		return d.assembler.AbortSubtransaction(top, sub)
	}
	return fmt.Errorf("%w: unexpected %s", errProtocol, d.state)
}

func (d *decoder) decodeStreamStart(input *cursor, lsn change.Position) error {
	d.top = input.readUint32()
	input.readByte() // first-segment flag
	if err := input.checkEnd(); err != nil {
		return err
	}
	if d.streams[d.top] == nil {
		// A transaction that ended in a crash has no abort record. pgoutput can stream it again,
		// and reports the abort only after later commits to the same rows.
		orphaned, err := d.checker.isOrphaned(d.top)
		if err != nil {
			return err
		}
		d.streams[d.top] = &stream{relations: relationMap{}, orphaned: orphaned, snapshot: snapshotState{xid: d.top}}
	}
	d.state, d.chunkStream = stateInChunk, d.streams[d.top]
	if d.chunkStream.orphaned {
		return nil
	}
	d.snapshots.observeChunkStart(&d.chunkStream.snapshot, lsn)
	return d.chunkStream.snapshot.checkStream()
}

func (d *decoder) decodeStreamStop(input *cursor, lsn change.Position) error {
	d.state = stateIdle
	if err := input.checkEnd(); err != nil {
		return err
	}
	end := chunkEnd{snapshot: &d.chunkStream.snapshot, lsn: lsn}
	if lsn == d.rowLSN {
		end.rowXID = d.rowXID
	}
	d.rowLSN = 0
	return d.snapshots.observeChunkEnd(end)
}

func (d *decoder) decodeCommit(top uint32, input *cursor) error {
	commitLSN, position, commitTime := input.readCommitFields()
	if err := input.checkEnd(); err != nil {
		return err
	}
	return d.commit(top, commitLSN, position, commitTime)
}

func (d *decoder) commit(top uint32, commitLSN, position change.Position, commitTime change.CommitTime) error {
	if position <= d.position {
		return fmt.Errorf("%w: transaction %d commits at the earlier position %s", errProtocol, top, position)
	}
	committed := d.streams[top]
	impacts := d.impacts
	if committed != nil {
		impacts = committed.impacts
	}
	d.impacts = nil
	clear(d.copyRequests)
	if err := d.snapshots.observeCommit(commitLSN, impacts); err != nil {
		return err
	}
	var err error
	if committed == nil {
		err = d.assembler.Commit(top, position, commitTime)
	} else {
		err = d.commitStream(top, committed, position, commitTime)
	}
	if err == nil {
		d.position = position
	}
	return err
}

func (d *decoder) commitStream(top uint32, committed *stream, position change.Position, commitTime change.CommitTime) error {
	if committed.orphaned {
		return fmt.Errorf("%w: transaction %d commits, but pg_xact_status reported it as aborted", errProtocol, top)
	}
	delete(d.streams, top)

	// The server now assumes that the stream's definitions are known globally. One that was sent
	// globally in the meantime is newer: a rollback released the table, and it was altered.
	for id, streamed := range committed.relations {
		if global := d.relations[id]; global == nil || global.sequence < streamed.sequence {
			d.relations[id] = streamed
		}
	}

	// pgoutput omits the Stream Abort of a subtransaction that had spilled to disk.
	aborted, err := d.checker.findAborted(d.assembler.Subtransactions(top))
	if err != nil {
		return err
	}
	if len(aborted) == 0 {
		return d.assembler.Commit(top, position, commitTime)
	}
	return d.assembler.CommitExcept(top, position, commitTime, func(sub uint32) bool { return aborted[sub] })
}

// decodeContent processes the messages that are valid inside a transaction or a chunk.
func (d *decoder) decodeContent(kind byte, input *cursor, sub uint32, relations relationMap) error {
	switch kind {
	case messageInsert, messageUpdate, messageDelete:
		table, err := d.findRelation(relations, input.readUint32())
		if err != nil {
			return err
		}
		if err := d.readRow(change.Op(kind), input, table); err != nil {
			return fmt.Errorf("table with OID %d: %w", table.id, err)
		}
		if table.role != roleUserTable {
			return d.addInternalRow(table, sub)
		}
		return d.addUserRow(table, sub)
	case messageTruncate:
		return d.decodeTruncate(input, sub, relations)
	case messageRelation:
		table, err := input.readRelation(d.xmlTypes)
		if err != nil {
			return err
		}
		d.relationSequence++
		table.sequence, relations[table.id] = d.relationSequence, table
		return d.checkSnapshot(table)
	case messageType:
		return input.readType(d.xmlTypes)
	}
	return fmt.Errorf("%w: unexpected %s", errProtocol, d.state)
}

// checkSnapshot returns an error if the current chunk's catalog snapshot can be outdated for table.
func (d *decoder) checkSnapshot(table *relation) error {
	if d.state != stateInChunk {
		return nil
	}
	return d.snapshots.checkTable(&d.chunkStream.snapshot, table)
}

func (d *decoder) findRelation(relations relationMap, oid uint32) (*relation, error) {
	if table := relations[change.TableID(oid)]; table != nil {
		return table, d.checkSnapshot(table)
	}
	return nil, fmt.Errorf("%w: no Relation message has described the table with OID %d", errProtocol, oid)
}

// readRow reads the tuples of an Insert, Update or Delete into d.row.
func (d *decoder) readRow(op change.Op, input *cursor, table *relation) (err error) {
	row := &d.row
	if cap(row.Old)+cap(row.New) > maxScratchBytes {
		*row, d.values = change.Change{}, nil
	}
	row.Op, row.Table, row.Layout, row.Old, row.New = op, table.id, table.layout, row.Old[:0], row.New[:0]

	tag := input.readByte()
	if op != change.OpInsert && (tag == tupleKey || tag == tupleOld) {
		if row.Old, err = input.readTuple(row.Old, table.columnCount, false); err != nil {
			return err
		}
		if op == change.OpDelete {
			return input.checkEnd()
		}
		tag = input.readByte()
	}
	if op == change.OpDelete || tag != tupleNew {
		return fmt.Errorf("%w: unexpected tuple tag %q", errProtocol, tag)
	}
	if row.New, err = input.readTuple(row.New, table.columnCount, op == change.OpUpdate); err != nil {
		return err
	}
	return input.checkEnd()
}

// addUserRow adds d.row. xml_send replaces a value's declaration, so a row with a new xml value is inexact.
// An old one cannot tell two rows of a keyless table apart, so that table is copied.
func (d *decoder) addUserRow(table *relation, sub uint32) error {
	hasNewXML, newErr := d.hasXMLValue(table, d.row.New)
	hasOldXML, oldErr := d.hasXMLValue(table, d.row.Old)
	switch err := cmp.Or(newErr, oldErr); {
	case err != nil:
		return err
	case hasNewXML:
		d.row.Layout = change.InexactLayout
	case hasOldXML:
		if err := d.requestCopy(table, sub); err != nil {
			return err
		}
	}
	if err := d.checkAmbiguousValues(table, sub); err != nil {
		return err
	}
	return d.assembler.AddChange(d.top, sub, &d.row)
}

// addInternalRow turns d.row, a row of one of Slipstream's tables, into what it stands for.
func (d *decoder) addInternalRow(table *relation, sub uint32) (err error) {
	if d.row.Op == change.OpDelete {
		return nil
	}
	if d.values, err = d.row.New.Split(d.values[:0]); err != nil {
		return err
	}
	value := d.values[table.payloadColumn]
	switch {
	case table.role == roleHeartbeat:
		if len(value.Data()) != len(change.Nonce{}) {
			return fmt.Errorf("%w: the heartbeat's nonce has %d bytes", errProtocol, len(value.Data()))
		}
		d.assembler.SetHeartbeat(d.top, change.Nonce(value.Data()))
	case d.row.Op == change.OpInsert && !value.IsNull():
		return d.addCatalogChange(sub, &change.Change{Op: change.OpSchema, Payload: value.Data()}, description.FindImpact(value.Data()))
	}
	return nil
}

func (d *decoder) addCatalogChange(sub uint32, c *change.Change, impact description.Impact) error {
	switch {
	case !impact.ChangesCatalog:
	case d.state == stateInChunk:
		d.chunkStream.impacts = append(d.chunkStream.impacts, impact)
		if c.Op == change.OpSchema {
			if err := d.chunkStream.snapshot.observeSchemaChange(); err != nil {
				return err
			}
		}
	default:
		d.impacts = append(d.impacts, impact)
	}
	return d.assembler.AddChange(d.top, sub, c)
}

func (d *decoder) decodeTruncate(input *cursor, sub uint32, relations relationMap) error {
	count := int(input.readUint32())
	input.readByte() // CASCADE and RESTART IDENTITY; the list already has the cascaded tables
	oids := input.readBytes(4 * count)
	if err := input.checkEnd(); err != nil {
		return err
	}
	for oid := range slices.Chunk(oids, 4) {
		table, err := d.findRelation(relations, binary.BigEndian.Uint32(oid))
		if err == nil && table.role == roleUserTable {
			err = d.addCatalogChange(sub, &change.Change{Op: change.OpTruncate, Table: table.id},
				description.Impact{ChangesCatalog: true, Tables: []change.TableID{table.id}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
