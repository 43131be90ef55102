package storefiles

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/scheduling"
	"slipstream/internal/storefiles/backup"
)

// zeroTornMapPages zeroes each page of a free space map or visibility map that fails its checksum, in the stopped store in directory.
// The WAL has no images of these pages, so a power loss can leave them torn. The server would read them as zeros too, but it
// counts a checksum failure, which store.CheckPages takes for damage.
func zeroTornMapPages(ctx context.Context, directory string) error {
	var group errgroup.Group
	group.SetLimit(scheduling.GetCount())
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, _ error) error { // The server reports an unreadable directory.
		if segment, _ := backup.ParseSegmentPath(path); segment.IsMap {
			group.Go(func() error { return zeroInvalidPages(filepath.Join(directory, path), segment.FirstPage) })
		}
		return ctx.Err()
	})
	return errors.Join(err, group.Wait())
}

// zeroInvalidPages does not sync, because it runs again before each start.
func zeroInvalidPages(path string, firstPage int64) error {
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var page [backup.PageBytes]byte
	for index := int64(0); err == nil; index++ {
		if _, err = file.ReadAt(page[:], index*backup.PageBytes); err == nil && !backup.IsPageValid(&page, uint32(firstPage+index)) {
			clear(page[:])
			_, err = file.WriteAt(page[:], index*backup.PageBytes)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
