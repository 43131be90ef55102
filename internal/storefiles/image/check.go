package image

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// CheckFiles returns an error that wraps ErrCorrupt if the image in directory lacks a file, or a block has the wrong size.
func CheckFiles(directory string) error {
	return checkBlocks(directory, func(path string, storedBytes int64) (bool, error) {
		info, err := os.Stat(path)
		return err == nil && info.Size() == storedBytes, err
	})
}

// VerifyChecksums is CheckFiles, but reads every block.
func VerifyChecksums(directory string) error {
	return checkBlocks(directory, func(path string, _ int64) (bool, error) {
		stored, err := os.ReadFile(path)
		return hasValidChecksum(stored), err
	})
}

func checkBlocks(directory string, checkBlock func(path string, storedBytes int64) (isIntact bool, _ error)) error {
	manifest, err := ReadManifest(directory)
	for index := 0; err == nil && index < len(manifest.Blocks); index++ {
		path := filepath.Join(directory, manifest.Blocks[index].Name)
		var isIntact bool
		if isIntact, err = checkBlock(path, manifest.Blocks[index].StoredBytes); err == nil && !isIntact {
			return fmt.Errorf("%w: %s has changed", ErrCorrupt, path)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
