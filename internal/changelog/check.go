package changelog

import (
	"errors"
	"fmt"
)

// CheckFiles ends the log as corrupt if its manifest is lost, or if its segments do not cover the durable offsets. It reads no frame.
func (l *Log) CheckFiles() {
	if err := l.findMissingFile(); errors.Is(err, ErrCorrupt) || errors.Is(err, ErrMissing) {
		l.cancel(err)
	}
}

func (l *Log) findMissingFile() error {
	if _, err := readManifest(l.directory); err != nil {
		return err
	}
	// In this order, the offsets from the start to durableEnd are on disk during the whole listing.
	durableEnd := l.GetStatus().Durable.Offset
	files, err := listSegmentFiles(l.directory)
	if err != nil {
		return err
	}
	coveredEnd := l.GetStatus().Start.Offset
	for _, file := range files {
		if file.base <= coveredEnd {
			coveredEnd = max(coveredEnd, file.end)
		}
	}
	if coveredEnd < durableEnd {
		return fmt.Errorf("%w: %s has no segment for the durable offset %d", ErrCorrupt, l.directory, coveredEnd)
	}
	return nil
}
