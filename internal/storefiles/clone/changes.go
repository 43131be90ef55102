package clone

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"slipstream/internal/change"
	"slipstream/internal/source/wal/xlog"
	"slipstream/internal/storefiles/backup"
)

const (
	walBufferBytes = 1 << 20
	// maxChangesWALBytes bounds the memory and the time for one result of readChanges.
	maxChangesWALBytes = 64 << 20
	globalTablespace   = 1664
)

// cursor is a position in a store's WAL, with the evidence that another WAL has the same history.
type cursor struct {
	// Start and Checksum are those of the last record before End. At the start of the first round both positions are equal.
	Start, End change.Position
	Checksum   uint32
}

// changes is what a part of the WAL does to the main forks.
type changes struct {
	// Pages has the changed pages by the path of their file, numbered within it.
	Pages map[string][]uint32
	// ResetRelations are the RelationPaths of the relations that were created or truncated.
	ResetRelations []string
	// Cursor follows that part. HasMore is set if it is not the requested end.
	Cursor  cursor
	HasMore bool
}

// errOtherHistory means that the WAL does not continue a cursor.
var errOtherHistory = errors.New("the WAL has another history")

// walDirectory reads the WAL of a running server.
type walDirectory struct {
	path   string
	format xlog.Format
}

// openSegment opens the segment with position. Each crash recovery starts a timeline, whose first segment begins as a copy.
func (d walDirectory) openSegment(position change.Position) (*os.File, error) {
	entries, err := os.ReadDir(d.path)
	suffix := fmt.Sprintf("%08X%08X", uint32(position>>32), uint64(uint32(position))/d.format.SegmentSize)
	for index := len(entries) - 1; index >= 0; index-- {
		if name := entries[index].Name(); len(name) == 24 && strings.HasSuffix(name, suffix) {
			return os.Open(filepath.Join(d.path, name))
		}
	}
	return nil, errors.Join(err, fmt.Errorf("the WAL segment with %s: %w", position, fs.ErrNotExist))
}

// readAt fills a prefix of buffer with the WAL from position on, within one segment.
func (d walDirectory) readAt(buffer []byte, position change.Position) ([]byte, error) {
	file, err := d.openSegment(position)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	offset := uint64(position) % d.format.SegmentSize
	buffer = buffer[:min(uint64(len(buffer)), d.format.SegmentSize-offset)]
	_, err = file.ReadAt(buffer, int64(offset))
	return buffer, err
}

// readChanges returns the changes of the records after start that end by the flushed position end. It always verifies the cursor's record.
func (d walDirectory) readChanges(ctx context.Context, start cursor, end change.Position) (changes, error) {
	type pageID struct {
		xlog.Locator
		pageNumber uint32
	}
	result, isChanged := changes{Pages: map[string][]uint32{}, Cursor: start}, map[pageID]bool{}
	reader, buffer, isVerified := xlog.NewPageReader(d.format, start.Start), make([]byte, walBufferBytes), start.Start == start.End
	var batch xlog.Batch
	for reader.GetPosition() < end && !result.HasMore {
		input, err := d.readAt(buffer[:min(end-reader.GetPosition(), walBufferBytes)], reader.GetPosition())
		if err == nil {
			err = reader.Parse(input, &batch)
		}
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return result, err
		}
		for index := range batch.Records {
			record := &batch.Records[index]
			if result.Cursor = (cursor{record.Start, record.End, record.Checksum}); !isVerified {
				if isVerified = true; result.Cursor != start {
					return result, errOtherHistory
				}
				continue
			}
			if locator, isReset := record.FindResetFile(); isReset {
				result.ResetRelations = append(result.ResetRelations, formatRelationPath(locator))
			}
			for _, block := range record.Blocks {
				if block.Fork == 0 {
					isChanged[pageID{block.Locator, block.PageNumber}] = true
				}
			}
		}
		result.HasMore = result.Cursor.End-start.End >= maxChangesWALBytes && reader.GetPosition() < end
	}
	if !isVerified {
		return result, errOtherHistory
	}
	paths := map[pageID]string{}
	for page := range isChanged {
		first := pageID{page.Locator, page.pageNumber - page.pageNumber%backup.SegmentPages}
		if paths[first] == "" {
			paths[first] = backup.FormatSegmentPath(formatRelationPath(page.Locator), page.pageNumber)
		}
		result.Pages[paths[first]] = append(result.Pages[paths[first]], page.pageNumber-first.pageNumber)
	}
	return result, nil
}

// formatRelationPath relies on a store having no tablespaces of its own.
func formatRelationPath(locator xlog.Locator) string {
	if locator.Tablespace == globalTablespace {
		return fmt.Sprint("global/", locator.Number)
	}
	return fmt.Sprint("base/", locator.Database, "/", locator.Number)
}
