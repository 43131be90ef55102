package replica

import (
	"path/filepath"

	"slipstream/internal/apply"
	"slipstream/internal/datadir"
)

func (n *node) getManifestPath() string { return filepath.Join(n.directory, "segments.json") }

func (n *node) saveManifest(manifest apply.Manifest) error {
	return datadir.WriteChecked(n.getManifestPath(), manifest)
}

// loadHandover ignores a missing or damaged manifest. Recovery then rolls back all segments.
func (n *node) loadHandover() *apply.Handover {
	return apply.NewHandover(datadir.ReadChecked[apply.Manifest](n.getManifestPath()))
}
