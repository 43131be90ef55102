package cluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
)

const (
	mebibyte = 1 << 20
	gibibyte = 1 << 30
)

// GetMemoryBytes returns the machine's memory, or the control group's limit if that is lower.
func GetMemoryBytes() int64 {
	memoryBytes := int64(2 * gibibyte)
	var info syscall.Sysinfo_t
	if syscall.Sysinfo(&info) == nil {
		memoryBytes = int64(info.Totalram) * int64(info.Unit)
	}
	for _, path := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		content, _ := os.ReadFile(path)
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
			memoryBytes = min(memoryBytes, limit)
		}
	}
	return memoryBytes
}

func formatSize(bytes, minimum, maximum int64) string {
	return fmt.Sprintf("%dMB", min(max(bytes, minimum), maximum)/mebibyte)
}

// derivePrimarySettings sizes a primary for tens of thousands of transactions a second. Durability stays at its defaults.
func derivePrimarySettings() map[string]string {
	memoryBytes := GetMemoryBytes()
	return map[string]string{
		"wal_level":                 "logical",
		"max_slot_wal_keep_size":    "16GB",
		"max_replication_slots":     "64",
		"max_wal_senders":           "64",
		"max_connections":           "500",
		"max_prepared_transactions": "100",
		"shared_buffers":            formatSize(memoryBytes/8, 128*mebibyte, 4*gibibyte),
		"maintenance_work_mem":      formatSize(memoryBytes/64, 64*mebibyte, gibibyte),
		"wal_buffers":               "64MB",
		"max_wal_size":              "8GB",
		"checkpoint_timeout":        "15min",
	}
}

// DeriveStoreSettings returns the memory settings for one of storeCount servers that share this machine.
func DeriveStoreSettings(storeCount int) map[string]string {
	shareBytes := GetMemoryBytes() / int64(max(storeCount, 1))
	return map[string]string{
		"shared_buffers":       formatSize(shareBytes/4, 32*mebibyte, 4*gibibyte),
		"effective_cache_size": formatSize(shareBytes/2, 64*mebibyte, 64*gibibyte),
		"maintenance_work_mem": formatSize(shareBytes/32, 16*mebibyte, 512*mebibyte),
	}
}
