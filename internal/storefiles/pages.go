package storefiles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/scheduling"
	"slipstream/internal/store"
	"slipstream/internal/storefiles/backup"
)

// A store in memory logs no page images. But the kernel copies a page of 8 KiB in two steps, and SIGKILL can end a process
// between them. Recovery can neither repair such a page nor be relied on to read it, so all pages are verified before it.

const (
	// A goroutine verifies verifiedPartBytes of a file, and reads pageBufferBytes at a time.
	verifiedPartBytes = 64 << 20
	pageBufferBytes   = 256 << 10
)

var pageBufferPool = sync.Pool{New: func() any { return new([pageBufferBytes]byte) }}

// verifyPages returns an error that wraps store.ErrDamaged if a page of the stopped store in directory fails its checksum.
func verifyPages(ctx context.Context, directory string) error {
	var group errgroup.Group
	group.SetLimit(scheduling.GetCount())
	err := backup.VisitFiles(ctx, directory, func(path string, file *os.File) error {
		segment, isRelation := backup.ParseSegmentPath(path)
		if !isRelation || file == nil {
			return nil
		}
		info, err := file.Stat()
		for offset := int64(0); err == nil && offset < info.Size(); offset += verifiedPartBytes {
			group.Go(func() error { return verifyPart(filepath.Join(directory, path), segment.FirstPage, offset) })
		}
		return err
	})
	return errors.Join(err, group.Wait())
}

func verifyPart(path string, firstPage, offset int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := pageBufferPool.Get().(*[pageBufferBytes]byte)
	defer pageBufferPool.Put(buffer)
	for end := offset + verifiedPartBytes; offset < end && err == nil; {
		var count int
		count, err = file.ReadAt(buffer[:], offset)
		// The server ignores a partial page at the end of a file.
		for pages := buffer[:count]; len(pages) >= backup.PageBytes; pages, offset = pages[backup.PageBytes:], offset+backup.PageBytes {
			if !backup.IsPageValid((*[backup.PageBytes]byte)(pages), uint32(firstPage+offset/backup.PageBytes)) {
				return fmt.Errorf("%w: the page at offset %d of %s fails its checksum", store.ErrDamaged, offset, path)
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
