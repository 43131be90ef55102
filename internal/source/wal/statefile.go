package wal

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"

	"slipstream/internal/datadir"
)

const (
	// stateHeader names the file format and its version. A checksummed zstd frame with the gob
	// encoding of a savedState follows it.
	stateHeader = "slipstream WAL checkpoint 3\n"
	// version2Header precedes the same encoding of a checkpoint.
	version2Header = "slipstream WAL checkpoint 2\n"
	// version1Header precedes the same encoding. Release d656498 writes it unless a transaction predates the decoder.
	version1Header = "slipstream WAL checkpoint 1\n"
	maxStateSize   = 1 << 30
)

var errStateDamaged = errors.New("the file is unusable")

// savedState is a pointer to a checkpoint or to a resume point.
type savedState interface {
	validate() error
}

func saveState(path string, state savedState) error {
	encoded := bytes.NewBufferString(stateHeader)
	compressor, err := zstd.NewWriter(encoded, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<17))
	if err != nil {
		return err
	}
	if err = errors.Join(gob.NewEncoder(compressor).Encode(state), compressor.Close()); err == nil {
		err = datadir.WriteFile(path, encoded.Bytes())
	}
	if err != nil {
		return fmt.Errorf("save the WAL decoder's state to %s: %w", path, err)
	}
	return nil
}

// loadState returns the error of reading the file, or one that wraps errStateDamaged.
func loadState(path string, state savedState) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := parseState(encoded, state); err != nil {
		return fmt.Errorf("%s: %w: %w", path, errStateDamaged, err)
	}
	return nil
}

func parseState(encoded []byte, state savedState) error {
	compressed, found := bytes.CutPrefix(encoded, []byte(stateHeader))
	_, isCheckpoint := state.(*checkpoint) // An older resume point can have a load that lacks changes.
	for _, header := range []string{version2Header, version1Header} {
		if !found && isCheckpoint {
			compressed, found = bytes.CutPrefix(encoded, []byte(header))
		}
	}
	if !found {
		return fmt.Errorf("it begins with %.*q, expected %q", len(stateHeader), encoded, stateHeader)
	}
	decompressor, err := zstd.NewReader(bytes.NewReader(compressed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(1<<23))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	// The checksum is verified at the end of the frame, so nothing is decoded before that.
	plain, err := io.ReadAll(io.LimitReader(decompressor, maxStateSize))
	if err != nil {
		return err
	}
	if err := gob.NewDecoder(bytes.NewReader(plain)).Decode(state); err != nil {
		return err
	}
	return state.validate()
}
