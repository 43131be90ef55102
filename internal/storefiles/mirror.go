package storefiles

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"slipstream/internal/storefiles/backup"
)

const (
	mirrorChunkBytes = 256 << 10
	// mirrorSyncBytes bounds the unsynced writes to one file, behind which the flushes of other programs would wait.
	mirrorSyncBytes = 16 << 20
)

// mirrorDirectory makes destination equal to source. It writes only what differs, so a call while
// the server runs shortens the one after it has stopped.
func mirrorDirectory(ctx context.Context, source, destination string) error {
	isPresent := map[string]bool{}
	buffer := make([]byte, 2*mirrorChunkBytes)
	if err := backup.VisitFiles(ctx, source, func(path string, file *os.File) error {
		path = filepath.Join(destination, path)
		if isPresent[path] = true; file == nil {
			return os.MkdirAll(path, 0o700)
		}
		copied, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		return errors.Join(mirrorFile(ctx, file, copied, buffer), copied.Close())
	}); err != nil {
		return err
	}
	return filepath.WalkDir(destination, func(path string, _ fs.DirEntry, err error) error {
		if !isPresent[path] {
			return os.RemoveAll(path)
		}
		return err
	})
}

func mirrorFile(ctx context.Context, source, destination *os.File, buffer []byte) error {
	expected, actual := buffer[:mirrorChunkBytes], buffer[mirrorChunkBytes:]
	for offset, unsyncedBytes := int64(0), 0; ctx.Err() == nil; {
		count, err := source.ReadAt(expected, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		// A chunk that cannot be read is written.
		if actualCount, _ := destination.ReadAt(actual[:count], offset); !bytes.Equal(actual[:actualCount], expected[:count]) {
			if _, err := destination.WriteAt(expected[:count], offset); err != nil {
				return err
			}
			unsyncedBytes += count
		}
		if offset += int64(count); count < mirrorChunkBytes {
			return destination.Truncate(offset)
		}
		if unsyncedBytes >= mirrorSyncBytes {
			if unsyncedBytes, err = 0, destination.Sync(); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

// syncFileSystem makes the files under directory durable, in one call however many they are.
func syncFileSystem(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd()))), file.Close())
}
