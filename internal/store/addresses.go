package store

import (
	"encoding/binary"
	"sync"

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
	mutex sync.Mutex
	// A slot holds 16 bits of the key's hash and the address. Zero is empty, since no address is zero.
	// Nearly every access misses the processor's cache, so the methods take many keys, whose misses overlap.
	slots [1 << addressSlotBits]uint64
}

func hashKeys(table change.TableID, rows []rowset.Row) []uint64 {
	hashes := make([]uint64, len(rows))
	for index := range rows {
		hashes[index] = xxh3.HashSeed(rows[index].Key, uint64(table))
	}
	return hashes
}

// getAddresses returns the address of each row, or zero where the cache has no entry.
func (c *addressCache) getAddresses(table change.TableID, rows []rowset.Row) []uint64 {
	addresses := hashKeys(table, rows)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, hash := range addresses {
		addresses[index] = c.slots[hash%uint64(len(c.slots))] ^ hash>>addressBits<<addressBits
	}
	for index, address := range addresses {
		if address>>addressBits != 0 {
			addresses[index] = 0
		}
	}
	return addresses
}

// putAddresses records the address of each row. Zero removes the entry.
func (c *addressCache) putAddresses(table change.TableID, rows []rowset.Row, addresses []uint64) {
	hashes := hashKeys(table, rows)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, hash := range hashes {
		c.slots[hash%uint64(len(c.slots))] = hash>>addressBits<<addressBits | addresses[index]
	}
}

// decodeAddress takes the binary format of the type tid.
func decodeAddress(encoded []byte) uint64 {
	return uint64(binary.BigEndian.Uint32(encoded))<<16 | uint64(binary.BigEndian.Uint16(encoded[4:]))
}

func appendAddress(buffer []byte, address uint64) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, addressSize)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(buffer, uint32(address>>16)), uint16(address))
}

// addressedUpdate is a queued update that returns its rows' new addresses.
type addressedUpdate struct {
	operation rowset.Operation
	// newAddresses stays zero for a row that the update misses.
	newAddresses []uint64
}

// addRecurringUpdate queues an update of the rows with a known address, and one of the others.
func (s *session) addRecurringUpdate(operation *rowset.Operation) []addressedUpdate {
	known, unknown := *operation, *operation
	rows, addresses := make([]rowset.Row, len(operation.Rows)), s.store.addresses.getAddresses(operation.Table.ID, operation.Rows)
	knownCount, unknownStart := 0, len(rows)
	for index, address := range addresses {
		if address != 0 {
			rows[knownCount], addresses[knownCount] = operation.Rows[index], address
			knownCount++
		} else {
			unknownStart--
			rows[unknownStart] = operation.Rows[index]
		}
	}
	known.Rows, unknown.Rows = rows[:knownCount], rows[knownCount:]
	return []addressedUpdate{s.addAddressedUpdate(known, byAddress, addresses), s.addAddressedUpdate(unknown, byKeyReturningAddress, nil)}
}

// addAddressedUpdate queues an update, unless it has no rows. With byAddress it may miss rows.
func (s *session) addAddressedUpdate(operation rowset.Operation, lookup lookupMethod, addresses []uint64) addressedUpdate {
	update := addressedUpdate{operation, make([]uint64, len(operation.Rows))}
	if len(operation.Rows) > 0 {
		s.addArrayStatement(&operation, lookup, addresses).onRow = func(values [][]byte) {
			update.newAddresses[binary.BigEndian.Uint64(values[0])] = decodeAddress(values[1])
		}
	}
	return update
}

// finishAddressedUpdates records the addresses of updates that have run, and queues an update
// through the index for the rows whose address was outdated.
func (s *session) finishAddressedUpdates(updates []addressedUpdate) (queued []addressedUpdate) {
	for _, update := range updates {
		missed := update.operation
		s.store.addresses.putAddresses(missed.Table.ID, missed.Rows, update.newAddresses)
		missed.Rows = nil
		for index, address := range update.newAddresses {
			if address == 0 {
				missed.Rows = append(missed.Rows, update.operation.Rows[index])
			}
		}
		if len(missed.Rows) > 0 {
			queued = append(queued, s.addAddressedUpdate(missed, byKeyReturningAddress, nil))
		}
	}
	return queued
}
