package image

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"slipstream/internal/datadir"
)

// Job is a list of blocks to store. It can be sent to another process as JSON.
type Job struct {
	// Source has the files, and Directory the image.
	Source, Directory string
	WorkerCount       int
	// Run completes Blocks, and sets WrittenBytes to the size of those that Directory did not have yet.
	Blocks       []*block
	WrittenBytes int64
}

// Run stores the blocks durably. It shortens the extents of a file that has shrunk, and omits those of one that is gone.
func (j *Job) Run(ctx context.Context) error {
	source, err := os.OpenRoot(j.Source)
	if err != nil {
		return err
	}
	defer source.Close()
	var startedCount, writtenBytes atomic.Int64
	// writes keeps two blocks with equal content from writing one file at the same time.
	var writes singleflight.Group
	workers, ctx := errgroup.WithContext(ctx)
	for range j.WorkerCount {
		workers.Go(func() error {
			encoder, err := newEncoder()
			buffer := make([]byte, maxBlockBytes)
			for count := startedCount.Add(1); count <= int64(len(j.Blocks)) && err == nil; count, err = startedCount.Add(1), context.Cause(ctx) {
				next := j.Blocks[count-1]
				content, err := next.readContent(source, buffer)
				if err != nil {
					return err
				}
				next.Name = formatBlockName(content)
				storedBytes, err, _ := writes.Do(next.Name, func() (any, error) {
					return storeBlock(filepath.Join(j.Directory, next.Name), content, encoder, &writtenBytes)
				})
				if next.StoredBytes = storedBytes.(int64); err != nil {
					return err
				}
			}
			return err
		})
	}
	err = workers.Wait()
	j.WrittenBytes = writtenBytes.Load()
	return err
}

func (b *block) readContent(source *os.Root, buffer []byte) ([]byte, error) {
	planned, size := b.Extents, 0
	b.Extents = nil
	for _, part := range planned {
		file, err := source.Open(part.Path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		part.Size, err = file.ReadAt(buffer[size:size+part.Size], part.Offset)
		if _ = file.Close(); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		b.Extents, size = append(b.Extents, part), size+part.Size
	}
	return buffer[:size], nil
}

// storeBlock returns the size of the block's file. It keeps an existing one unless that is damaged.
func storeBlock(path string, content []byte, encoder *zstd.Encoder, writtenBytes *atomic.Int64) (int64, error) {
	if stored, err := os.ReadFile(path); err == nil && hasValidChecksum(stored) {
		return int64(len(stored)), nil
	}
	stored := encodeFile(encoder, content)
	writtenBytes.Add(int64(len(stored)))
	return int64(len(stored)), datadir.WriteFile(path, stored)
}
