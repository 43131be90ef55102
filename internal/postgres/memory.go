package postgres

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// GetMemoryBytes returns the machine's memory, or the lowest limit of the process's control groups if that is lower.
func GetMemoryBytes() int64 {
	var info syscall.Sysinfo_t
	_ = syscall.Sysinfo(&info) // Fails only for a bad address.
	_, limitBytes := FindMemoryGroup()
	return min(int64(info.Totalram)*int64(info.Unit), limitBytes)
}

// FindMemoryGroup returns the directory of the control group that limits the process's memory most, or else the outermost one.
func FindMemoryGroup() (directory string, limitBytes int64) {
	memberships, _ := os.ReadFile("/proc/self/cgroup") // Without it, only the outermost group counts.
	return findMemoryGroup("/sys/fs/cgroup", string(memberships))
}

func findMemoryGroup(mountPoint, memberships string) (directory string, limitBytes int64) {
	controller, limitFile, group := "", "memory.max", "/"
	if _, err := os.Stat(filepath.Join(mountPoint, "memory")); err == nil {
		controller, limitFile = "memory", "memory.limit_in_bytes" // Version 1
	}
	for line := range strings.Lines(memberships) {
		if fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3); len(fields) == 3 && fields[1] == controller {
			group = filepath.Join("/", fields[2])
		}
	}
	directory, limitBytes = filepath.Join(mountPoint, controller), math.MaxInt64
	// A container can see only the last groups of its path, so some need not exist.
	for isLast := false; !isLast; group, isLast = filepath.Dir(group), group == "/" {
		content, _ := os.ReadFile(filepath.Join(mountPoint, controller, group, limitFile))
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil && limit <= limitBytes {
			directory, limitBytes = filepath.Join(mountPoint, controller, group), limit
		}
	}
	return directory, limitBytes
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
