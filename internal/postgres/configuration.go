package postgres

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// GetSettings returns the parameters with which the server starts.
func (s *Server) GetSettings() map[string]string {
	settings := map[string]string{
		"listen_addresses": "", "port": strconv.Itoa(s.Port()), "unix_socket_directories": ChildDirectory + "/socket",
		"timezone": "UTC", "log_timezone": "UTC", "default_text_search_config": "pg_catalog.english",
	}
	if s.config.Port != 0 {
		settings["listen_addresses"] = "127.0.0.1"
	}
	maps.Copy(settings, s.config.Settings)
	if sizes := s.sizeSettings.Load(); sizes != nil {
		maps.Copy(settings, *sizes)
	}
	return settings
}

// SetSizeSettings replaces some of Config.Settings. Call it before Start.
func (s *Server) SetSizeSettings(settings map[string]string) { s.sizeSettings.Store(&settings) }

// WriteConfiguration replaces postgresql.conf with GetSettings, overridden by added until the next Start.
func (s *Server) WriteConfiguration(added map[string]string) error {
	s.settingsMutex.Lock()
	defer s.settingsMutex.Unlock()
	s.addedSettings = added
	return s.writeSettings()
}

// OverrideSettings replaces the earlier overrides, also for later starts, and makes a server that accepts connections reload them.
func (s *Server) OverrideSettings(overrides map[string]string) error {
	s.settingsMutex.Lock()
	defer s.settingsMutex.Unlock()
	if maps.Equal(overrides, s.overrides) {
		return nil
	}
	previous := s.overrides
	if s.overrides = overrides; !s.isReady() {
		return nil
	}
	if err := s.writeSettings(); err != nil {
		s.overrides = previous
		return err
	}
	s.signalPostmaster(syscall.SIGHUP)
	return nil
}

func (s *Server) writeSettings() error {
	settings := s.GetSettings()
	maps.Copy(settings, s.addedSettings)
	maps.Copy(settings, s.overrides)
	var configuration strings.Builder
	escaper := strings.NewReplacer(`\`, `\\`, `'`, `''`, "\n", `\n`)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		fmt.Fprintf(&configuration, "%s = '%s'\n", name, escaper.Replace(settings[name]))
	}
	return s.replaceFile("postgresql.conf", configuration.String())
}

// replaceFile is atomic, because an idle session reads the configuration long after a reload.
// It need not be durable: Start writes the files again.
func (s *Server) replaceFile(name, content string) error {
	path := filepath.Join(s.DataDirectory(), name)
	if err := errors.Join(os.WriteFile(path+".new", []byte(content), 0o600), s.changeOwner(path+".new")); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
