package storefiles

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/scheduling"
	"slipstream/internal/store"
)

// A store in memory logs no page images. But the kernel copies a page of 8 KiB in two steps, and SIGKILL can end a process
// between them. Recovery can neither repair such a page nor be relied on to read it, so all pages are verified before it.

const (
	pageBytes    = 8 << 10
	segmentPages = 1 << 30 / pageBytes
	// A goroutine verifies verifiedPartBytes of a file, and reads pageBufferBytes at a time.
	verifiedPartBytes = 64 << 20
	pageBufferBytes   = 256 << 10

	// These are the offsets of pd_checksum and pd_upper. A page that was never initialized has no checksum, and zero in both.
	checksumOffset, upperOffset = 8, 14
)

var (
	relationFilePattern = regexp.MustCompile(`^(?:global|base/\d+)/\d+(?:_fsm|_vm)?(?:\.(\d+))?$`)
	pageBufferPool      = sync.Pool{New: func() any { return new([pageBufferBytes]byte) }}
)

// verifyPages returns an error that wraps store.ErrDamaged if a page of the stopped store in directory fails its checksum.
func verifyPages(ctx context.Context, directory string) error {
	var group errgroup.Group
	group.SetLimit(scheduling.GetCount())
	err := visitFiles(ctx, directory, func(path string, file *os.File) error {
		match := relationFilePattern.FindStringSubmatch(path)
		if match == nil || file == nil {
			return nil
		}
		segmentIndex, _ := strconv.ParseInt(match[1], 10, 64) // The first segment has no suffix.
		info, err := file.Stat()
		for offset := int64(0); err == nil && offset < info.Size(); offset += verifiedPartBytes {
			group.Go(func() error { return verifyPart(filepath.Join(directory, path), segmentIndex, offset) })
		}
		return err
	})
	return errors.Join(err, group.Wait())
}

func verifyPart(path string, segmentIndex, offset int64) error {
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
		for pages := buffer[:count]; len(pages) >= pageBytes; pages, offset = pages[pageBytes:], offset+pageBytes {
			if !isPageValid((*[pageBytes]byte)(pages), uint32(segmentIndex*segmentPages+offset/pageBytes)) {
				return fmt.Errorf("%w: the page at offset %d of %s fails its checksum", store.ErrDamaged, offset, path)
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// checksumSeeds are the initial values of the 32 interleaved hashes that PostgreSQL's page format defines.
var checksumSeeds = [32]uint32{
	0x5b1f36e9, 0xb8525960, 0x02ab50aa, 0x1de66d2a, 0x79ff467a, 0x9bb9f8a3, 0x217e7cd2, 0x83e13d2c,
	0xf8d4474f, 0xe39eb970, 0x42c6ae16, 0x993216fa, 0x7b093b5d, 0x98daff3c, 0xf718902a, 0x0b1c9cdb,
	0xe58f764b, 0x187636bc, 0x5d7b3bb1, 0xe73de7de, 0x92bec979, 0xcca6c0b2, 0x304a0979, 0x85aa43d4,
	0x783125bb, 0x6ca8eaa2, 0xe407eac6, 0x4b5cfc3e, 0x9fbf8c76, 0x15ca20be, 0xf2ca9fd3, 0x959bd756,
}

func mixChecksum(hash, word uint32) uint32 { return (hash^word)*16777619 ^ (hash^word)>>17 }

// isPageValid overwrites the page's checksum.
func isPageValid(page *[pageBytes]byte, blockNumber uint32) bool {
	if binary.NativeEndian.Uint16(page[upperOffset:]) == 0 {
		return true
	}
	expected := binary.NativeEndian.Uint16(page[checksumOffset:])
	binary.NativeEndian.PutUint16(page[checksumOffset:], 0)
	hashes := checksumSeeds
	for offset := 0; offset < pageBytes; offset += 4 * len(hashes) {
		words := (*[4 * len(hashes)]byte)(page[offset:])
		for index := range hashes {
			hashes[index] = mixChecksum(hashes[index], binary.NativeEndian.Uint32(words[4*index:]))
		}
	}
	combined := blockNumber
	for _, hash := range hashes {
		combined ^= mixChecksum(mixChecksum(hash, 0), 0)
	}
	return uint16(combined%65535+1) == expected
}
