package datadir

import (
	"io/fs"
	"math"
	"path/filepath"
	"syscall"
)

// MeasureSize returns the space that the files under directory occupy. It skips what it cannot read.
func MeasureSize(directory string) (byteCount int64) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		var status syscall.Stat_t
		if syscall.Lstat(path, &status) == nil {
			byteCount += status.Blocks * 512
		}
		return nil
	})
	return byteCount
}

// MeasureFreeSpace returns the bytes that are available in the file system of path, or math.MaxInt64 if that is unknown.
func MeasureFreeSpace(path string) int64 {
	freeBytes, _ := MeasureSpace(path)
	return freeBytes
}

// MeasureSpace is MeasureFreeSpace that also returns the size of the file system.
func MeasureSpace(path string) (freeBytes, totalBytes int64) {
	var status syscall.Statfs_t
	if syscall.Statfs(path, &status) != nil {
		return math.MaxInt64, math.MaxInt64
	}
	return int64(status.Bavail) * status.Bsize, int64(status.Blocks) * status.Bsize
}

// CanCompress reports whether the file system of path is Btrfs or ZFS, which can hold more than MeasureFreeSpace.
func CanCompress(path string) bool {
	const btrfsType, zfsType = 0x9123683e, 0x2fc12fc1
	var status syscall.Statfs_t
	return syscall.Statfs(path, &status) == nil && (uint32(status.Type) == btrfsType || uint32(status.Type) == zfsType)
}
