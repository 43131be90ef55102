package postgres

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// GetMemoryBytes returns the machine's memory, or the control group's limit if that is lower.
func GetMemoryBytes() int64 {
	var info syscall.Sysinfo_t
	_ = syscall.Sysinfo(&info) // Fails only for a bad address.
	memoryBytes := int64(info.Totalram) * int64(info.Unit)
	for _, path := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		content, _ := os.ReadFile(path)
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
			memoryBytes = min(memoryBytes, limit)
		}
	}
	return memoryBytes
}

// DeriveMemorySettings returns the memory parameters for one of serverCount servers that share this machine.
func DeriveMemorySettings(serverCount int) map[string]string {
	shareMebibytes := GetMemoryBytes() >> 20 / int64(max(serverCount, 1))
	formatSize := func(divisor, minimum, maximum int64) string {
		return fmt.Sprintf("%dMB", min(max(shareMebibytes/divisor, minimum), maximum))
	}
	return map[string]string{
		"shared_buffers":       formatSize(4, 32, 4096),
		"effective_cache_size": formatSize(2, 64, 65536),
		"maintenance_work_mem": formatSize(32, 16, 512),
	}
}
