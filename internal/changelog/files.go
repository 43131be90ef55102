package changelog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"slipstream/internal/datadir"
)

const (
	manifestName   = "manifest"
	checkpointName = "checkpoint"
	segmentSuffix  = ".segment"
	// reserveName has the space for the next manifest, without which a log could release nothing on a full disk.
	reserveName  = "manifest.reserve"
	reserveBytes = 256 << 10

	maxMetadataBytes = 256 << 20
	// checkpointBytes is the padded size of the checkpoint: one sector, overwritten in place.
	checkpointBytes = 512
)

// manifest names the start of the log. A log exists exactly when its manifest does.
type manifest struct {
	Version int   `json:"version"`
	Start   Point `json:"start"`
	// Streams are open at Start. The earlier segments keep only their frames.
	Streams []*streamSpan `json:"streams,omitempty"`
}

// encodeMetadata returns a line with the hexadecimal CRC-32C of value's JSON, a space and the JSON.
func encodeMetadata(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // The metadata types have no field that can fail to encode.
	}
	return fmt.Appendf(nil, "%08x %s\n", computeChecksum(encoded), encoded)
}

func decodeMetadata(content []byte, value any) error {
	checksum, encoded, _ := bytes.Cut(bytes.TrimSpace(content), []byte(" "))
	if string(checksum) != fmt.Sprintf("%08x", computeChecksum(encoded)) {
		return errors.New("checksum mismatch")
	}
	return json.Unmarshal(encoded, value)
}

func readMetadata(path string, value any) error {
	if info, err := os.Stat(path); err == nil && info.Size() > maxMetadataBytes {
		return fmt.Errorf("%w: %s has %d bytes, over the limit of %d", ErrCorrupt, path, info.Size(), maxMetadataBytes)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decodeMetadata(content, value); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, path, err)
	}
	return nil
}

func readManifest(directory string) (manifest, error) {
	var content manifest
	path := filepath.Join(directory, manifestName)
	if err := readMetadata(path, &content); errors.Is(err, fs.ErrNotExist) {
		return content, fmt.Errorf("%w in %s", ErrMissing, directory)
	} else if err != nil {
		return content, err
	}
	if content.Version < minFormatVersion || content.Version > FormatVersion {
		return content, fmt.Errorf("%s has format version %d, but this build reads version %d", path, content.Version, FormatVersion)
	}
	for _, stream := range content.Streams {
		if stream == nil || len(stream.Frames) == 0 {
			return content, fmt.Errorf("%w: %s lists a stream without frames", ErrCorrupt, path)
		}
	}
	return content, nil
}

func writeManifest(directory string, start Point, streams []*streamSpan) error {
	content := encodeMetadata(manifest{Version: FormatVersion, Start: start, Streams: streams})
	err := datadir.WriteFile(filepath.Join(directory, manifestName), content)
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && writeManifestToReserve(directory, content) == nil {
		return nil
	}
	return err
}

// writeManifestToReserve frees no block before its write, because another process could take it.
func writeManifestToReserve(directory string, content []byte) error {
	file, err := os.OpenFile(filepath.Join(directory, reserveName), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(directory, manifestName)); err != nil {
		return err
	}
	return datadir.SyncDirectory(directory)
}

// createReserve keeps a reserve that has its full size.
func createReserve(directory string) error {
	path := filepath.Join(directory, reserveName)
	if info, err := os.Stat(path); err == nil && info.Size() == reserveBytes {
		return nil
	}
	return datadir.WriteFile(path, bytes.Repeat([]byte{'\n'}, reserveBytes))
}

// ReadCheckpoint returns a point through which the log in directory was once durable. After
// a power loss it can be older than the last point that was reported as durable.
func ReadCheckpoint(directory string) (Point, error) {
	var point Point
	err := readMetadata(filepath.Join(directory, checkpointName), &point)
	return point, err
}

func writeCheckpoint(file *os.File, point Point) error {
	content := bytes.Repeat([]byte{'\n'}, checkpointBytes)
	copy(content, encodeMetadata(point))
	_, err := file.WriteAt(content, 0)
	return err
}

// removeCheckpoint precedes every truncation of durable frames, which the checkpoint must never name.
func removeCheckpoint(directory string) error {
	if err := removeFile(filepath.Join(directory, checkpointName)); err != nil {
		return err
	}
	return datadir.SyncDirectory(directory)
}

// removeFile accepts a missing file.
func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func getSegmentPath(directory string, base Offset) string {
	return filepath.Join(directory, fmt.Sprintf("%016x%s", uint64(base), segmentSuffix))
}

// segmentFile is a segment on disk, which holds the offsets [base, end).
type segmentFile struct {
	base, end Offset
	// holeBytes have been freed by punchHoles. keptFrameCount is the number of frames that it has kept, or 0 before this process has called it.
	holeBytes      int64
	keptFrameCount int
}

// listSegmentFiles returns the segments of directory in offset order.
func listSegmentFiles(directory string) ([]segmentFile, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var files []segmentFile
	for _, entry := range entries {
		name, isSegment := strings.CutSuffix(entry.Name(), segmentSuffix)
		base, err := strconv.ParseUint(name, 16, 64)
		if !isSegment || err != nil {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		files = append(files, segmentFile{base: Offset(base), end: Offset(base) + Offset(info.Size()), holeBytes: countHoleBytes(info)})
	}
	return files, nil
}

// Remove deletes the log in directory, if there is one. A crash leaves the whole log or none.
func Remove(directory string) error { return datadir.RemoveWithMarker(directory, manifestName) }
