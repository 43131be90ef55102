package store

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

const (
	addressSlotBits = 20
	addressBits     = 48
	addressSize     = addressBits / 8
)

// addressCache remembers where the newest version of a recently updated row is (its ctid).
//
// While a stream or a long reader is open, the server cannot remove old row versions, and an
// index lookup visits every one of them. The cost of a frequently updated row then grows with the
// square of the time. A lookup by address does not. An entry is only a hint: the statement also
// compares the key, and a row that it misses is looked up through the index.
type addressCache struct {
	// A slot holds 16 bits of the key's hash and the address. Zero is empty, since no address is zero.
	slots [1 << addressSlotBits]atomic.Uint64
}

func (c *addressCache) findSlot(table change.TableID, key change.Tuple) (slot *atomic.Uint64, tag uint64) {
	hash := xxh3.HashSeed(key, uint64(table))
	return &c.slots[hash%uint64(len(c.slots))], hash >> addressBits << addressBits
}

// getAddress returns zero if the cache has no entry.
func (c *addressCache) getAddress(table change.TableID, key change.Tuple) uint64 {
	slot, tag := c.findSlot(table, key)
	if address := slot.Load() ^ tag; address>>addressBits == 0 {
		return address
	}
	return 0
}

// putAddress takes the address in the binary format of the type tid.
func (c *addressCache) putAddress(table change.TableID, key change.Tuple, encoded []byte) {
	slot, tag := c.findSlot(table, key)
	slot.Store(tag | uint64(binary.BigEndian.Uint32(encoded))<<16 | uint64(binary.BigEndian.Uint16(encoded[4:])))
}

func appendAddress(buffer []byte, address uint64) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, addressSize)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(buffer, uint32(address>>16)), uint16(address))
}

// addressedUpdate is an update by address that has been queued.
type addressedUpdate struct {
	operation rowset.Operation
	isUpdated []bool
}

// addRecurringUpdate queues an update of the rows with a known address, and one of the others.
func (s *session) addRecurringUpdate(operation *rowset.Operation) addressedUpdate {
	known, unknown := *operation, *operation
	rows, addresses := make([]rowset.Row, len(operation.Rows)), make([]uint64, 0, len(operation.Rows))
	unknownStart := len(rows)
	for _, row := range operation.Rows {
		if address := s.store.addresses.getAddress(operation.Table.ID, row.Key); address != 0 {
			rows[len(addresses)], addresses = row, append(addresses, address)
		} else {
			unknownStart--
			rows[unknownStart] = row
		}
	}
	known.Rows, unknown.Rows = rows[:unknownStart], rows[unknownStart:]
	update := addressedUpdate{known, make([]bool, len(known.Rows))}
	s.addUpdateReturningAddresses(&known, addresses, update.isUpdated)
	s.addUpdateReturningAddresses(&unknown, nil, nil)
	return update
}

// addUpdateReturningAddresses queues an update that records the rows' new addresses. With
// addresses it may miss rows, and marks the others in isUpdated.
func (s *session) addUpdateReturningAddresses(operation *rowset.Operation, addresses []uint64, isUpdated []bool) {
	rows, table := operation.Rows, operation.Table.ID
	if len(rows) == 0 {
		return
	}
	lookup := byKeyReturningAddress
	if addresses != nil {
		lookup = byAddress
	}
	s.addArrayStatement(operation, lookup, addresses).onRow = func(values [][]byte) {
		index := binary.BigEndian.Uint64(values[0])
		s.store.addresses.putAddress(table, rows[index].Key, values[1])
		if isUpdated != nil {
			isUpdated[index] = true
		}
	}
}

// addMissedRows queues an update through the index for the rows whose address was outdated.
func (s *session) addMissedRows(update addressedUpdate) {
	missed := update.operation
	missed.Rows = nil
	for index, isUpdated := range update.isUpdated {
		if !isUpdated {
			missed.Rows = append(missed.Rows, update.operation.Rows[index])
		}
	}
	s.addUpdateReturningAddresses(&missed, nil, nil)
}
