package image

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/datadir"
)

// minSeparateBytes is the size from which a file shares no block with others, so that their changes do not rewrite it.
const minSeparateBytes = 1 << 20

var bufferPool = sync.Pool{New: func() any { return new([maxBlockBytes]byte) }}

// Writer writes one image. It is not safe for concurrent use, and a directory has one Writer at a time.
type Writer struct {
	directory string
	encoder   *zstd.Encoder
	workers   *errgroup.Group
	ctx       context.Context
	// writes keeps two blocks with equal content from writing one file at the same time.
	writes       singleflight.Group
	writtenBytes atomic.Int64

	manifest Manifest
	// open is the block that is being filled, or nil. Its content is the first openSize bytes of buffer.
	open     *block
	openSize int
	buffer   *[maxBlockBytes]byte
}

// NewWriter starts an image that replaces the one in directory at Commit. The caller must call Close.
func NewWriter(ctx context.Context, directory string, workerCount int) (*Writer, error) {
	if err := errors.Join(os.MkdirAll(directory, 0o700), datadir.SyncDirectory(filepath.Dir(directory))); err != nil {
		return nil, err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true),
		zstd.WithWindowSize(256<<10), zstd.WithEncoderConcurrency(workerCount))
	if err != nil {
		return nil, err
	}
	w := &Writer{directory: directory, encoder: encoder, manifest: Manifest{Version: formatVersion}}
	w.workers, w.ctx = errgroup.WithContext(ctx)
	w.workers.SetLimit(workerCount)
	return w, nil
}

// AddDirectory adds a directory by its relative path.
func (w *Writer) AddDirectory(path string) {
	w.manifest.Directories = append(w.manifest.Directories, path)
}

// AddFile adds a file with the first size bytes of content, or with fewer if content ends earlier.
func (w *Writer) AddFile(path string, content io.Reader, size int64) error {
	isSeparate := size >= minSeparateBytes
	if isSeparate || int64(w.openSize)+size > maxBlockBytes {
		w.sealBlock()
	}
	for offset := int64(0); w.ctx.Err() == nil; {
		if w.open == nil {
			w.open, w.buffer = &block{}, bufferPool.Get().(*[maxBlockBytes]byte)
		}
		count, err := io.ReadFull(content, w.buffer[w.openSize:][:min(size-offset, maxBlockBytes)])
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		w.open.Extents, w.openSize = append(w.open.Extents, extent{path, offset, count}), w.openSize+count
		if isSeparate {
			w.sealBlock()
		}
		if offset += int64(count); offset == size || err != nil {
			return nil
		}
	}
	return context.Cause(w.ctx)
}

func (w *Writer) sealBlock() {
	if w.open == nil {
		return
	}
	sealed, buffer, content := w.open, w.buffer, w.buffer[:w.openSize]
	w.manifest.Blocks, w.open, w.buffer, w.openSize = append(w.manifest.Blocks, sealed), nil, nil, 0
	w.workers.Go(func() error {
		defer bufferPool.Put(buffer)
		sealed.Name = formatBlockName(content)
		storedBytes, err, _ := w.writes.Do(sealed.Name, func() (any, error) { return w.storeBlock(sealed.Name, content) })
		sealed.StoredBytes = int64(storedBytes.(int))
		return err
	})
}

// storeBlock returns the size of the block's file. It keeps an existing one unless that is damaged.
func (w *Writer) storeBlock(name string, content []byte) (int, error) {
	path := filepath.Join(w.directory, name)
	if stored, err := os.ReadFile(path); err == nil && hasValidChecksum(stored) {
		return len(stored), nil
	}
	buffer := bufferPool.Get().(*[maxBlockBytes]byte)
	defer bufferPool.Put(buffer)
	stored := encodeFile(w.encoder, buffer[:0], content)
	w.writtenBytes.Add(int64(len(stored)))
	defer crashpoint.Pass(crashpoint.MidImage)
	return len(stored), datadir.WriteFile(path, stored)
}

// Commit makes the image durable, with the given fields of its manifest.
func (w *Writer) Commit(position change.Position, logName string) (*Manifest, error) {
	w.sealBlock()
	// A killed process can have left a block whose name is not synced.
	if err := errors.Join(w.workers.Wait(), datadir.SyncDirectory(w.directory)); err != nil {
		return nil, err
	}
	manifest := w.manifest
	manifest.Position, manifest.LogName = position, logName
	content, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	crashpoint.Pass(crashpoint.BeforeImageCommit)
	defer crashpoint.Pass(crashpoint.AfterImageCommit)
	return &manifest, datadir.WriteFile(filepath.Join(w.directory, manifestName), encodeFile(w.encoder, nil, content))
}

// GetWrittenBytes returns the size of the blocks that the directory did not have yet.
func (w *Writer) GetWrittenBytes() int64 { return w.writtenBytes.Load() }

// Close deletes the blocks that the directory's manifest does not list: the replaced ones after Commit, and otherwise the new ones.
func (w *Writer) Close() error {
	_ = w.workers.Wait() // AddFile or Commit has returned the error.
	isListed := map[string]bool{manifestName: true}
	if manifest, err := ReadManifest(w.directory); err == nil {
		for _, listed := range manifest.Blocks {
			isListed[listed.Name] = true
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// After a failed Commit, a power loss could otherwise bring back the previous manifest.
	if err := datadir.SyncDirectory(w.directory); err != nil {
		return err
	}
	return datadir.RemoveEntries(w.directory, func(name string) bool { return !isListed[name] })
}
