package admin

import "slipstream/internal/change"

// MediumStatus says where a replica's store keeps its files.
type MediumStatus struct {
	// Kind is "disk" or "memory".
	Kind string `json:"kind"`
	// Reason says why a store that is configured for memory is on disk, or is moving there.
	Reason string `json:"reason,omitempty"`
	// FileBytes is the size of the files in memory. They move to disk before it reaches LimitBytes.
	FileBytes  int64 `json:"file_bytes,omitempty"`
	LimitBytes int64 `json:"limit_bytes,omitempty"`
	// The base image holds at least the commits through ImageLSN. ImageBytes and LogBytes are sizes on disk.
	ImageLSN   change.Position `json:"image_lsn,omitzero"`
	ImageBytes int64           `json:"image_bytes,omitempty"`
	LogBytes   int64           `json:"log_bytes,omitempty"`
	// ImageCount and RestoreCount count the images that this process has written and restored.
	ImageCount   uint64 `json:"image_count,omitempty"`
	RestoreCount uint64 `json:"restore_count,omitempty"`
	// Error says why the latest write of the image or the log failed. It is repeated.
	Error string `json:"error,omitempty"`
}
