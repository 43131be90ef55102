// Package queue retains the chunks of open streamed transactions, in bounded memory.
//
// Each worker of a transaction reads its Queue in order through its own sequence
// number, and reads it again after a rollback. All queues of a Pool share one memory limit;
// near it a goroutine moves the oldest chunks to their transaction's chunk file, so Append waits
// at most for the disk, and never for a reader. Package apply decides when a chunk is due.
//
// A chunk file is a sequence of entries:
//
//	CRC-32C of the rest (4) | codec (1) | sequence number (8) | chunk, raw or S2-compressed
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
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
	"weak"

	"github.com/klauspost/compress/s2"

	"slipstream/internal/crashpoint"
	"slipstream/internal/scheduling"
)

const (
	codecRaw, codecS2 = 0, 1
	// A chunk of over maxCompressedBytes holds a large value, which is not worth a second copy in memory.
	maxCompressedBytes = 2 << 20
	entryHeaderSize    = 13
	// reserveDivisor gives the part of the memory limit that spilling keeps free.
	reserveDivisor = 4
)

// ErrDamaged means that a chunk file does not hold what was written to it.
var ErrDamaged = errors.New("damaged chunk file")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Pool is a memory limit shared by queues. All methods are safe for concurrent use.
type Pool struct {
	directory    string
	memoryLimit  int64
	spilledBytes *atomic.Uint64

	// entryBuffer belongs to the spilling goroutine.
	entryBuffer []byte

	mutex sync.Mutex
	// spillEnded is broadcast after each attempt to spill a chunk.
	spillEnded sync.Cond
	isSpilling bool
	spillErr   error // for the next Append
	// chargedBytes is memoryBytes, except that it leaves the reserve free beside one oversized chunk.
	memoryBytes, chargedBytes int64
	resident                  list.List // of *chunk, oldest first
}

// NewPool returns a pool that spills to files in directory and adds to spilledBytes as it does.
func NewPool(directory string, memoryLimit int64, spilledBytes *atomic.Uint64) *Pool {
	pool := &Pool{directory: directory, memoryLimit: memoryLimit, spilledBytes: spilledBytes}
	pool.spillEnded.L = &pool.mutex
	return pool
}

func (p *Pool) getLowWatermark() int64 { return p.memoryLimit - p.memoryLimit/reserveDivisor }

// Queue is the chunks of one transaction, numbered from zero. pool.mutex guards its fields.
type Queue struct {
	pool     *Pool
	chunks   []*chunk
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

	// cached is the start of the latest copy in memory of a spilled chunk. Readers share it until the garbage
	// collector frees it. readMutex guards it after the spill.
	cached    weak.Pointer[byte]
	readMutex sync.Mutex
}

// NewQueue returns an empty queue.
func (p *Pool) NewQueue() *Queue { return &Queue{pool: p} }

// Append adds data, which the caller must not modify afterwards, as the next chunk.
// The error is that of a spill, perhaps an earlier one. The chunk is added and can be read nevertheless.
func (q *Queue) Append(data []byte) (sequence int, err error) {
	pool := q.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	added := &chunk{queue: q, sequence: len(q.chunks), size: len(data), data: data}
	q.chunks = append(q.chunks, added)
	added.element = pool.resident.PushBack(added)
	pool.countMemory(added, 1)
	for pool.spillErr == nil && pool.memoryBytes > pool.getLowWatermark() {
		if !pool.isSpilling {
			pool.isSpilling = true
			go pool.spillChunks()
		}
		if pool.chargedBytes < pool.memoryLimit {
			break
		}
		pool.spillEnded.Wait()
	}
	err, pool.spillErr = pool.spillErr, nil
	return added.sequence, err
}

func (p *Pool) countMemory(counted *chunk, sign int64) {
	p.memoryBytes += sign * int64(counted.size)
	p.chargedBytes += sign * min(int64(counted.size), p.getLowWatermark())
}

func (p *Pool) spillChunks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.spillErr == nil && p.memoryBytes > p.getLowWatermark() {
		if err := p.spillChunk(p.resident.Front().Value.(*chunk)); err != nil {
			p.spillErr = fmt.Errorf("spill a chunk to %s: %w", p.directory, err)
		}
		p.spillEnded.Broadcast()
	}
	p.isSpilling = false
	p.spillEnded.Broadcast()
}

// spillChunk releases the mutex while it writes: readers use the memory copy until the entry is complete.
func (p *Pool) spillChunk(spilled *chunk) (err error) {
	queue := spilled.queue
	file, offset, data, entrySize := queue.file, queue.fileSize, spilled.data, 0
	p.mutex.Unlock()
	if file == nil {
		file, err = createUnlinkedFile(p.directory)
	}
	if err == nil {
		entrySize, err = p.writeEntry(file, offset, spilled.sequence, data)
	}
	p.mutex.Lock()
	if isClosed := spilled.element == nil; isClosed {
		closeInBackground(file)
		return nil
	}
	if queue.file = file; err != nil {
		return err
	}
	spilled.offset, spilled.entrySize, spilled.cached = offset, entrySize, weak.Make(unsafe.SliceData(data))
	queue.fileSize += int64(entrySize)
	p.spilledBytes.Add(uint64(spilled.size))
	p.releaseMemory(spilled)
	return nil
}

func createUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "chunks-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// closeInBackground accepts nil and a closed file. Freeing a large file's blocks takes long enough to show as lag.
func closeInBackground(file *os.File) {
	if file != nil {
		go file.Close()
	}
}

func (p *Pool) writeEntry(file *os.File, offset int64, sequence int, data []byte) (entrySize int, _ error) {
	p.entryBuffer, data = encodeEntry(p.entryBuffer, sequence, data)
	for _, part := range [][]byte{p.entryBuffer, data} {
		if _, err := file.WriteAt(part, offset+int64(entrySize)); err != nil {
			return 0, err
		}
		entrySize += len(part)
	}
	crashpoint.Pass(crashpoint.MidSpill)
	return entrySize, nil
}

func (p *Pool) releaseMemory(released *chunk) {
	if released.element != nil {
		p.resident.Remove(released.element)
		p.countMemory(released, -1)
		released.data, released.element = nil, nil
	}
}

// Read returns an appended chunk, which the caller must not modify.
func (q *Queue) Read(sequence int) ([]byte, error) {
	q.pool.mutex.Lock()
	stored := q.chunks[sequence]
	data, isResident, file := stored.data, stored.element != nil, q.file
	q.pool.mutex.Unlock()
	if isResident {
		return data, nil
	}
	stored.readMutex.Lock()
	defer stored.readMutex.Unlock()
	if start := stored.cached.Value(); start != nil {
		return unsafe.Slice(start, stored.size), nil
	}
	entry := scheduling.MakeBuffer(stored.entrySize, stored.entrySize)
	if _, err := file.ReadAt(entry, stored.offset); err != nil {
		return nil, fmt.Errorf("read chunk %d at offset %d: %w", sequence, stored.offset, err)
	}
	data, err := decodeEntry(entry, sequence, stored.size)
	if err == nil {
		stored.cached = weak.Make(unsafe.SliceData(data))
	}
	return data, err
}

// Close discards the chunks. No Read may be running.
func (q *Queue) Close() {
	q.pool.mutex.Lock()
	defer q.pool.mutex.Unlock()
	for _, discarded := range q.chunks {
		q.pool.releaseMemory(discarded)
	}
	closeInBackground(q.file)
}

// encodeEntry returns the two parts of an entry. The first reuses buffer, and the second is empty or data.
func encodeEntry(buffer []byte, sequence int, data []byte) (first, second []byte) {
	if len(data) > maxCompressedBytes {
		first, second = slices.Grow(buffer[:0], entryHeaderSize)[:entryHeaderSize], data
		first[4] = codecRaw
	} else {
		buffer = slices.Grow(buffer[:0], entryHeaderSize+s2.MaxEncodedLen(len(data)))
		first = buffer[:entryHeaderSize+len(s2.Encode(buffer[entryHeaderSize:cap(buffer)], data))]
		first[4] = codecS2
	}
	binary.BigEndian.PutUint64(first[5:], uint64(sequence))
	binary.BigEndian.PutUint32(first, crc32.Update(crc32.Checksum(first[4:], checksumTable), checksumTable, second))
	return first, second
}

func decodeEntry(entry []byte, expectedSequence, expectedSize int) (_ []byte, err error) {
	if len(entry) < entryHeaderSize || binary.BigEndian.Uint32(entry) != crc32.Checksum(entry[4:], checksumTable) {
		return nil, fmt.Errorf("%w: wrong checksum in chunk %d", ErrDamaged, expectedSequence)
	}
	codec, sequence, payload := entry[4], binary.BigEndian.Uint64(entry[5:]), entry[entryHeaderSize:]
	size := len(payload)
	if codec == codecS2 {
		size, err = s2.DecodedLen(payload)
	}
	if err != nil || codec > codecS2 || sequence != uint64(expectedSequence) || size != expectedSize {
		return nil, fmt.Errorf("%w: found codec %d, chunk %d of %d bytes; expected chunk %d of %d bytes",
			ErrDamaged, codec, sequence, size, expectedSequence, expectedSize)
	}
	if codec == codecRaw {
		return payload, nil
	}
	return s2.Decode(nil, payload)
}
