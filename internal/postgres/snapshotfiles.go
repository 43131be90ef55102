package postgres

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"
)

// Each exported snapshot is a new file, which on a disk can cost more than the rest of a small commit (journal/decisions/apply/cost-per-batch.md).
// So while the server runs, its directory of those files can be a link to one in memory. The link names an inherited
// descriptor, and so nothing that another user could create. Each process of the server holds that directory's lock.

const (
	// SnapshotDirectory is the directory of the exported snapshots in a data directory, or that link.
	SnapshotDirectory = "pg_snapshots"

	snapshotParent = "/dev/shm"
	snapshotPrefix = "slipstream-snapshots-"
	// minAbandonedAge spares a directory that its creator has yet to lock.
	minAbandonedAge = time.Minute
)

// linkSnapshotDirectory prepares the command of a postmaster. After an error the files stay on disk.
func (s *Server) linkSnapshotDirectory(command *exec.Cmd) {
	if !s.config.KeepsSnapshotsInMemory || !s.hasFile("PG_VERSION") {
		return
	}
	link := filepath.Join(s.DataDirectory(), SnapshotDirectory)
	if s.createMissingDirectory(link) != nil || isInMemory(link) || !isInMemory(snapshotParent) {
		return
	}
	removeUnlockedSnapshotDirectories()
	path, err := os.MkdirTemp(snapshotParent, snapshotPrefix)
	if err != nil {
		return
	}
	directory, err := lockSnapshotDirectory(path)
	if err != nil {
		return // A later start removes it.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshotDirectory = directory
	if s.changeOwner(path) != nil || os.RemoveAll(link) != nil || os.Symlink(fmt.Sprint("/proc/self/fd/", 3+len(command.ExtraFiles)), link) != nil {
		_ = s.createMissingDirectory(link) // The server reports a missing one.
		return
	}
	command.ExtraFiles = append(command.ExtraFiles, directory)
}

// HandleExportError returns the files of later snapshots to the disk if err concerns such a file, as when /dev/shm is full or was cleared.
func (s *Server) HandleExportError(err error) {
	if serverErr, isServerErr := errors.AsType[*pgconn.PgError](err); isServerErr && serverErr.File == "snapmgr.c" {
		s.unlinkSnapshotDirectory()
	}
}

// unlinkSnapshotDirectory also replaces the link of an earlier process.
func (s *Server) unlinkSnapshotDirectory() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	link := filepath.Join(s.DataDirectory(), SnapshotDirectory)
	if _, err := os.Readlink(link); err == nil {
		_, _ = os.Remove(link), s.createMissingDirectory(link) // After a crash between the two, the next start creates it.
	}
	if directory := s.snapshotDirectory; directory != nil {
		s.snapshotDirectory = nil
		_, _ = os.RemoveAll(directory.Name()), directory.Close() // The next start removes what remains.
	}
}

// createMissingDirectory does not follow the link, which names another file in this process.
func (s *Server) createMissingDirectory(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return nil
	}
	return s.createPrivateDirectory(path)
}

func isInMemory(path string) bool {
	var status unix.Statfs_t
	return unix.Statfs(path, &status) == nil && status.Type == unix.TMPFS_MAGIC
}

func lockSnapshotDirectory(path string) (*os.File, error) {
	directory, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// removeUnlockedSnapshotDirectories removes those of killed processes.
func removeUnlockedSnapshotDirectories() {
	paths, _ := filepath.Glob(filepath.Join(snapshotParent, snapshotPrefix+"*")) // The pattern is valid.
	for _, path := range paths {
		if info, err := os.Lstat(path); err != nil || time.Since(info.ModTime()) < minAbandonedAge {
			continue
		}
		if directory, err := lockSnapshotDirectory(path); err == nil {
			_, _ = os.RemoveAll(path), directory.Close()
		}
	}
}
