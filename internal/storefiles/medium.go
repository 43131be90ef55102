// Package storefiles keeps a store's files on disk or in memory, and makes those in memory durable.
//
// In memory, the store's data directory is a symbolic link to a directory on a tmpfs. Its files outlive a crash of any
// process, but not a power loss. So the disk holds a base image, which is an online backup of the store, and the change
// log since then. The invariants:
//
//  1. If an image exists, it and the log that it names hold every commit that was reported as durable.
//  2. Otherwise a data directory on disk does: the store's own, or the one that it had before it moved to memory.
//  3. A frame is in the log before apply sees it. So only a crash leaves the store ahead of the log. It then gets a new
//     log, and the durable position waits for an image that names it.
//  4. A store that is behind its log replays it, and is not published until it has reached the end.
//
// A restored store is a store whose disk is old. So whatever apply did apart from the log is safe to lose: it is done again.
package storefiles

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/configerror"
	"slipstream/internal/postgres"
	"slipstream/internal/storefiles/image"
)

// Kind says where a store's files are.
type Kind string

// The kinds of medium. Auto and the zero value are Disk, except for Choose.
const (
	Auto   Kind = "auto"
	Disk   Kind = "disk"
	Memory Kind = "memory"
)

// KindNames lists the kinds, the default first.
var KindNames = []string{string(Auto), string(Disk), string(Memory)}

// DefaultMemoryDirectory is the default of Config.MemoryDirectory.
const DefaultMemoryDirectory = "/dev/shm"

// Config describes a medium. Zero values mean the defaults.
type Config struct {
	Kind Kind
	// MemoryDirectory is on a tmpfs. Each store has a subdirectory in it.
	MemoryDirectory string
	// LimitBytes is the size of the files by which the store has moved to disk.
	LimitBytes int64
}

// Medium is the medium of one store. PlaceFiles, PlaceEmptyStore, HandleFailure, SaveSeed, Subscribe and Close must not
// overlap with any other call but GetStatus and IsImageRequired.
type Medium struct {
	config Config
	// directory holds the image and the log.
	directory string
	server    *postgres.Server
	owner     owner
	logger    *slog.Logger
	// isDamaged is set until damaged files are replaced by the image's.
	isDamaged bool
	// damageCounts is keyed by the path in the data directory.
	damageCounts map[string]int
	schedule     imageSchedule

	mutex sync.Mutex
	// files is nil unless the store is in memory.
	files     *memoryDirectory
	fileBytes int64
	// diskReason, once set, keeps the store on disk although config.Kind is Memory.
	diskReason string
	// manifest is nil without an image, and log without an open log.
	manifest *image.Manifest
	log      *changelog.Log
	logName  string
	// replayEnd is the end of the image's log when it was loaded. No earlier process has reported more as durable.
	replayEnd change.Position
	// flushed is a position that the store has committed and flushed.
	flushed change.Position
	// The image lacks something that the log cannot restore while savedRequests < imageRequests. The durable position
	// then stays at or below savedPosition, which is that of the last image that this process has written.
	imageRequests, savedRequests uint64
	savedPosition                change.Position
	imageCount, restoreCount     uint64
	imageErr                     error
}

// Open returns the medium of server, which keeps its own files in directory. It moves nothing yet.
func Open(config Config, directory string, server *postgres.Server, logger *slog.Logger) (*Medium, error) {
	config = config.applyDefaults()
	if config.Kind == Memory {
		if err := checkTmpfs(config.MemoryDirectory); err != nil {
			return nil, fmt.Errorf("%w: the store cannot be in memory (set --store-memory-dir): %w", configerror.ErrInvalid, err)
		}
	}
	m := &Medium{config: config, directory: directory, server: server, logger: logger, imageRequests: 1, damageCounts: map[string]int{}}
	m.schedule.start()
	var pathErr, ownerErr error
	m.config.MemoryDirectory, pathErr = filepath.Abs(config.MemoryDirectory)
	if m.owner, ownerErr = findOwner(filepath.Dir(server.DataDirectory())); pathErr != nil || ownerErr != nil {
		return nil, errors.Join(pathErr, ownerErr)
	}
	target, _ := os.Readlink(server.DataDirectory()) // It is empty for a store on disk.
	if hasDirectoryPrefix(target) {
		var err error
		if m.files, err = m.owner.openDirectory(target); err != nil {
			logger.Info("the store's files are no longer in memory", "reason", err)
			if err := os.Remove(server.DataDirectory()); err != nil {
				return nil, err
			}
		}
	}
	m.owner.reclaimDirectories(m.config.MemoryDirectory, target)
	return m, nil
}

func (m *Medium) runLocked(run func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	run()
}

func (m *Medium) getImagePath() string { return filepath.Join(m.directory, "image") }

// Close closes the log and deletes the files in memory, after a move to disk if they are the only copy. The store must have stopped.
func (m *Medium) Close() error {
	if err := m.preserveOnlyCopy(context.Background()); err != nil && m.files != nil {
		return errors.Join(fmt.Errorf("%s stays in memory until the replica's next start: %w", m.files.path, err), m.files.keepUntilRestart())
	} else if err != nil {
		return err
	}
	return m.removeFiles()
}

// GetStatus returns the medium's part of the replica's status.
func (m *Medium) GetStatus() admin.MediumStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status := admin.MediumStatus{Kind: string(Disk), Reason: m.diskReason, ImageCount: m.imageCount, RestoreCount: m.restoreCount}
	if m.files != nil || m.belongsInMemory() {
		status.Kind, status.FileBytes, status.LimitBytes = string(Memory), m.fileBytes, m.config.LimitBytes
	}
	if m.manifest != nil {
		status.ImageLSN = m.manifest.Position
		_, status.ImageBytes = m.manifest.GetSizes()
	}
	err := m.imageErr
	if m.log != nil {
		logStatus := m.log.GetStatus()
		status.LogBytes, err = logStatus.DiskBytes, errors.Join(logStatus.DiskErr, err)
	}
	if err != nil {
		status.Error = err.Error()
	}
	return status
}
