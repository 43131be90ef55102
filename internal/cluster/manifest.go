package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"slipstream/internal/datadir"
)

// ManifestFileName is the name of the Manifest's file in a cluster's directory.
const ManifestFileName = "cluster.json"

// Manifest tells other programs how to reach a cluster's nodes. It holds passwords.
type Manifest struct {
	Primary  PrimaryEntry `json:"primary"`
	Relays   []NodeEntry  `json:"relays"`
	Replicas []NodeEntry  `json:"replicas"`
	Routers  []NodeEntry  `json:"routers"`
}

// PrimaryEntry describes the primary.
type PrimaryEntry struct {
	DSN string `json:"dsn"`
}

// NodeEntry describes a relay, a replica or a router. A relay has no DSN.
type NodeEntry struct {
	DSN      string   `json:"dsn,omitempty"`
	PID      int      `json:"pid"`
	AdminURL string   `json:"admin_url"`
	Command  []string `json:"command"`
}

// GetManifest describes the cluster as it is now.
func (c *Cluster) GetManifest() Manifest {
	manifest := Manifest{Primary: PrimaryEntry{DSN: c.PrimaryDSN}, Relays: []NodeEntry{}, Replicas: []NodeEntry{}, Routers: []NodeEntry{}}
	for _, node := range c.Relays {
		manifest.Relays = append(manifest.Relays, NodeEntry{PID: node.PID(), AdminURL: node.AdminURL(), Command: node.Command()})
	}
	for _, node := range c.Replicas {
		manifest.Replicas = append(manifest.Replicas, NodeEntry{DSN: node.DSN(), PID: node.PID(), AdminURL: node.AdminURL(), Command: node.Command()})
	}
	for _, node := range c.Routers {
		manifest.Routers = append(manifest.Routers, NodeEntry{DSN: node.DSN(), PID: node.PID(), AdminURL: node.AdminURL(), Command: node.Command()})
	}
	return manifest
}

// ManifestPath returns the file that WriteManifest writes.
func (c *Cluster) ManifestPath() string { return filepath.Join(c.Directory, ManifestFileName) }

// WriteManifest writes the manifest atomically. Start, Stop and Kill remove it.
func (c *Cluster) WriteManifest() error { return datadir.WriteJSON(c.ManifestPath(), c.GetManifest()) }

func (c *Cluster) removeManifest() error {
	if err := os.Remove(c.ManifestPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ReadManifest reads a manifest. path names the file or the cluster's directory.
func ReadManifest(path string) (Manifest, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, ManifestFileName)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return Manifest{}, fmt.Errorf("read the cluster manifest: %w", err)
	}
	var manifest Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return Manifest{}, fmt.Errorf("parse %s: %w", path, err)
	}
	return manifest, nil
}
