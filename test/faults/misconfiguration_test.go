package faults_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

func TestMisconfigurationKeepsTheStore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: failoverFixture, StoreMedium: storefiles.Disk, ReplicaArguments: []string{"--drain-delay", "0s"}})
	foreignRelay := clustertest.Start(t, clustertest.Options{ReplicaCount: -1}).Relays[0]
	replica := c.Replicas[0]
	config, dataDirectory := replica.NodeConfig, filepath.Join(replica.StoreDirectory(), "data")
	changeMode := func(path string, mode os.FileMode) (undo func() error) {
		info, err := os.Stat(path)
		testsupport.RequireNoError(t, errors.Join(err, os.Chmod(path, mode)))
		return func() error { return os.Chmod(path, info.Mode()) }
	}
	resetConfig := func() error { replica.NodeConfig = config; return nil }
	for _, test := range []struct {
		name, expectedMessage string
		misconfigure          func() (undo func() error)
	}{
		{"directory mode", "invalid permissions", func() func() error { return changeMode(dataDirectory, 0o755) }},
		{"unreadable file", "Permission denied", func() func() error { return changeMode(filepath.Join(dataDirectory, "global/pg_control"), 0) }},
		{"WAL size", "min_wal_size", func() func() error {
			replica.StoreSettings = clustertest.GetSmallSettings(map[string]string{"min_wal_size": "80MB"})
			return resetConfig
		}},
		{"store's login rules", "hba_file cannot be changed", func() func() error {
			path := filepath.Join(replica.StoreDirectory(), "reject.conf")
			testsupport.RequireNoError(t, os.WriteFile(path, []byte("local all all reject\n"), 0o644))
			replica.StoreSettings = clustertest.GetSmallSettings(map[string]string{"hba_file": path})
			return resetConfig
		}},
		{"library for each session", "an empty store refuses logins", func() func() error {
			replica.StoreSettings = clustertest.GetSmallSettings(map[string]string{"local_preload_libraries": "lib/auto_explain"})
			return resetConfig
		}},
		{"older programs", "correct --pg-bin", func() func() error {
			path := filepath.Join(dataDirectory, "PG_VERSION")
			version, err := os.ReadFile(path)
			testsupport.RequireNoError(t, errors.Join(err, os.WriteFile(path, []byte("99\n"), 0o600)))
			return func() error { return os.WriteFile(path, version, 0o600) }
		}},
		{"relay of another database", "but the relay follows", func() func() error {
			replica.RelayAddresses = []string{foreignRelay.ListenAddress}
			return resetConfig
		}},
	} {
		testsupport.RequireNoError(t, errors.Join(replica.Stop(), os.Truncate(replica.LogPath(), 0)))
		undo := test.misconfigure()
		testsupport.RequireNoError(t, replica.Start())
		var log []byte
		pgtest.WaitUntil(t, "the replica reports the "+test.name, func() bool {
			log, _ = os.ReadFile(replica.LogPath())
			return strings.Contains(string(log), test.expectedMessage) || strings.Contains(string(log), "has to seed")
		})
		if strings.Contains(string(log), "has to seed") {
			t.Fatalf("%s: the replica discards its store:\n%s", test.name, log)
		}
		replica.Kill()
		testsupport.RequireNoError(t, errors.Join(undo(), replica.Start()))
		c.CompareTables(t)
		if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 {
			t.Fatalf("%s: the replica has seeded: %s", test.name, status.SeedReason)
		}
	}
}

func TestStoreThatCannotStartStaysUntilASeedIsPossible(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: failoverFixture, StoreMedium: storefiles.Disk, ReplicaArguments: []string{"--drain-delay", "0s"}})
	replica := c.Replicas[0]
	pgtest.WaitUntil(t, "the replica has a durable position", func() bool { return c.GetReplicaStatus(t, 0).DurableLSN != 0 })
	directory := filepath.Join(replica.StoreDirectory(), "data", "pg_notify")
	testsupport.RequireNoError(t, errors.Join(replica.Stop(), c.Relays[0].Stop(), os.Rename(directory, directory+".moved"), os.Truncate(replica.LogPath(), 0), replica.Start()))
	pgtest.WaitUntil(t, "the replica has judged its store", func() bool {
		log, _ := os.ReadFile(replica.LogPath())
		return strings.Contains(string(log), "keeps its store") || strings.Contains(string(log), "has to seed")
	})
	if position := c.GetReplicaStatus(t, 0).DurableLSN; position != 0 {
		t.Errorf("a store that cannot start reports the durable position %s", position)
	}
	replica.Kill()
	testsupport.RequireNoError(t, errors.Join(os.Rename(directory+".moved", directory), c.Relays[0].Start(), replica.Start()))
	c.CompareTables(t)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 0 {
		t.Errorf("the replica has seeded: %s", status.SeedReason)
	}
}
