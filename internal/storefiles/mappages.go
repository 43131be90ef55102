package storefiles

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/scheduling"
)

// zeroTornMapPages zeroes each page of a free space map or visibility map that fails its checksum, in the stopped store in directory.
// The WAL has no images of these pages, so a power loss can leave them torn. The server would read them as zeros too, but it
// counts a checksum failure, which store.CheckPages takes for damage.
func zeroTornMapPages(ctx context.Context, directory string) error {
	var group errgroup.Group
	group.SetLimit(scheduling.GetCount())
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, _ error) error { // The server reports an unreadable directory.
		if match := relationFilePattern.FindStringSubmatch(path); match != nil && strings.Contains(path, "_") {
			segmentIndex, _ := strconv.ParseInt(match[1], 10, 64) // The first segment has no suffix.
			group.Go(func() error { return zeroInvalidPages(filepath.Join(directory, path), segmentIndex) })
		}
		return ctx.Err()
	})
	return errors.Join(err, group.Wait())
}

// zeroInvalidPages does not sync, because it runs again before each start.
func zeroInvalidPages(path string, segmentIndex int64) error {
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var page [pageBytes]byte
	for index := int64(0); err == nil; index++ {
		if _, err = file.ReadAt(page[:], index*pageBytes); err == nil && !isPageValid(&page, uint32(segmentIndex*segmentPages+index)) {
			clear(page[:])
			_, err = file.WriteAt(page[:], index*pageBytes)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
