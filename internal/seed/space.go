package seed

import (
	"fmt"
	"syscall"

	"github.com/dustin/go-humanize"
)

// checkFreeSpace fails if the rows that a seed has yet to copy cannot fit, even without their secondary indexes. Its error wraps syscall.ENOSPC.
func (l *loader) checkFreeSpace(loads []*tableLoad) error {
	if l.config.MeasureFreeSpace == nil {
		return nil
	}
	var requiredBytes int64
	for _, load := range loads {
		if statistics := load.Statistics; !load.isCopied() && statistics.TotalBytes > 0 {
			requiredBytes += int64(float64(statistics.LiveBytes) * float64(load.countMissingBytes()) / float64(statistics.TotalBytes))
		}
	}
	if freeBytes := l.config.MeasureFreeSpace(); requiredBytes > freeBytes {
		return fmt.Errorf("the statistics of the %s show that the remaining rows need at least %s without their secondary indexes, but the store's file system has %s free; "+
			"add space, use --exclude-table, or run ANALYZE if the statistics are outdated: %w",
			l.source.name, humanize.IBytes(uint64(requiredBytes)), humanize.IBytes(uint64(freeBytes)), syscall.ENOSPC)
	}
	return nil
}

func (t *tableLoad) countMissingBytes() (byteCount int64) {
	for _, blocks := range t.listMissingRanges() {
		byteCount += blocks.Bytes
	}
	return byteCount
}
