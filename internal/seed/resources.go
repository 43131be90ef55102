package seed

import (
	"cmp"
	"fmt"
	"strconv"

	"slipstream/internal/postgres"
	"slipstream/internal/scheduling"
)

const (
	maxCopyWorkers = 8
	// Concurrent index builds share one scan of their table, so even a machine with fewer cores runs minStepCount of them together.
	minStepCount, maxStepCount = 4, 8
	coresPerStep               = 4
	// maxSortWorkers is the most that help one index build, whose final merge is serial. A live store needs the others for its readers.
	maxSortWorkers, maxLiveSortWorkers = 8, 4
	// The sorts of all index builds have this share of the memory, within the bounds for each.
	sortMemoryDivisor                  = 8
	minSortMebibytes, maxSortMebibytes = 64, 1024
)

// countCopyWorkers gives a seed more workers than cores, because each also waits for the source and for the disk.
func (l *loader) countCopyWorkers() int {
	if l.isLive {
		return min(scheduling.GetCount(), maxCopyWorkers)
	}
	return min(2*scheduling.GetCount(), maxCopyWorkers)
}

// countConcurrentSteps returns the number of index builds or vacuums that run at a time.
func countConcurrentSteps() int {
	return min(max(scheduling.GetCount()/coresPerStep, minStepCount), maxStepCount)
}

// formatIndexSettings returns the statements that size a session's index builds to the machine.
func (c *Config) formatIndexSettings() string {
	sortMebibytes := postgres.GetMemoryBytes() >> 20 / int64(sortMemoryDivisor*countConcurrentSteps())
	return fmt.Sprintf("SET maintenance_work_mem = '%dMB'; SET max_parallel_maintenance_workers = %d",
		min(max(sortMebibytes, minSortMebibytes), maxSortMebibytes), min(scheduling.GetCount()-1, cmp.Or(c.maxSortWorkers, maxSortWorkers)))
}

// ListServerSettings returns the store's parameters with which Run writes each page only once, and its index builds can use all cores.
func ListServerSettings() map[string]string {
	const defaultWorkerCount = 8
	workerCount := min(scheduling.GetCount(), maxStepCount*maxSortWorkers)
	return map[string]string{
		"wal_level": "minimal", "max_wal_senders": "0", "archive_mode": "off", "autovacuum": "off", "wal_buffers": "16MB",
		"max_parallel_workers": strconv.Itoa(max(workerCount, defaultWorkerCount)), "max_worker_processes": strconv.Itoa(workerCount + defaultWorkerCount),
	}
}
