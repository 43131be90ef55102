package testsupport

import (
	"fmt"
	"os"
	"syscall"
	"testing"
)

// MountTmpfs returns the root of a new tmpfs that lasts until the test ends. It fails without the privilege to mount.
func MountTmpfs(t testing.TB, sizeBytes int64) (string, error) {
	// The account of PostgreSQL cannot traverse the parent of t.TempDir.
	directory, err := os.MkdirTemp("/dev/shm", "slipstream-test-")
	if err != nil {
		return "", err
	}
	t.Cleanup(func() {
		_ = syscall.Unmount(directory, syscall.MNT_DETACH) // Fails if the mount did.
		RequireNoError(t, os.RemoveAll(directory))
	})
	return directory, syscall.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%d", sizeBytes))
}

// NewTmpfsDirectory returns a directory on a tmpfs with room for a few small stores, or skips the test.
func NewTmpfsDirectory(t testing.TB) string {
	const sizeBytes = 2 << 30
	directory, err := MountTmpfs(t, sizeBytes)
	var status syscall.Statfs_t
	if syscall.Statfs(directory, &status) != nil || int64(status.Bavail)*status.Bsize < sizeBytes {
		t.Skipf("/dev/shm has less than %d bytes free, and no tmpfs can be mounted: %v", sizeBytes, err)
	}
	RequireNoError(t, os.Chmod(directory, 0o711))
	return directory
}
