package image

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/datadir"
)

// minSeparateBytes is the size from which a file shares no block with others, so that their changes do not rewrite it.
const minSeparateBytes = 1 << 20

// Writer writes one image. It is not safe for concurrent use, and a directory has one Writer at a time.
type Writer struct {
	// job has the blocks that are not stored yet. The last one has room for spareBytes more.
	job          Job
	spareBytes   int64
	manifest     Manifest
	writtenBytes int64
}

// NewWriter starts an image of files in source, which replaces the one in directory at Commit. The caller must call Close.
func NewWriter(source, directory string, workerCount int) (*Writer, error) {
	w := &Writer{job: Job{Source: source, Directory: directory, WorkerCount: workerCount}, manifest: Manifest{Version: formatVersion, Contents: map[string][]byte{}}}
	return w, errors.Join(os.MkdirAll(directory, 0o700), datadir.SyncDirectory(filepath.Dir(directory)))
}

// AddDirectory adds a directory by its relative path.
func (w *Writer) AddDirectory(path string) {
	w.manifest.Directories = append(w.manifest.Directories, path)
}

// AddContent adds a small file that need not be in the source.
func (w *Writer) AddContent(path string, content []byte) { w.manifest.Contents[path] = content }

// AddFile adds the first size bytes of a file in the source. The next StoreFiles reads them.
func (w *Writer) AddFile(path string, size int64) {
	for offset := int64(0); offset == 0 || offset < size; offset += maxBlockBytes {
		if size >= minSeparateBytes || size >= w.spareBytes {
			w.job.Blocks, w.spareBytes = append(w.job.Blocks, &block{}), maxBlockBytes
		}
		last := w.job.Blocks[len(w.job.Blocks)-1]
		last.Extents, w.spareBytes = append(last.Extents, extent{path, offset, int(min(size-offset, maxBlockBytes))}), w.spareBytes-size
	}
	if size >= minSeparateBytes {
		w.spareBytes = 0
	}
}

// StoreFiles stores the added files with runJob, which has the effect of Job.Run.
func (w *Writer) StoreFiles(runJob func(*Job) error) error {
	if err := runJob(&w.job); err != nil {
		return err
	}
	w.manifest.Blocks, w.writtenBytes = append(w.manifest.Blocks, w.job.Blocks...), w.writtenBytes+w.job.WrittenBytes
	w.job.Blocks, w.spareBytes = nil, 0
	crashpoint.Pass(crashpoint.MidImage)
	return nil
}

// Commit makes the stored files the directory's image, with the given fields of its manifest.
func (w *Writer) Commit(position change.Position, logName string) (*Manifest, error) {
	w.manifest.Position, w.manifest.LogName = position, logName
	content, marshalErr := json.Marshal(w.manifest)
	encoder, encoderErr := newEncoder()
	// A killed process can have left a block whose name is not synced.
	if err := errors.Join(marshalErr, encoderErr, datadir.SyncDirectory(w.job.Directory)); err != nil {
		return nil, err
	}
	crashpoint.Pass(crashpoint.BeforeImageCommit)
	defer crashpoint.Pass(crashpoint.AfterImageCommit)
	return &w.manifest, datadir.WriteFile(filepath.Join(w.job.Directory, manifestName), encodeFile(encoder, content))
}

// GetWrittenBytes returns the size of the blocks that the directory did not have yet.
func (w *Writer) GetWrittenBytes() int64 { return w.writtenBytes }

// Close deletes the blocks that the directory's manifest does not list: the replaced ones after Commit, and otherwise the new ones.
func (w *Writer) Close() error {
	isListed := map[string]bool{manifestName: true}
	if manifest, err := ReadManifest(w.job.Directory); err == nil {
		for _, listed := range manifest.Blocks {
			isListed[listed.Name] = true
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// After a failed Commit, a power loss could otherwise bring back the previous manifest.
	if err := datadir.SyncDirectory(w.job.Directory); err != nil {
		return err
	}
	return datadir.RemoveEntries(w.job.Directory, func(name string) bool { return !isListed[name] })
}
