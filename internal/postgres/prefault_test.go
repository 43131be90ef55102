package postgres

import (
	"errors"
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestTouchPagesMakesSharedMemoryResident(t *testing.T) {
	t.Parallel()
	memory, err := unix.Mmap(-1, 0, prefaultPagesPerCall*os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	mapping := findSharedMapping(os.Getpid())
	if mapping == nil || mapping.StartAddr != uintptr(unsafe.Pointer(&memory[0])) {
		t.Fatalf("findSharedMapping() = %+v; expected the mapping at %p", mapping, &memory[0])
	}
	if err := touchPages(os.Getpid(), mapping.StartAddr, mapping.EndAddr); errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS) {
		t.Skipf("process_vm_readv: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	residency := make([]byte, prefaultPagesPerCall)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, mapping.StartAddr, uintptr(len(memory)), uintptr(unsafe.Pointer(&residency[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if index := slices.Index(residency, 0); index >= 0 {
		t.Errorf("page %d is not resident", index)
	}
}
