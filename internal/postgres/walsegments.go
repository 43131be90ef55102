package postgres

import (
	"strconv"
	"strings"
)

// SelectWALSegmentSize returns the arguments of initdb for large WAL segments. Every flush of the WAL waits while a
// segment is created, and that takes several flushes itself, so on a busy disk small segments limit the WAL's rate.
//
// The server requires room for two segments, so a user who sizes the WAL in userSettings gets the default segments.
func SelectWALSegmentSize(mebibytes int, userSettings map[string]string) []string {
	for name := range userSettings {
		if strings.EqualFold(name, "min_wal_size") || strings.EqualFold(name, "max_wal_size") {
			return nil
		}
	}
	return []string{"--wal-segsize", strconv.Itoa(mebibytes)}
}

// GetWALSegmentArguments returns the arguments of initdb for the same size of WAL segments, or none if that size is invalid.
func (d ControlData) GetWALSegmentArguments() []string {
	const maxMebibytes = 1024
	byteCount, _ := strconv.Atoi(d["Bytes per WAL segment"])
	if mebibytes := byteCount >> 20; mebibytes > 0 && mebibytes <= maxMebibytes && byteCount&(byteCount-1) == 0 {
		return SelectWALSegmentSize(mebibytes, nil)
	}
	return nil
}
