package storefiles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"slipstream/internal/datadir"
)

// A replica holds a lock on its directory in memory, and keeps updating the directory's modification time.
// A directory that is unlocked and older than ReclaimDelay is abandoned, unless it has onlyCopyTime.

const (
	// ReclaimDelay is the time for which the files of a crashed replica wait for its restart.
	ReclaimDelay = 2 * time.Minute

	directoryPrefix = "slipstream-store-"
	// markerName is the file that is deleted first, so that a partly deleted directory is never taken for a store.
	markerName     = "PG_VERSION"
	lockTimeout    = 2 * time.Second
	lockPollPeriod = 100 * time.Millisecond
)

// onlyCopyTime is the modification time of a directory that has the only current copy of its store. It needs no free space, unlike a file.
var onlyCopyTime = time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)

// owner identifies a store's directories in memory.
type owner struct {
	userID, groupID int
	// prefix is derived from the inode of the store's directory on disk, so that a copy of that directory does not share its files.
	prefix string
}

func findOwner(storeDirectory string) (owner, error) {
	info, err := os.Stat(storeDirectory)
	if err != nil {
		return owner{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	return owner{int(status.Uid), int(status.Gid), fmt.Sprintf("%s%x-%x-", directoryPrefix, status.Dev, status.Ino)}, nil
}

// assignFiles gives a tree to the server's account. The root comes last, so that the account cannot change the tree meanwhile.
func (o owner) assignFiles(root string) error {
	if o.userID == os.Geteuid() {
		return nil
	}
	if err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || path == root {
			return err
		}
		return os.Lchown(path, o.userID, o.groupID)
	}); err != nil {
		return err
	}
	return os.Lchown(root, o.userID, o.groupID)
}

// memoryDirectory is a locked directory on a tmpfs.
type memoryDirectory struct {
	path string
	lock *os.File
	// info describes the directory at the time at which it was locked.
	info fs.FileInfo
	// reclaimer, if set, is the process that deletes the directory after a crash.
	reclaimer *exec.Cmd
}

func hasDirectoryPrefix(path string) bool {
	return strings.HasPrefix(filepath.Base(path), directoryPrefix)
}

// lockDirectory returns an error that wraps syscall.EWOULDBLOCK if another process holds the lock.
func lockDirectory(path string) (*memoryDirectory, error) {
	if !hasDirectoryPrefix(path) {
		return nil, fmt.Errorf("the name of %s does not begin with %s", path, directoryPrefix)
	}
	lock, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	d := &memoryDirectory{path: path, lock: lock}
	if err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		d.info, err = lock.Stat()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), lock.Close())
	}
	return d, nil
}

// createDirectory returns an empty directory that only this process's user can read.
func (o owner) createDirectory(parent string) (*memoryDirectory, error) {
	path, err := os.MkdirTemp(parent, o.prefix)
	if err != nil {
		return nil, err
	}
	d, err := waitForLock(path)
	if err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	if err := d.startReclaimer(); err != nil {
		return nil, errors.Join(err, d.remove())
	}
	return d, nil
}

// waitForLock outlasts the moment for which a reclaiming process holds the lock.
func waitForLock(path string) (d *memoryDirectory, err error) {
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockPollPeriod / 10) {
		if d, err = lockDirectory(path); !errors.Is(err, syscall.EWOULDBLOCK) || time.Now().After(deadline) {
			return d, err
		}
	}
}

// openDirectory takes over the files of an earlier process. After a reboot, any user can have created a directory at path.
func (o owner) openDirectory(path string) (*memoryDirectory, error) {
	if !strings.HasPrefix(filepath.Base(path), o.prefix) {
		return nil, fmt.Errorf("%s belongs to another data directory", path)
	}
	d, err := waitForLock(path)
	switch {
	case err != nil:
		return nil, err
	case !o.isOwnerOf(d) || d.info.Mode().Perm() != 0o700:
		err = fmt.Errorf("%s is not private to user %d", path, o.userID)
	case !d.hasStore():
		err = fmt.Errorf("%s has no %s", path, markerName)
	default:
		err = d.startReclaimer()
	}
	if err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

func (o owner) isOwnerOf(d *memoryDirectory) bool {
	userID := int(d.info.Sys().(*syscall.Stat_t).Uid)
	return userID == o.userID || userID == os.Geteuid()
}

// hasStore reports whether the locked directory is still at its path, and has not been emptied.
func (d *memoryDirectory) hasStore() bool {
	present, err := os.Lstat(d.path)
	_, markerErr := os.Lstat(filepath.Join(d.path, markerName))
	return err == nil && markerErr == nil && os.SameFile(present, d.info)
}

func (d *memoryDirectory) updateModificationTime() error {
	return os.Chtimes(d.path, time.Time{}, time.Now())
}

// keepUntilRestart keeps all other processes from deleting the directory.
func (d *memoryDirectory) keepUntilRestart() error {
	return os.Chtimes(d.path, time.Time{}, onlyCopyTime)
}

func (d *memoryDirectory) startReclaimer() error {
	if err := d.updateModificationTime(); err != nil {
		return err
	}
	reclaimer := newSubcommand(context.Background(), ReclaimCommand, d.path)
	// The command keeps the pipe open until Wait, or the exit of this process.
	_, err := reclaimer.StdinPipe()
	if err == nil {
		err = reclaimer.Start()
	}
	if err != nil {
		return fmt.Errorf("start the process that reclaims %s: %w", d.path, err)
	}
	d.reclaimer = reclaimer
	return nil
}

// remove deletes and unlocks the directory.
func (d *memoryDirectory) remove() error {
	err := datadir.RemoveWithMarker(d.path, markerName)
	if d.reclaimer != nil {
		_, _ = d.reclaimer.Process.Kill(), d.reclaimer.Wait() // Wait reports the signal.
	}
	return errors.Join(err, d.lock.Close())
}

// reclaimDirectories deletes the abandoned directories in parent, and all unlocked ones of this store. It skips usedPath.
// Another attempt follows an error, so none is reported.
func (o owner) reclaimDirectories(parent, usedPath string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		lock, isOwn := lockDirectory, strings.HasPrefix(entry.Name(), o.prefix)
		if isOwn {
			lock = waitForLock
		}
		if entry.Name() == filepath.Base(usedPath) {
			continue
		}
		d, err := lock(filepath.Join(parent, entry.Name()))
		switch {
		case err != nil:
		case o.isOwnerOf(d) && (isOwn || time.Since(d.info.ModTime()) > ReclaimDelay):
			_ = d.remove()
		default:
			_ = d.lock.Close()
		}
	}
}

// RemoveFiles deletes the files in memory of the store in storeDirectory, as a power loss does. Its server must
// have stopped. It does nothing if the store is on disk or its replica is running.
func RemoveFiles(storeDirectory string) error {
	target, err := os.Readlink(filepath.Join(storeDirectory, "data"))
	if err != nil {
		target = filepath.Join(DefaultMemoryDirectory, directoryPrefix) // A move or a restore may have been interrupted.
	}
	storeOwner, err := findOwner(storeDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	storeOwner.reclaimDirectories(filepath.Dir(target), "")
	return nil
}

// ReclaimAfterExit deletes the directory at path when delay has passed after the end of input, which a replica holds open.
// It returns earlier if the directory is gone, or if another replica has taken it over.
func ReclaimAfterExit(ctx context.Context, input io.Reader, path string, delay time.Duration) error {
	inputCtx, endInput := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, input) // An error ends the input too.
		endInput()
	}()
	<-inputCtx.Done()
	exitTime := time.Now()
	// After the end of ctx no process would be left to delete the files, so they do not wait any longer.
	for unlockedTime := exitTime; time.Since(unlockedTime) < lockTimeout; time.Sleep(lockPollPeriod) {
		d, err := lockDirectory(path)
		switch {
		case errors.Is(err, syscall.EWOULDBLOCK):
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case d.info.ModTime().Equal(onlyCopyTime):
			return d.lock.Close()
		case time.Since(exitTime) >= delay || ctx.Err() != nil:
			return d.remove()
		default:
			unlockedTime, _ = time.Now(), d.lock.Close()
		}
	}
	return nil
}
