package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"
)

const (
	// A tmpfs takes memory only for its content.
	diskBytes, freightDiskBytes = 4 << 30, 64 << 30
	pageBytes                   = 8192
)

// CanMountTmpfs reports whether this process may mount the file systems that full-disk faults need.
func CanMountTmpfs() bool {
	directory, err := os.MkdirTemp("", "slipstream-chaos-")
	if err != nil {
		return false
	}
	defer os.Remove(directory)
	return mountDisk(directory, diskBytes) == nil && unmountDisk(directory) == nil
}

func (o Options) getDiskBytes() uint64 {
	if o.Freight != nil {
		return freightDiskBytes
	}
	return diskBytes
}

func mountDisk(path string, sizeBytes uint64) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	if err := unix.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprintf("size=%d,mode=700", sizeBytes)); err != nil {
		return fmt.Errorf("mount a tmpfs on %s: %w", path, err)
	}
	return nil
}

func unmountDisk(path string) error { return unix.Unmount(path, unix.MNT_DETACH) }

func resizeDisk(path string, sizeBytes uint64) error {
	return unix.Mount("tmpfs", path, "tmpfs", unix.MS_REMOUNT, fmt.Sprintf("size=%d", sizeBytes))
}

// fillDisk shrinks the tmpfs at path to the space that is in use.
func fillDisk(path string) (err error) {
	for range 1000 { // Resizing fails if the node has written more since the measurement.
		var status unix.Statfs_t
		if err := unix.Statfs(path, &status); err != nil {
			return err
		}
		if err = resizeDisk(path, (status.Blocks-status.Bfree)*uint64(status.Bsize)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("shrink the tmpfs on %s: %w", path, err)
}

func emptyDirectory(path string) error {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
	}
	return err
}

// copyDirectory replaces the content of destination with that of source, keeping owners and modes.
func copyDirectory(source, destination string) error {
	if err := errors.Join(os.MkdirAll(destination, 0o700), emptyDirectory(destination)); err != nil {
		return err
	}
	if output, err := exec.Command("cp", "-a", source+"/.", destination).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s to %s: %w: %s", source, destination, err, output)
	}
	return nil
}

// damage is one way to corrupt a stopped node's files.
type damage struct {
	name string
	// pattern selects files by their path in the node's data directory.
	pattern *regexp.Regexp
	// everyFile applies the damage to each selected file and not to a random one.
	everyFile bool
	apply     func(path string, random *rand.Rand) error
}

var (
	// relationPattern matches the main fork of relations whose OID is at least 16,000: those of users and of Slipstream.
	relationPattern = regexp.MustCompile(`^store/data/base/\d+/(1[6-9]\d{3}|[2-9]\d{4}|\d{6,})$`)
	segmentPattern  = regexp.MustCompile(`^log/.*[0-9a-f]{8}`)

	replicaDamages = []damage{
		{"overwritten pages in", relationPattern, false, overwriteEveryPage},
		{"overwritten pages in", relationPattern, true, overwriteEveryPage},
		{"overwritten", regexp.MustCompile(`^store/data/global/pg_control$`), false, overwriteEveryPage},
		{"overwritten WAL", regexp.MustCompile(`^store/data/pg_wal/[0-9A-F]{24}$`), true, overwriteOneRange},
		{"removed", regexp.MustCompile(`^store/data/pg_wal/[0-9A-F]{24}$`), true, removeFile},
		{"removed", relationPattern, false, removeFile},
		{"truncated", relationPattern, false, truncateFile},
		{"truncated", relationPattern, true, truncateFile},
		// pg_type, pg_attribute, pg_proc and pg_class.
		{"overwritten catalog", regexp.MustCompile(`^store/data/base/\d{5,}/12(47|49|55|59)$`), false, overwriteEveryPage},
	}
	relayDamages = []damage{
		{"overwritten", segmentPattern, false, overwriteOneRange},
		{"overwritten", segmentPattern, true, overwriteEveryPage},
		{"truncated", segmentPattern, false, truncateFile},
		{"removed", segmentPattern, false, removeFile},
		{"overwritten", regexp.MustCompile(`^(log/|source/|relay\.json)`), false, overwriteOneRange},
	}
)

// damageDirectory applies one of damages, and describes what it did.
func damageDirectory(directory string, damages []damage, random *rand.Rand) (string, error) {
	damage := damages[random.IntN(len(damages))]
	var paths []string
	err := fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && damage.pattern.MatchString(path) {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				paths = append(paths, path)
			}
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		return "", errors.Join(err, fmt.Errorf("no file in %s matches %s", directory, damage.pattern))
	}
	if !damage.everyFile {
		paths = []string{paths[random.IntN(len(paths))]}
	}
	for _, path := range paths {
		err = errors.Join(err, damage.apply(filepath.Join(directory, path), random))
	}
	return fmt.Sprintf("%s %s (%d files)", damage.name, paths[0], len(paths)), err
}

func removeFile(path string, _ *rand.Rand) error { return os.Remove(path) }

func truncateFile(path string, random *rand.Rand) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, random.Int64N(info.Size()))
}

// invertBytes inverts 16 bytes at each offset that listOffsets returns for the file's size.
func invertBytes(path string, listOffsets func(size int) []int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for _, offset := range listOffsets(len(content)) {
		for index := offset; index < min(offset+16, len(content)); index++ {
			content[index] ^= 0xff
		}
	}
	return os.WriteFile(path, content, 0o600)
}

func overwriteOneRange(path string, random *rand.Rand) error {
	return invertBytes(path, func(size int) []int { return []int{random.IntN(size)} })
}

func overwriteEveryPage(path string, random *rand.Rand) error {
	return invertBytes(path, func(size int) (offsets []int) {
		for page := 0; page < size; page += pageBytes {
			offsets = append(offsets, page+random.IntN(200), page+random.IntN(pageBytes))
		}
		return offsets
	})
}
