// Package image stores a directory tree as compressed, checksummed blocks, and replaces it atomically.
//
// A block is a file that is named by the hash of its content, so a new image writes only the blocks that
// differ from those of the previous one. The manifest lists the blocks. An image exists exactly when its manifest does.
package image

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/datadir"
)

const (
	formatVersion = 1
	manifestName  = "manifest"
	maxBlockBytes = 8 << 20
	// maxManifestBytes is enough for a million files.
	maxManifestBytes = 128 << 20
)

// ErrCorrupt is wrapped by every error that reports a damaged or missing part of an image.
var ErrCorrupt = errors.New("the base image is corrupt")

// Manifest describes an image.
type Manifest struct {
	Version int `json:"version"`
	// The image holds at least the commits through Position, and the change log LogName has the later ones.
	Position    change.Position `json:"position"`
	LogName     string          `json:"log"`
	Directories []string        `json:"directories"`
	Blocks      []*block        `json:"blocks"`
	// Contents has the files that are in no block, by path.
	Contents map[string][]byte `json:"contents"`
}

// block is the concatenation of its extents.
type block struct {
	Name        string   `json:"name"`
	StoredBytes int64    `json:"stored_bytes"`
	Extents     []Extent `json:"extents"`
}

// GetSizes returns the total size of the files, and that of the blocks on disk.
func (m *Manifest) GetSizes() (fileBytes, storedBytes int64) {
	for _, listed := range m.Blocks {
		fileBytes, storedBytes = fileBytes+int64(SumSizes(listed.Extents)), storedBytes+listed.StoredBytes
	}
	return fileBytes, storedBytes
}

func formatBlockName(content []byte) string { return fmt.Sprintf("%x", xxh3.Hash128(content).Bytes()) }

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func newEncoder() (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true),
		zstd.WithWindowSize(256<<10), zstd.WithEncoderConcurrency(1))
}

// encodeFile returns a Zstandard frame of content, followed by the frame's CRC-32C.
func encodeFile(encoder *zstd.Encoder, content []byte) []byte {
	frame := encoder.EncodeAll(content, make([]byte, 0, len(content)/3))
	return binary.BigEndian.AppendUint32(frame, crc32.Checksum(frame, checksumTable))
}

func hasValidChecksum(stored []byte) bool {
	frameSize := len(stored) - crc32.Size
	return frameSize > 0 && crc32.Checksum(stored[:frameSize], checksumTable) == binary.BigEndian.Uint32(stored[frameSize:])
}

var getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxManifestBytes), zstd.WithDecoderConcurrency(0))
})

func decodeFile(stored []byte) ([]byte, error) {
	if !hasValidChecksum(stored) {
		return nil, errors.New("checksum mismatch")
	}
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	return decoder.DecodeAll(stored[:len(stored)-crc32.Size], nil)
}

// ReadManifest returns the manifest of the image in directory. The error wraps fs.ErrNotExist or ErrCorrupt where they apply.
func ReadManifest(directory string) (manifest *Manifest, _ error) {
	path := filepath.Join(directory, manifestName)
	stored, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content, err := decodeFile(stored)
	if err == nil {
		manifest, err = parseManifest(content)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, path, err)
	}
	return manifest, nil
}

func parseManifest(content []byte) (*Manifest, error) {
	var manifest Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return nil, err
	}
	if manifest.Version != formatVersion {
		return nil, fmt.Errorf("its format version is %d, but this build reads version %d", manifest.Version, formatVersion)
	}
	paths := slices.AppendSeq(append([]string{manifest.LogName}, manifest.Directories...), maps.Keys(manifest.Contents))
	for _, listed := range manifest.Blocks {
		if listed == nil {
			return nil, errors.New("a block is null")
		}
		paths = append(paths, listed.Name)
		for _, part := range listed.Extents {
			if paths = append(paths, part.Path); part.Offset < 0 || part.Size < 0 || part.Size > maxBlockBytes {
				return nil, fmt.Errorf("%s has an extent of %d bytes at offset %d", part.Path, part.Size, part.Offset)
			}
		}
	}
	for _, path := range paths {
		if !filepath.IsLocal(path) {
			return nil, fmt.Errorf("the path %q is not inside its directory", path)
		}
	}
	return &manifest, nil
}

// Restore creates the image's files in the empty directory destination. It does not sync them.
func (m *Manifest) Restore(ctx context.Context, directory, destination string, workerCount int) error {
	for _, path := range m.Directories {
		if err := os.MkdirAll(filepath.Join(destination, path), 0o700); err != nil {
			return err
		}
	}
	for path, content := range m.Contents {
		if err := os.WriteFile(filepath.Join(destination, path), content, 0o600); err != nil {
			return err
		}
	}
	root, err := os.OpenRoot(destination)
	if err != nil {
		return err
	}
	defer root.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for _, listed := range m.Blocks {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return listed.restore(directory, root)
		})
	}
	return group.Wait()
}

func (b *block) restore(directory string, destination *os.Root) error {
	path := filepath.Join(directory, b.Name)
	content, err := os.ReadFile(path)
	if err == nil {
		content, err = decodeFile(content)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil && (len(content) != SumSizes(b.Extents) || formatBlockName(content) != b.Name) {
		err = errors.New("it has the content of another block")
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, path, err)
	}
	return WriteExtents(destination, b.Extents, content, 0)
}

// Remove deletes the image in directory, if there is one. A crash leaves the whole image or none.
func Remove(directory string) error { return datadir.RemoveWithMarker(directory, manifestName) }
