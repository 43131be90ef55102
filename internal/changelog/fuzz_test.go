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
)

func buildSampleFrames() []Frame {
	generator := logtest.NewGenerator(1)
	var frames []Frame
	var offset Offset
	for record := (change.Record{Kind: change.KindReset, History: logtest.History}); len(frames) < 12; record = generator.NewRecord() {
		frame := encodeFrame(record.Kind, record.Stream, generator.Position, record.AppendTo(nil))
		frame.setOffset(offset)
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
	Frame(data).setOffset(offset)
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

// Recovery of any segment yields a log that a second recovery accepts unchanged.
func FuzzSegment(f *testing.F) {
	var segment []byte
	for _, frame := range buildSampleFrames() {
		segment = append(segment, frame...)
	}
	f.Add(segment, false)
	f.Add(segment[:len(segment)/2], true)
	directory := f.TempDir()
	requireNoError(f, Create(directory, logtest.History, logtest.StartPosition))
	f.Fuzz(func(t *testing.T, data []byte, isRepaired bool) {
		data = bytes.Clone(data)
		for offset := 0; isRepaired && offset < len(data); {
			offset += repairChecksums(data[offset:], Offset(offset))
		}
		requireNoError(t, os.WriteFile(getSegmentPath(directory, 0), data, 0o600))
		first, err := recoverLog(directory, math.MaxUint64)
		requireNoError(t, err)
		second, err := recoverLog(directory, math.MaxUint64)
		requireNoError(t, err)
		if first.index.end != second.index.end || first.index.end.Offset > Offset(len(data)) {
			t.Fatalf("%d bytes recovered through %+v and then through %+v", len(data), first.index.end, second.index.end)
		}
	})
}

func FuzzMetadata(f *testing.F) {
	f.Add(encodeMetadata(manifest{Version: FormatVersion, Streams: []*streamSpan{{ID: 1, Frames: []Offset{2}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var content manifest
		if decodeMetadata(data, &content) == nil {
			requireNoError(t, decodeMetadata(encodeMetadata(content), new(manifest)))
		}
	})
}
