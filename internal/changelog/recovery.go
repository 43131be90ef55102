package changelog

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
)

// recovery is the result of reading a log's files.
type recovery struct {
	index *index
	// earlierFiles are the segments before the start of the log.
	earlierFiles []segmentFile
}

// recoverLog verifies every frame from the start of the log, except in segments with a summary, and cuts off a torn tail and
// everything after the last frame whose position is at most limit.
//
// Segments are synced in order, so an invalid frame is a torn write only if it is in the last
// segment and not before the checkpoint. Anything else is corruption.
func recoverLog(directory string, limit change.Position) (recovery, error) {
	content, err := readManifest(directory)
	if err != nil {
		return recovery{}, err
	}
	files, err := listSegmentFiles(directory)
	if err != nil {
		return recovery{}, err
	}
	if limit < content.Start.Position {
		return recovery{}, fmt.Errorf("%w: cannot rewind to %s, before the start of the log at %s", change.ErrGap, limit, content.Start.Position)
	}
	earlierCount := 0
	for earlierCount < len(files) && files[earlierCount].base < content.Start.Offset {
		earlierCount++
	}
	result := recovery{index: newIndex(content.Start, content.Streams), earlierFiles: slices.Clone(files[:earlierCount])}
	files = files[earlierCount:]
	for _, stream := range content.Streams {
		for _, offset := range stream.Frames {
			if !slices.ContainsFunc(result.earlierFiles, func(file segmentFile) bool { return file.base <= offset && offset < file.end }) {
				return recovery{}, fmt.Errorf("%w: %s has no segment for offset %d of stream %d", ErrCorrupt, directory, offset, stream.ID)
			}
		}
	}

	isRewound := false
	for fileIndex := 0; fileIndex < len(files) && !isRewound; fileIndex++ {
		file := files[fileIndex]
		if file.base != result.index.end.Offset {
			return recovery{}, fmt.Errorf("%w: %s has no segment for the offsets [%d, %d)", ErrCorrupt, directory, result.index.end.Offset, file.base)
		}
		result.index.startSegment()
		if summary, isUsable := readSummary(directory, file); isUsable && summary.End.Position <= limit && fileIndex < len(files)-1 {
			result.index.addSummary(summary)
			continue
		}
		isRewound, err = indexSegment(directory, file, result.index, limit)
		if err != nil && (!errors.Is(err, ErrCorrupt) || fileIndex < len(files)-1) {
			return recovery{}, err
		}
	}
	end := result.index.end
	if checkpoint, readErr := ReadCheckpoint(directory); readErr == nil && !isRewound && end.Offset < checkpoint.Offset {
		return recovery{}, errors.Join(err, fmt.Errorf("%w: %s is valid through offset %d, but was durable through offset %d",
			ErrCorrupt, directory, end.Offset, checkpoint.Offset))
	}
	if isRewound {
		if err := removeCheckpoint(directory); err != nil {
			return recovery{}, err
		}
	}
	return result, truncateSegments(directory, files, end.Offset)
}

// indexSegment adds the frames of file to x, and reports whether it stopped at a commit after limit.
func indexSegment(directory string, file segmentFile, x *index, limit change.Position) (bool, error) {
	reader := segmentReader{directory: directory}
	defer reader.close()
	var frames []Frame
	for x.end.Offset < file.end {
		var err error
		if frames, err = reader.readFrames(frames[:0], file, x.end.Offset, readBlockBytes); err != nil {
			return false, err
		}
		for _, frame := range frames {
			if frame.Position() > limit {
				return true, nil
			}
			history, _, err := frame.DecodeReset()
			if err != nil {
				return false, err
			}
			x.addFrame(frame, history)
		}
	}
	return false, nil
}

// truncateSegments discards everything from end on, last file first so that a crash leaves no hole.
// It syncs what remains, which the previous process may have written without syncing.
func truncateSegments(directory string, files []segmentFile, end Offset) error {
	for _, file := range slices.Backward(files) {
		path := getSegmentPath(directory, file.base)
		if err := removeSummary(directory, file.base); err != nil {
			return err
		}
		if file.base < end {
			segment, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			return errors.Join(segment.Truncate(int64(end-file.base)), segment.Sync(), segment.Close(), datadir.SyncDirectory(directory))
		}
		if err := errors.Join(os.Remove(path), datadir.SyncDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
}
