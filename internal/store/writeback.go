package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback lets the kernel write the last segments of a file that has grown, without waiting for it.
//
// The server extends a file with empty pages in the page cache, and no setting flushes those. They would
// pile up until a checkpoint's fsync, which then stalls every other writer on the disk
// (journal/store-checkpoints.md). It is only a hint, so errors are ignored: that fsync reports them.
func startWriteback(path string, previousPageCount, pageCount int64) {
	for segment := previousPageCount / segmentPages; segment <= (pageCount-1)/segmentPages; segment++ {
		if file, err := os.Open(getSegmentPath(path, segment)); err == nil {
			_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
			_ = file.Close()
		}
	}
}
