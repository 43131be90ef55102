// Package queue retains the chunks of open streamed transactions, in bounded memory.
//
// Each worker of a transaction reads its Queue in order through its own sequence
// number, and reads it again after a rollback. All queues of a Pool share one memory limit;
// above it the oldest chunks move to their transaction's chunk file, so Append never waits for
// a reader. The package has no waits: package apply decides when a chunk is due.
//
// A chunk file is a sequence of entries:
//
//	CRC-32C of the rest (4) | format version (1) | sequence number (8) | S2-compressed chunk
//
// Integers are big-endian. The files are unlinked at creation, so they never outlive the
// process; after a restart the relay sends open transactions again.
package queue

import (
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"slipstream/internal/crashpoint"
)

const (
	formatVersion   = 1
	entryHeaderSize = 13
	// reserveDivisor gives the part of the memory limit that SpillToLowWatermark frees.
	reserveDivisor = 16
)

// ErrDamaged means that a chunk file does not hold what was written to it.
var ErrDamaged = errors.New("damaged chunk file")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Pool is a memory limit shared by queues. All methods are safe for concurrent use.
type Pool struct {
	directory    string
	memoryLimit  int64
	spilledBytes *atomic.Uint64

	// writeMutex serializes all changes. It is held during a spill, which mutex is not.
	writeMutex  sync.Mutex
	entryBuffer []byte

	mutex       sync.Mutex
	memoryBytes int64
	resident    list.List // of *chunk, oldest first
}

// NewPool returns a pool that spills to files in directory and adds to spilledBytes as it does.
func NewPool(directory string, memoryLimit int64, spilledBytes *atomic.Uint64) *Pool {
	return &Pool{directory: directory, memoryLimit: memoryLimit, spilledBytes: spilledBytes}
}

// Queue is the chunks of one transaction, numbered from zero.
type Queue struct {
	pool     *Pool
	chunks   []*chunk // guarded by pool.mutex
	file     *os.File
	fileSize int64
}

type chunk struct {
	queue    *Queue
	sequence int
	size     int
	// Either data and element are set, or offset and entrySize locate the chunk in the file.
	data      []byte
	element   *list.Element
	offset    int64
	entrySize int
}

// NewQueue returns an empty queue.
func (p *Pool) NewQueue() *Queue { return &Queue{pool: p} }

// Append adds data, which the caller must not modify afterwards, as the next chunk.
// The chunk is added and can be read even if a spill fails.
func (q *Queue) Append(data []byte) (sequence int, _ error) {
	pool := q.pool
	pool.writeMutex.Lock()
	defer pool.writeMutex.Unlock()
	added := &chunk{queue: q, sequence: len(q.chunks), size: len(data), data: data}
	pool.mutex.Lock()
	q.chunks = append(q.chunks, added)
	added.element = pool.resident.PushBack(added)
	pool.memoryBytes += int64(added.size)
	pool.mutex.Unlock()
	return added.sequence, pool.spillDownTo(pool.memoryLimit)
}

// SpillToLowWatermark spills in advance, at a time that the caller chooses, so that the next chunks need not.
func (p *Pool) SpillToLowWatermark() error {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	return p.spillDownTo(p.memoryLimit - p.memoryLimit/reserveDivisor)
}

func (p *Pool) spillDownTo(memoryBytes int64) error {
	for p.memoryBytes > memoryBytes {
		if err := p.spillChunk(p.resident.Front().Value.(*chunk)); err != nil {
			return fmt.Errorf("spill a chunk to %s: %w", p.directory, err)
		}
	}
	return nil
}

// spillChunk writes without the mutex: readers use the memory copy until the entry is complete.
func (p *Pool) spillChunk(spilled *chunk) error {
	queue := spilled.queue
	if queue.file == nil {
		file, err := os.CreateTemp(p.directory, "chunks-")
		if err != nil {
			return err
		}
		queue.file = file
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	p.entryBuffer = encodeEntry(p.entryBuffer, spilled.sequence, spilled.data)
	if _, err := queue.file.WriteAt(p.entryBuffer, queue.fileSize); err != nil {
		return err
	}
	crashpoint.Pass(crashpoint.MidSpill)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	spilled.offset, spilled.entrySize = queue.fileSize, len(p.entryBuffer)
	queue.fileSize += int64(spilled.entrySize)
	p.spilledBytes.Add(uint64(spilled.size))
	p.releaseMemory(spilled)
	return nil
}

func (p *Pool) releaseMemory(released *chunk) {
	if released.element != nil {
		p.resident.Remove(released.element)
		p.memoryBytes -= int64(released.size)
		released.data, released.element = nil, nil
	}
}

// Read returns an appended chunk, which the caller must not modify.
func (q *Queue) Read(sequence int) ([]byte, error) {
	q.pool.mutex.Lock()
	stored := *q.chunks[sequence]
	q.pool.mutex.Unlock()
	if stored.element != nil {
		return stored.data, nil
	}
	entry := make([]byte, stored.entrySize)
	if _, err := q.file.ReadAt(entry, stored.offset); err != nil {
		return nil, fmt.Errorf("read chunk %d at offset %d: %w", sequence, stored.offset, err)
	}
	return decodeEntry(entry, sequence, stored.size)
}

// Close discards the chunks. No Read may be running.
func (q *Queue) Close() {
	q.pool.writeMutex.Lock()
	defer q.pool.writeMutex.Unlock()
	q.pool.mutex.Lock()
	for _, discarded := range q.chunks {
		q.pool.releaseMemory(discarded)
	}
	q.pool.mutex.Unlock()
	if q.file != nil {
		go q.file.Close() // Freeing a large file's blocks takes long enough to show as lag.
	}
}

func encodeEntry(buffer []byte, sequence int, data []byte) []byte {
	if size := entryHeaderSize + s2.MaxEncodedLen(len(data)); cap(buffer) < size {
		buffer = make([]byte, size)
	}
	buffer = buffer[:cap(buffer)]
	entry := buffer[:entryHeaderSize+len(s2.Encode(buffer[entryHeaderSize:], data))]
	entry[4] = formatVersion
	binary.BigEndian.PutUint64(entry[5:], uint64(sequence))
	binary.BigEndian.PutUint32(entry, crc32.Checksum(entry[4:], checksumTable))
	return entry
}

func decodeEntry(entry []byte, expectedSequence, expectedSize int) ([]byte, error) {
	if len(entry) < entryHeaderSize || binary.BigEndian.Uint32(entry) != crc32.Checksum(entry[4:], checksumTable) {
		return nil, fmt.Errorf("%w: wrong checksum in chunk %d", ErrDamaged, expectedSequence)
	}
	sequence := binary.BigEndian.Uint64(entry[5:])
	size, err := s2.DecodedLen(entry[entryHeaderSize:])
	if err != nil || entry[4] != formatVersion || sequence != uint64(expectedSequence) || size != expectedSize {
		return nil, fmt.Errorf("%w: found version %d, chunk %d of %d bytes; expected version %d, chunk %d of %d bytes",
			ErrDamaged, entry[4], sequence, size, formatVersion, expectedSequence, expectedSize)
	}
	return s2.Decode(nil, entry[entryHeaderSize:])
}
