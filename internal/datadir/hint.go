package datadir

import (
	"encoding/json"
	"os"
)

// A hint is a JSON file of which every older version is true as well. It is therefore not synced, and a missing or torn one is ignored.

// ReadHint returns the zero value for a missing or torn file.
func ReadHint[T any](path string) (zero T) {
	var value T
	if content, _ := os.ReadFile(path); json.Unmarshal(content, &value) != nil {
		return zero
	}
	return value
}

// WriteHint ignores errors: a full disk is reported by the log or the store, and must not keep a node from connecting.
func WriteHint(path string, value any) {
	if content, err := json.Marshal(value); err == nil && os.WriteFile(path+".new", content, 0o600) == nil {
		_ = os.Rename(path+".new", path)
	}
}
