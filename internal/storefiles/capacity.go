package storefiles

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"slipstream/internal/postgres"
)

const (
	// A restore has to leave most of 60 s for the replay. These sizes take an estimated 25 s on two cores and at 125 MB/s.
	maxDefaultLimitBytes = 16 << 30
	maxImageBytes        = 3 << 30

	// walBytes is about the size of a busy store's WAL.
	walBytes = 1 << 30
	// minTmpfsBytes is the least size from which the reserve of a tmpfs is computed.
	minTmpfsBytes = 2 << 30
)

// threshold is a degree of shortage.
type threshold struct {
	// filePercent is the share of its limit that the store may use.
	filePercent int64
	// freePercent is the share of the tmpfs, and of the machine's memory, that has to remain free.
	freePercent int64
}

var (
	// admissionThreshold keeps a store from moving to memory that would soon move back.
	admissionThreshold = threshold{filePercent: 70, freePercent: 20}
	// moveThreshold leaves the time to copy the files while the store runs.
	moveThreshold = threshold{filePercent: 85, freePercent: 12}
	// stopThreshold stops the store, so that it grows no further until it has moved.
	stopThreshold = threshold{filePercent: 100, freePercent: 4}
)

func (c Config) applyDefaults() Config {
	c.MemoryDirectory = cmp.Or(c.MemoryDirectory, DefaultMemoryDirectory)
	c.LimitBytes = cmp.Or(c.LimitBytes, min(postgres.GetMemoryBytes()/2, maxDefaultLimitBytes))
	return c
}

// checkTmpfs returns an error unless directory is on a tmpfs.
func checkTmpfs(directory string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return fmt.Errorf("%s: %w", directory, err)
	} else if status.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not on a tmpfs", directory)
	}
	return nil
}

// capacity is the room for stores in memory at one moment.
type capacity struct {
	Config
	tmpfsBytes, freeTmpfsBytes   int64
	memoryBytes, freeMemoryBytes int64
}

func measureCapacity(config Config) capacity {
	c := capacity{Config: config, memoryBytes: postgres.GetMemoryBytes()}
	// The kernel can reclaim neither of these kinds of a control group's pages. The second names are those of version 1.
	group, _ := postgres.FindMemoryGroup()
	usedBytes := max(sumCounters(group+"/memory.stat", "anon", "shmem"), sumCounters(group+"/memory.stat", "total_rss", "total_shmem"))
	c.freeMemoryBytes = min(sumCounters("/proc/meminfo", "MemAvailable:")<<10, c.memoryBytes-usedBytes)
	var status unix.Statfs_t
	if err := unix.Statfs(config.MemoryDirectory, &status); err == nil && status.Blocks == 0 { // It has no size limit.
		c.tmpfsBytes, c.freeTmpfsBytes = c.memoryBytes, c.freeMemoryBytes
	} else if err == nil {
		c.tmpfsBytes, c.freeTmpfsBytes = int64(status.Blocks)*status.Bsize, int64(status.Bavail)*status.Bsize
	}
	return c
}

// sumCounters adds up the named counters in a file with lines of the form "name value". A missing one counts as zero.
func sumCounters(path string, names ...string) (sum int64) {
	content, _ := os.ReadFile(path)
	for _, name := range names {
		_, rest, _ := strings.Cut("\n"+string(content), "\n"+name+" ")
		for field := range strings.FieldsSeq(rest) {
			value, _ := strconv.ParseInt(field, 10, 64)
			sum += value
			break
		}
	}
	return sum
}

// describeShortage returns "" if a store of fileBytes stays within limit when addedBytes more are in memory, and otherwise the reason.
func (c capacity) describeShortage(limit threshold, fileBytes, addedBytes int64) string {
	tmpfsBytes := addedBytes + max(min(c.tmpfsBytes, c.memoryBytes), minTmpfsBytes)/100*limit.freePercent
	memoryBytes := addedBytes + c.memoryBytes/100*limit.freePercent
	switch {
	case fileBytes > c.LimitBytes/100*limit.filePercent:
		return fmt.Sprintf("a store of %s exceeds %d%% of --store-memory-limit (%s)", formatBytes(fileBytes), limit.filePercent, formatBytes(c.LimitBytes))
	case c.freeTmpfsBytes < tmpfsBytes:
		return fmt.Sprintf("%s has %s free, but %s are needed", c.MemoryDirectory, formatBytes(c.freeTmpfsBytes), formatBytes(tmpfsBytes))
	case c.freeMemoryBytes < memoryBytes:
		return fmt.Sprintf("%s of memory are available, but %s are needed", formatBytes(c.freeMemoryBytes), formatBytes(memoryBytes))
	}
	return ""
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }

// minSharingStores is the number of stores from which one disk delays them (journal/decisions/store/store-in-memory.md).
const minSharingStores = 3

// Choose returns the medium for storeCount stores that would share the disk of directory, and the reason.
// databaseBytes is the size of their database on the primary.
func Choose(directory string, storeCount int, databaseBytes int64) (kind Kind, reason string) {
	if checkTmpfs(directory) == nil {
		return Disk, directory + " is in memory itself"
	} else if err := checkTmpfs(DefaultMemoryDirectory); err != nil {
		return Disk, err.Error()
	}
	return measureCapacity(Config{}.applyDefaults()).chooseKind(int64(storeCount), databaseBytes)
}

func (c capacity) chooseKind(storeCount, databaseBytes int64) (kind Kind, reason string) {
	if storeCount < minSharingStores {
		return Disk, fmt.Sprintf("fewer than %d stores share the disk", minSharingStores)
	}
	// A table with room for updates is twice as large.
	fileBytes := 2*databaseBytes + walBytes
	// The stores' shared buffers and the replicas' own processes have yet to be allocated.
	c.freeMemoryBytes -= min(c.memoryBytes/4, storeCount*(4<<30)) + storeCount*(512<<20)
	if shortage := c.describeShortage(admissionThreshold, fileBytes, storeCount*fileBytes); shortage != "" {
		return Disk, fmt.Sprintf("%d stores do not fit in memory: %s", storeCount, shortage)
	}
	return Memory, fmt.Sprintf("%d stores of about %s each would share one disk, and fit in memory", storeCount, formatBytes(fileBytes))
}
