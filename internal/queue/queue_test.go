package queue

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"weak"

	"pgregory.net/rapid"
)

// waitUntilSpilled also drops the cached copies, so that reads use the files.
func waitUntilSpilled(pool *Pool, queues ...*Queue) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for pool.isSpilling {
		pool.spillEnded.Wait()
	}
	for _, queue := range queues {
		for _, spilled := range queue.chunks {
			spilled.cached = weak.Pointer[byte]{}
		}
	}
}

func TestLargeChunkIsSpilledAndReadOnce(t *testing.T) {
	pool := NewPool(t.TempDir(), 1000, new(atomic.Uint64))
	queue := pool.NewQueue()
	defer queue.Close()
	expected := bytes.Repeat([]byte("value"), maxCompressedBytes)
	if _, err := queue.Append(expected); err != nil {
		t.Fatal(err)
	}
	waitUntilSpilled(pool, queue)
	first, firstErr := queue.Read(0)
	second, secondErr := queue.Read(0)
	if err := errors.Join(firstErr, secondErr); err != nil || pool.memoryBytes != 0 || !bytes.Equal(first, expected) || &first[0] != &second[0] {
		t.Errorf("error = %v with %d bytes in memory; expected none, and one shared copy of the chunk", err, pool.memoryBytes)
	}
}

func TestFailedSpillIsReportedAndLosesNothing(t *testing.T) {
	queue := NewPool(t.TempDir()+"/missing", 0, new(atomic.Uint64)).NewQueue()
	defer queue.Close()
	if _, err := queue.Append([]byte("chunk")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("error = %v; expected %v", err, os.ErrNotExist)
	}
	if data, err := queue.Read(0); string(data) != "chunk" {
		t.Errorf("chunk = %q, %v", data, err)
	}
}

func TestChunksSurviveSpillWithinMemoryLimit(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		var spilledBytes atomic.Uint64
		pool := NewPool(directory, rapid.Int64Range(0, 500).Draw(t, "memoryLimit"), &spilledBytes)
		queues, expected := []*Queue{pool.NewQueue(), pool.NewQueue()}, make([][][]byte, 2)
		var totalBytes int64
		for _, data := range rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 0, 200)).Draw(t, "chunks") {
			index := rapid.IntRange(0, 1).Draw(t, "queue")
			if _, err := queues[index].Append(data); err != nil {
				t.Fatal(err)
			}
			expected[index], totalBytes = append(expected[index], data), totalBytes+int64(len(data))
			if waitUntilSpilled(pool); pool.memoryBytes > pool.memoryLimit || pool.memoryBytes+int64(spilledBytes.Load()) != totalBytes {
				t.Fatalf("%d bytes in memory and %d spilled, of %d", pool.memoryBytes, spilledBytes.Load(), totalBytes)
			}
		}
		waitUntilSpilled(pool, queues...)
		for index, queue := range queues {
			for sequence, data := range expected[index] {
				if actual, err := queue.Read(sequence); err != nil || !bytes.Equal(actual, data) {
					t.Fatalf("chunk %d = %x, %v; expected %x", sequence, actual, err, data)
				}
			}
			queue.Close()
		}
		if entries, _ := os.ReadDir(directory); pool.memoryBytes != 0 || len(entries) != 0 {
			t.Fatalf("%d bytes and %d files remain", pool.memoryBytes, len(entries))
		}
	})
}

func TestReadDetectsDamageAndWrongSequence(t *testing.T) {
	queue := NewPool(t.TempDir(), 0, new(atomic.Uint64)).NewQueue()
	defer queue.Close()
	_, firstErr := queue.Append([]byte("first"))
	_, otherErr := queue.Append([]byte("other"))
	if err := errors.Join(firstErr, otherErr); err != nil {
		t.Fatal(err)
	}
	waitUntilSpilled(queue.pool, queue)
	queue.chunks[1].offset = 0
	if _, err := queue.Read(1); !errors.Is(err, ErrDamaged) {
		t.Errorf("wrong sequence number: error = %v", err)
	}
	if _, err := queue.file.WriteAt([]byte("X"), entryHeaderSize+3); err != nil {
		t.Fatal(err)
	}
	if _, err := queue.Read(0); !errors.Is(err, ErrDamaged) {
		t.Errorf("changed byte: error = %v", err)
	}
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(slices.Concat(encodeEntry(nil, 3, []byte("chunk"))))
	f.Fuzz(func(t *testing.T, entry []byte) {
		if data, err := decodeEntry(entry, 3, 5); err == nil && len(data) != 5 {
			t.Fatalf("decoded %d bytes; expected 5", len(data))
		}
		if data, err := decodeEntry(slices.Concat(encodeEntry(nil, 1, entry)), 1, len(entry)); err != nil || !bytes.Equal(data, entry) {
			t.Fatalf("round trip = %x, %v", data, err)
		}
	})
}
