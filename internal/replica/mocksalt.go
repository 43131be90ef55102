package replica

import (
	"crypto/rand"
	"path/filepath"

	"slipstream/internal/datadir"
)

const mockSaltKeyFileName = "mock-salt-key.json"

// loadMockSaltKey returns the gateway.Config.MockSaltKey that is saved in directory, or saves a new one.
func loadMockSaltKey(directory string) string {
	path := filepath.Join(directory, mockSaltKeyFileName)
	key := datadir.ReadHint[string](path)
	if key == "" {
		key = rand.Text()
		datadir.WriteHint(path, key)
	}
	return key
}
