package changelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/testsupport"
)

func buildSampleFrames() []Frame {
	generator := logtest.NewGenerator(1)
	var frames []Frame
	var offset Offset
	for record := (change.Record{Kind: change.KindReset, History: logtest.History}); len(frames) < 12; record = generator.NewRecord() {
		frame := encodeFrame(record.Kind, record.Stream, record.AppendTo(nil))
		frame.completeHeader(offset, generator.Position)
		frames, offset = append(frames, frame), frame.End()
	}
	return frames
}

// repairChecksums lets a mutated frame reach the code behind the checksums.
func repairChecksums(data []byte, offset Offset) int {
	if len(data) < frameHeaderSize {
		return len(data)
	}
	size := min(Frame(data).size(), len(data))
	binary.BigEndian.PutUint32(data[28:], uint32(Frame(data).RawSize()%(1<<20)))
	binary.BigEndian.PutUint32(data[32:], computeChecksum(data[frameHeaderSize:size]))
	Frame(data).completeHeader(offset, Frame(data).Position())
	return size
}

func FuzzFrame(f *testing.F) {
	for _, frame := range buildSampleFrames() {
		f.Add([]byte(frame))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = bytes.Clone(data)
		repairChecksums(data, 0)
		frame, err := ParseFrame(data)
		var records []change.Record
		if err == nil {
			records, err = frame.DecodeRecords(nil)
		}
		if (err == nil) == (len(records) == 0) || (err != nil && !errors.Is(err, ErrCorrupt)) {
			t.Fatalf("%d records with the error %v", len(records), err)
		}
	})
}

// Any segment is indexed through a prefix that is valid by itself, and the rest is reported as corrupt.
func FuzzSegment(f *testing.F) {
	var segment []byte
	for _, frame := range buildSampleFrames() {
		segment = append(segment, frame...)
	}
	f.Add(segment, false)
	f.Add(segment[:len(segment)/2], true)
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, data []byte, isRepaired bool) {
		data = bytes.Clone(data)
		for offset := 0; isRepaired && offset < len(data); {
			offset += repairChecksums(data[offset:], Offset(offset))
		}
		testsupport.RequireNoError(t, os.WriteFile(getSegmentPath(directory, 0), data, 0o600))
		whole, prefix := newIndex(Point{}, nil), newIndex(Point{}, nil)
		_, err := indexSegment(directory, segmentFile{end: Offset(len(data))}, whole, math.MaxUint64)
		if errors.Is(err, ErrCorrupt) != (whole.end.Offset < Offset(len(data))) {
			t.Fatalf("%d bytes were indexed through offset %d with the error %v", len(data), whole.end.Offset, err)
		}
		if _, err := indexSegment(directory, segmentFile{end: whole.end.Offset}, prefix, math.MaxUint64); err != nil || prefix.end != whole.end {
			t.Fatalf("the valid prefix ends at %+v with the error %v, expected %+v", prefix.end, err, whole.end)
		}
	})
}

func FuzzMetadata(f *testing.F) {
	f.Add(encodeMetadata(manifest{Version: FormatVersion, Streams: []*streamSpan{{ID: 1, Frames: []Offset{2}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var content manifest
		if decodeMetadata(data, &content) == nil {
			testsupport.RequireNoError(t, decodeMetadata(encodeMetadata(content), new(manifest)))
		}
	})
}
