package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// RemoveWithMarker deletes a directory whose content counts only while it has the file markerName. It durably deletes that file first.
func RemoveWithMarker(directory, markerName string) error {
	if err := os.Remove(filepath.Join(directory, markerName)); err == nil {
		if err := SyncDirectory(directory); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(directory)
}

// RemoveEntries deletes the files and subdirectories for whose names isObsolete is true. directory need not exist.
func RemoveEntries(directory string, isObsolete func(name string) bool) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if isObsolete(entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
