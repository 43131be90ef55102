package image

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/datadir"
)

// Writer writes one image. It is not safe for concurrent use, and a directory has one Writer at a time.
type Writer struct {
	source, directory string
	planner           Planner
	manifest          Manifest
	writtenBytes      int64
}

// NewWriter starts an image of files in source, which replaces the one in directory at Commit. The caller must call Close.
func NewWriter(source, directory string) (*Writer, error) {
	w := &Writer{source: source, directory: directory, planner: Planner{BlockBytes: maxBlockBytes},
		manifest: Manifest{Version: formatVersion, Contents: map[string][]byte{}}}
	return w, errors.Join(os.MkdirAll(directory, 0o700), datadir.SyncDirectory(filepath.Dir(directory)))
}

// AddDirectory adds a directory by its relative path.
func (w *Writer) AddDirectory(path string) {
	w.manifest.Directories = append(w.manifest.Directories, path)
}

// AddContent adds a small file that need not be in the source.
func (w *Writer) AddContent(path string, content []byte) { w.manifest.Contents[path] = content }

// AddFile adds the first size bytes of a file in the source. The next StoreFiles reads them.
func (w *Writer) AddFile(path string, size int64) { w.planner.AddRange(path, 0, size) }

// StoreFiles stores the added files in up to jobCount concurrent calls of runJob, which has the effect of Job.Run.
func (w *Writer) StoreFiles(ctx context.Context, jobCount int, runJob func(context.Context, *Job) error) error {
	planned := w.planner.TakeBlocks()
	jobs := slices.Repeat([]Job{{Source: w.source, Directory: w.directory}}, min(jobCount, len(planned)))
	for index, extents := range planned {
		jobs[index%len(jobs)].Blocks = append(jobs[index%len(jobs)].Blocks, &block{Extents: extents})
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range jobs {
		group.Go(func() error { return runJob(ctx, &jobs[index]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, job := range jobs {
		w.manifest.Blocks, w.writtenBytes = append(w.manifest.Blocks, job.Blocks...), w.writtenBytes+job.WrittenBytes
	}
	crashpoint.Pass(crashpoint.MidImage)
	return nil
}

// Commit makes the stored files the directory's image, with the given fields of its manifest.
func (w *Writer) Commit(position change.Position, logName string) (*Manifest, error) {
	w.manifest.Position, w.manifest.LogName = position, logName
	content, marshalErr := json.Marshal(w.manifest)
	encoder, encoderErr := newEncoder()
	// A killed process can have left a block whose name is not synced.
	if err := errors.Join(marshalErr, encoderErr, datadir.SyncDirectory(w.directory)); err != nil {
		return nil, err
	}
	crashpoint.Pass(crashpoint.BeforeImageCommit)
	defer crashpoint.Pass(crashpoint.AfterImageCommit)
	return &w.manifest, datadir.WriteFile(filepath.Join(w.directory, manifestName), encodeFile(encoder, content))
}

// GetWrittenBytes returns the size of the blocks that the directory did not have yet.
func (w *Writer) GetWrittenBytes() int64 { return w.writtenBytes }

// Close deletes the blocks that the directory's manifest does not list: the replaced ones after Commit, and otherwise the new ones.
func (w *Writer) Close() error {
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
