package scheduling

import "golang.org/x/sys/unix"

const minHugePageBytes = 16 << 20

// MakeBuffer is make for a buffer that can hold a very large value. It asks for transparent huge pages, because the
// page faults of such a buffer take longer than the work on its contents (journal/decisions/apply/large-values.md).
func MakeBuffer(length, capacity int) []byte {
	buffer := make([]byte, length, capacity)
	if capacity >= minHugePageBytes {
		_ = unix.Madvise(buffer[:capacity], unix.MADV_HUGEPAGE) // An error only forgoes the gain.
	}
	return buffer
}
