package image

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
)

// Job is a list of blocks to store. It can be sent to another process as JSON.
type Job struct {
	// Source has the files, and Directory the image.
	Source, Directory string
	// Run completes Blocks, and sets WrittenBytes to the size of those that Directory did not have yet.
	Blocks       []*block
	WrittenBytes int64
}

// Run stores the blocks. It shortens the extents of a file that has shrunk, and omits those of one that is gone.
func (j *Job) Run(ctx context.Context) error {
	encoder, err := newEncoder()
	if err != nil {
		return err
	}
	source, err := os.OpenRoot(j.Source)
	if err != nil {
		return err
	}
	defer source.Close()
	buffer := make([]byte, maxBlockBytes)
	for _, next := range j.Blocks {
		next.Extents, err = ReadExtents(source, next.Extents, buffer)
		if err == nil {
			err = j.storeBlock(next, buffer[:SumSizes(next.Extents)], encoder)
		}
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// storeBlock keeps an existing file unless that is damaged. It leaves the sync of the directory to Writer.Commit.
func (j *Job) storeBlock(next *block, content []byte, encoder *zstd.Encoder) error {
	next.Name = formatBlockName(content)
	path := filepath.Join(j.Directory, next.Name)
	if stored, err := os.ReadFile(path); err == nil && hasValidChecksum(stored) {
		next.StoredBytes = int64(len(stored))
		return nil
	}
	// Another job can be writing a block with the same content.
	file, err := os.CreateTemp(j.Directory, "new-")
	if err != nil {
		return err
	}
	count, err := file.Write(encodeFile(encoder, content))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	next.StoredBytes, j.WrittenBytes = int64(count), j.WrittenBytes+int64(count)
	return os.Rename(file.Name(), path)
}
