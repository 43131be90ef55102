package xlog

import "slipstream/internal/change"

const (
	transactionOperationMask = 0x70
	transactionHasFlags      = 0x80
	infoCommit               = 0x00
	infoPrepare              = 0x10
	infoAbort                = 0x20
	infoCommitPrepared       = 0x30
	infoAbortPrepared        = 0x40

	hasDatabase        = 1 << 0
	hasSubtransactions = 1 << 1
	hasDroppedFiles    = 1 << 2
	hasInvalidations   = 1 << 3
	hasPreparedXID     = 1 << 4
	hasOrigin          = 1 << 5
	hasDroppedStats    = 1 << 8

	invalidationSize = 16
)

// Precedes reports whether transaction id a is older than b, modulo wraparound.
func Precedes(a, b uint32) bool { return int32(a-b) < 0 }

// Outcome is what a transaction record does.
type Outcome uint8

// The outcomes.
const (
	OutcomeNone Outcome = iota
	OutcomeCommit
	OutcomeAbort
	OutcomePrepare
)

// Transaction is a parsed record of ManagerTransaction.
type Transaction struct {
	Outcome Outcome
	// XID is the transaction that commits or is prepared, or the (sub)transaction that aborts.
	XID             uint32
	subtransactions []byte
	// Time is what logical decoding reports: under a replication origin, the time of the original commit.
	Time change.CommitTime
	// DroppedFiles are deleted by the commit or abort.
	DroppedFiles []Locator
}

// CountSubtransactions returns how many released descendants of XID commit or abort with it.
func (t *Transaction) CountSubtransactions() int { return len(t.subtransactions) / 4 }

// GetSubtransaction returns the id of the released descendant at index.
func (t *Transaction) GetSubtransaction(index int) uint32 {
	return native.Uint32(t.subtransactions[4*index:])
}

// Parse sets t from record, reusing its slices. t is valid for as long as record is.
func (t *Transaction) Parse(record *Record, format Format) error {
	*t = Transaction{XID: record.XID, DroppedFiles: t.DroppedFiles[:0]}
	input := cursor{rest: record.Main}
	switch record.Info & transactionOperationMask {
	case infoCommit, infoCommitPrepared:
		t.Outcome = OutcomeCommit
		t.parseCompletion(&input, record.Info, format)
	case infoAbort, infoAbortPrepared:
		t.Outcome = OutcomeAbort
		t.parseCompletion(&input, record.Info, format)
	case infoPrepare:
		input.readBytes(8) // magic number and length
		t.Outcome, t.XID = OutcomePrepare, input.readUint32()
	}
	if input.isTruncated {
		return record.newError("transaction data")
	}
	return nil
}

func (t *Transaction) parseCompletion(input *cursor, info uint8, format Format) {
	t.setTime(input.readBytes(8))
	if info&transactionHasFlags == 0 {
		return
	}
	flags := input.readUint32()
	if flags&hasDatabase != 0 {
		input.readBytes(8)
	}
	if flags&hasSubtransactions != 0 {
		t.subtransactions = input.readArray(4)
	}
	if flags&hasDroppedFiles != 0 {
		for locators := input.readArray(locatorSize); len(locators) > 0; locators = locators[locatorSize:] {
			t.DroppedFiles = append(t.DroppedFiles, parseLocator(locators))
		}
	}
	if flags&hasDroppedStats != 0 {
		itemSize := 12
		if format.MajorVersion >= 18 {
			itemSize = 16
		}
		input.readArray(itemSize)
	}
	if flags&hasInvalidations != 0 {
		input.readArray(invalidationSize)
	}
	if flags&hasPreparedXID != 0 {
		t.XID = input.readUint32()
	}
	if flags&hasOrigin != 0 {
		t.setTime(input.rest)
	}
}

// setTime reads the timestamp at the end of fields.
func (t *Transaction) setTime(fields []byte) {
	if len(fields) >= 8 {
		t.Time = change.NewCommitTime(int64(native.Uint64(fields[len(fields)-8:])))
	}
}

// cursor reads fields from a byte slice. A read past the end sets isTruncated and returns zero.
type cursor struct {
	rest        []byte
	isTruncated bool
}

func (c *cursor) readBytes(size int) []byte {
	if size > len(c.rest) {
		c.isTruncated = true
		return nil
	}
	field := c.rest[:size]
	c.rest = c.rest[size:]
	return field
}

func (c *cursor) readUint32() uint32 {
	if field := c.readBytes(4); len(field) == 4 {
		return native.Uint32(field)
	}
	return 0
}

// readArray reads a count and returns that many items of itemSize bytes.
func (c *cursor) readArray(itemSize int) []byte { return c.readBytes(itemSize * int(c.readUint32())) }
