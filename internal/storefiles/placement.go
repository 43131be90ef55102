package storefiles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"slipstream/internal/crashpoint"
	"slipstream/internal/datadir"
	"slipstream/internal/postgres"
	"slipstream/internal/scheduling"
	"slipstream/internal/store"
	"slipstream/internal/storefiles/backup"
	"slipstream/internal/storefiles/image"
)

// settingsFileName overrides the server's settings while its files are in memory. Page images would
// cost a store up to 0.2 cores at the full load (journal/decisions/store/store-in-memory.md), so verifyPages replaces them.
const (
	settingsFileName = "postgresql.auto.conf"
	memorySettings   = postgres.NoPageImagesSetting
)

// getStagingPath returns the directory in which a data directory on disk is assembled.
func (m *Medium) getStagingPath() string { return filepath.Join(m.getStorePath(), "staging") }

// getPreviousPath returns where the data directory on disk stays from a move to memory until the first image.
func (m *Medium) getPreviousPath() string { return filepath.Join(m.getStorePath(), "previous") }

func (m *Medium) getStorePath() string { return filepath.Dir(m.server.DataDirectory()) }

func (m *Medium) belongsInMemory() bool { return m.config.Kind == Memory && m.diskReason == "" }

func (m *Medium) isOnDisk() bool {
	if target, err := os.Readlink(m.server.DataDirectory()); err == nil && hasDirectoryPrefix(target) {
		return false
	}
	_, err := os.Stat(m.server.DataDirectory())
	return err == nil
}

// IsMisplaced reports whether the store has to stop for PlaceFiles.
func (m *Medium) IsMisplaced() bool {
	return m.files != nil && !m.belongsInMemory() || m.areFilesLost()
}

func (m *Medium) areFilesLost() bool {
	_, linkErr := os.Lstat(m.server.DataDirectory())
	return m.isDamaged || m.files != nil && (!m.files.hasStore() || errors.Is(linkErr, fs.ErrNotExist))
}

func (m *Medium) keepOnDisk(reason string) {
	m.logger.Warn("the store does not fit in memory and is kept on disk", "reason", reason)
	m.runLocked(func() { m.diskReason = reason })
}

// maxRestoresPerFile is the number of restores after which a recurring damage is taken to be in the image too.
const maxRestoresPerFile = 3

var damagedFilePattern = regexp.MustCompile(`\b(?:global|base/\d+)/\w+`)

// countDamage returns the number of failures since the seed that have named the same file as err, or like err none.
func (m *Medium) countDamage(err error) int {
	path := damagedFilePattern.FindString(err.Error())
	m.damageCounts[path]++
	return m.damageCounts[path]
}

// HandleFailure reports whether PlaceFiles resolves err, with which the store or its seed has failed.
func (m *Medium) HandleFailure(err error) bool {
	if (store.IsDamaged(err) || store.IsFileMissing(err)) && m.manifest != nil && !m.areFilesLost() && !errors.Is(err, image.ErrCorrupt) && m.countDamage(err) <= maxRestoresPerFile {
		m.isDamaged = true
		return true
	} else if m.files == nil {
		return false
	}
	// The failed statement has released its space, so the tmpfs need not be full any more.
	if free := measureCapacity(m.config).freeTmpfsBytes; m.belongsInMemory() && store.IsDiskFull(err) && free < min(m.config.LimitBytes, datadir.MeasureFreeSpace(m.getStorePath())) {
		m.keepOnDisk(fmt.Sprintf("%s is full: %v", m.config.MemoryDirectory, err))
		return true
	}
	return errors.Is(err, errMisplaced) || m.areFilesLost() || m.belongsInMemory() && m.checkCapacity(stopThreshold) != nil
}

// PlaceFiles puts the files of the stopped store on their medium. If they are lost, it calls beforeRestore
// and restores the image. The error wraps store.ErrDamaged if the store has to be seeded.
func (m *Medium) PlaceFiles(ctx context.Context, beforeRestore func() error) error {
	if err := m.updateOwner(); err != nil {
		return err
	}
	if err := m.removeLostFiles(ctx); err != nil {
		return err
	}
	if m.files == nil && !m.isOnDisk() {
		if err := beforeRestore(); err != nil {
			return err
		}
		if err := m.restoreFiles(ctx); err != nil {
			return err
		}
	} else if m.log == nil {
		if err := m.loadImage(); errors.Is(err, store.ErrDamaged) {
			m.logger.Warn("the base image and the change log are replaced from the store's files", "reason", err)
		} else if err != nil {
			return err
		}
	}
	switch {
	case m.files != nil && !m.belongsInMemory():
		if err := m.moveToDisk(ctx); err != nil {
			return err
		}
	case m.files == nil && m.belongsInMemory():
		if err := m.moveToMemory(ctx); err != nil {
			return err
		}
	}
	if m.files == nil {
		return m.removeDiskCopies()
	}
	return os.RemoveAll(m.getStagingPath())
}

// updateOwner follows postgres.Server.RestoreDirectory.
func (m *Medium) updateOwner() error {
	present, err := findOwner(m.getStorePath())
	if err == nil {
		m.owner = present
	}
	return err
}

// removeLostFiles leaves no data directory unless the present one is usable.
func (m *Medium) removeLostFiles(ctx context.Context) (err error) {
	if !m.areFilesLost() {
		if m.files == nil {
			return zeroTornMapPages(ctx, m.server.DataDirectory())
		}
		err := verifyPages(ctx, m.files.path)
		if !errors.Is(err, store.ErrDamaged) {
			return err
		}
		m.logger.Warn("the store's files in memory are replaced", "reason", err)
	}
	if m.isOnDisk() {
		err = errors.Join(os.RemoveAll(m.getStagingPath()), os.Rename(m.server.DataDirectory(), m.getStagingPath()))
	}
	m.isDamaged = false
	return errors.Join(err, m.removeFiles())
}

// PlaceEmptyStore is PlaceFiles for a new data directory. It deletes all that is left of the previous one.
func (m *Medium) PlaceEmptyStore(ctx context.Context) error {
	m.runLocked(func() { m.replayEnd, m.isDamaged = 0, false })
	clear(m.damageCounts)
	if err := errors.Join(m.updateOwner(), m.removeFiles(), m.discardImage(), m.removeDiskCopies()); err != nil || !m.belongsInMemory() {
		return err
	}
	return errors.Join(m.moveToMemory(ctx), m.removeDiskCopies())
}

// DetachFiles leaves the stopped store without a data directory and an image. It moves files on disk to destination, unless that exists.
func (m *Medium) DetachFiles(destination string) error {
	if err := errors.Join(m.discardImage(), m.removeDiskCopies()); err != nil {
		return err
	}
	_, destinationErr := os.Lstat(destination)
	if info, err := os.Lstat(m.server.DataDirectory()); err == nil && info.IsDir() && destinationErr != nil {
		return os.Rename(m.server.DataDirectory(), destination)
	}
	return errors.Join(m.removeFiles(), datadir.RemoveWithMarker(m.server.DataDirectory(), markerName))
}

// AttachFiles makes source, the durable copy of another store, the data directory on the store's medium.
func (m *Medium) AttachFiles(ctx context.Context, source string) error {
	if err := errors.Join(m.updateOwner(), m.DetachFiles(source), datadir.WriteFile(filepath.Join(source, settingsFileName), nil)); err != nil {
		return err
	}
	if err := m.owner.assignFiles(source); err != nil {
		return err
	}
	if err := m.replaceLink(source); err != nil {
		return err
	}
	return m.PlaceEmptyStore(ctx)
}

func (m *Medium) removeDiskCopies() error {
	return errors.Join(os.RemoveAll(m.getStagingPath()), datadir.RemoveWithMarker(m.getPreviousPath(), markerName))
}

func (m *Medium) moveToDisk(ctx context.Context) error {
	startTime := time.Now()
	err := m.createOnDisk(func(staging string) error { return mirrorDirectory(ctx, m.files.path, staging) })
	if err == nil {
		m.logger.Info("moved the store to disk", "duration", time.Since(startTime).Round(time.Millisecond))
		return nil
	}
	if m.describeShortage(stopThreshold) == "" {
		m.runLocked(func() { m.diskReason = "" }) // The next attempt serves from memory again.
	}
	return fmt.Errorf("move the store to disk: %w", err)
}

func (m *Medium) moveToMemory(ctx context.Context) error {
	source := m.server.DataDirectory()
	return m.createInMemory(ctx, datadir.MeasureSize(source+"/."), func(directory string) error { return mirrorDirectory(ctx, source, directory) })
}

func (m *Medium) restoreFiles(ctx context.Context) error {
	if err := m.loadImage(); err != nil {
		return err
	}
	if m.manifest == nil {
		if _, err := os.Stat(filepath.Join(m.getPreviousPath(), markerName)); err != nil {
			return fmt.Errorf("%w: it has no data directory and no base image", store.ErrDamaged)
		}
		return m.replaceLink(m.getPreviousPath())
	}
	startTime := time.Now()
	restore := func(directory string) error {
		defer crashpoint.Pass(crashpoint.AfterRestore)
		return m.manifest.Restore(ctx, m.getImagePath(), directory, min(scheduling.GetCount(), maxImageWorkers))
	}
	fileBytes, _ := m.manifest.GetSizes()
	err := os.RemoveAll(m.getStagingPath())
	if err == nil && m.belongsInMemory() {
		err = m.createInMemory(ctx, fileBytes, restore)
	}
	if err == nil && m.files == nil {
		err = m.createOnDisk(restore)
	}
	if errors.Is(err, image.ErrCorrupt) {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	} else if err != nil {
		return fmt.Errorf("restore the base image: %w", err)
	}
	m.runLocked(func() { m.savedRequests, m.restoreCount = m.imageRequests, m.restoreCount+1 })
	m.logger.Info("restored the base image", "position", m.manifest.Position, "log_end", m.replayEnd, "file_bytes", fileBytes,
		"duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// createInMemory makes a directory in memory the data directory, once fill has put about fileBytes into it.
// If they do not fit, it leaves everything as it is and sets diskReason.
func (m *Medium) createInMemory(ctx context.Context, fileBytes int64, fill func(directory string) error) error {
	if shortage := measureCapacity(m.config).describeShortage(admissionThreshold, fileBytes, fileBytes); shortage != "" {
		m.keepOnDisk(shortage)
		return nil
	}
	files, err := m.owner.createDirectory(m.config.MemoryDirectory)
	if err == nil {
		if err = fill(files.path); err != nil {
			err = errors.Join(err, files.remove())
		}
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, image.ErrCorrupt) {
		m.keepOnDisk(err.Error())
		return nil
	} else if err != nil {
		return err
	}
	if err := m.linkDirectory(files.path); err != nil {
		return errors.Join(err, files.remove())
	}
	m.runLocked(func() { m.files, m.fileBytes = files, fileBytes })
	m.logger.Info("the store's files are in memory", "directory", files.path, "limit_bytes", m.config.LimitBytes)
	return nil
}

// linkDirectory makes a filled directory in memory the data directory. Queries still spill to disk.
func (m *Medium) linkDirectory(directory string) error {
	const temporaryName = "temporary"
	temporaryPath := filepath.Join(m.getStorePath(), temporaryName)
	if err := errors.Join(os.MkdirAll(temporaryPath, 0o700), m.owner.assignFiles(temporaryPath), os.WriteFile(filepath.Join(directory, settingsFileName), []byte(memorySettings), 0o600),
		os.Symlink(filepath.Join(postgres.ChildDirectory, temporaryName), filepath.Join(directory, backup.TemporaryFilesPath)), m.owner.assignFiles(directory)); err != nil {
		return err
	}
	if m.isOnDisk() {
		if err := m.removeDiskCopies(); err != nil {
			return err
		}
		if err := os.Rename(m.server.DataDirectory(), m.getPreviousPath()); err != nil {
			return err
		}
	}
	if err := os.Symlink(directory, m.getStagingPath()); err != nil {
		return err
	}
	return m.replaceLink(m.getStagingPath())
}

// createOnDisk makes the staging directory the data directory, once fill has completed it.
func (m *Medium) createOnDisk(fill func(staging string) error) error {
	staging := m.getStagingPath()
	err := fill(staging)
	if err == nil {
		err = errors.Join(os.WriteFile(filepath.Join(staging, settingsFileName), nil, 0o600), m.owner.assignFiles(staging), syncFileSystem(staging))
	}
	if err != nil {
		// After a failed sync, a comparison could find pages in the cache that the disk does not have.
		return errors.Join(err, os.RemoveAll(staging))
	}
	if err := m.replaceLink(staging); err != nil {
		return err
	}
	return m.removeFiles()
}

// replaceLink durably renames source to the data directory, which is a symbolic link or absent.
func (m *Medium) replaceLink(source string) error {
	if err := os.Remove(m.server.DataDirectory()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	crashpoint.Pass(crashpoint.MidMove)
	if err := os.Rename(source, m.server.DataDirectory()); err != nil {
		return err
	}
	return datadir.SyncDirectory(m.getStorePath())
}

// removeFiles deletes the files in memory, if there are any, and the link to them.
func (m *Medium) removeFiles() error {
	files := m.files
	if files == nil {
		return nil
	}
	m.runLocked(func() { m.files, m.fileBytes = nil, 0 })
	if err := files.remove(); err != nil || m.isOnDisk() {
		return err
	}
	return os.RemoveAll(m.server.DataDirectory())
}
