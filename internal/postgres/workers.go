package postgres

import (
	"context"
	"maps"
	"os"
	"regexp"
)

var workerRegistration = regexp.MustCompile(`registering background worker "(.*)"`)

// ListPreloadedWorkers returns the names of the background workers that the shared_preload_libraries of config register.
// It starts an empty server in config.Directory, in which no worker can run, and removes that directory.
func ListPreloadedWorkers(ctx context.Context, config Config) (names []string, err error) {
	config.Settings, config.CapturesLog = maps.Clone(config.Settings), false
	maps.Copy(config.Settings, map[string]string{
		"max_worker_processes": "0", "max_logical_replication_workers": "0", "shared_buffers": "16MB", "wal_buffers": "1MB",
		"log_min_messages": "debug1", "log_destination": "stderr", "logging_collector": "off", "lc_messages": "C",
	})
	defer os.RemoveAll(config.Directory)
	server, err := Open(config)
	if err != nil {
		return nil, err
	}
	defer server.Close()
	if err := server.Initialize(ctx); err != nil {
		return nil, err
	}
	if err := os.RemoveAll(server.LogPath()); err != nil {
		return nil, err
	}
	if err := server.Start(ctx); err != nil {
		return nil, err
	}
	log, err := os.ReadFile(server.LogPath())
	for _, match := range workerRegistration.FindAllSubmatch(log, -1) {
		names = append(names, string(match[1]))
	}
	return names, err
}
