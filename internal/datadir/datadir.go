// Package datadir opens a node's data directory: it locks it and checks its kind and format version.
package datadir

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"slipstream/internal/notify"
)

const formatFileName = "format.json"

type format struct {
	Kind    string `json:"kind"`
	Version int    `json:"version"`
}

// Directory is a locked data directory.
type Directory struct {
	// Path is absolute.
	Path   string
	lock   *os.File
	format format
}

// Open creates the directory if necessary and locks it until Close or the exit of the process.
// It refuses a directory of another kind or format version, and one with unrelated files.
func Open(path, kind string, formatVersion int) (*Directory, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		err = os.MkdirAll(path, 0o700)
	}
	if err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open the data directory: %w", err)
	}
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("locked by another running process")
	} else if err == nil {
		err = checkFormat(path, format{kind, formatVersion})
	}
	if err != nil {
		_ = lock.Close()
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return &Directory{Path: path, lock: lock, format: format{kind, formatVersion}}, nil
}

func checkFormat(path string, expected format) error {
	formatPath := filepath.Join(path, formatFileName)
	content, err := os.ReadFile(formatPath)
	if errors.Is(err, fs.ErrNotExist) {
		entries, err := os.ReadDir(path)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if name := entry.Name(); name != "lost+found" && !strings.HasPrefix(name, formatFileName) {
				return fmt.Errorf("contains %q but no %s: give an empty directory", name, formatFileName)
			}
		}
		return WriteJSON(formatPath, expected)
	} else if err != nil {
		return err
	}
	var actual format
	if err := json.Unmarshal(content, &actual); err != nil {
		return fmt.Errorf("%s is damaged (%w): empty the directory to start again", formatFileName, err)
	}
	if actual.Kind != expected.Kind {
		return fmt.Errorf("belongs to a %s, not to a %s", actual.Kind, expected.Kind)
	}
	if actual.Version != expected.Version {
		return fmt.Errorf("has format version %d, but this release reads version %d", actual.Version, expected.Version)
	}
	return nil
}

// RestoreFormat writes format.json again if the directory has been emptied since Open, which would otherwise refuse it next time.
func (d *Directory) RestoreFormat() error {
	return RestoreJSON(filepath.Join(d.Path, formatFileName), d.format)
}

// KeepFormat calls RestoreFormat each second and in stop, if the node has written other files since the directory was emptied.
func (d *Directory) KeepFormat() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for isRunning := true; isRunning; {
			isRunning = notify.Sleep(ctx, time.Second)
			if entries, _ := os.ReadDir(d.Path); len(entries) > 0 {
				_ = d.RestoreFormat()
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// RestoreJSON is WriteJSON for a file that does not exist, and otherwise does nothing. It also creates the file's directory.
func RestoreJSON(path string, value any) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return WriteJSON(path, value)
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Close() }

// WriteJSON replaces the file at path with value, atomically and durably.
func WriteJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(content, '\n'))
}

// WriteFile replaces the file at path, atomically and durably. Only its owner can read it.
func WriteFile(path string, content []byte) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the creations, renames and removals in a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
