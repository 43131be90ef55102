package faults_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

func TestTornMapPagesCauseNoSeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: itemFixture, StoreMedium: storefiles.Disk})
	replica := c.Replicas[0]
	testsupport.RequireNoError(t, replica.Stop())
	for _, fork := range []string{"fsm", "vm"} {
		paths, err := filepath.Glob(filepath.Join(replica.StoreDirectory(), "data/base/*/*_"+fork))
		if len(paths) == 0 {
			t.Fatalf("the store has no %s fork: %v", fork, err)
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			testsupport.RequireNoError(t, err)
			for offset := 4096; offset < len(content); offset += 8192 {
				content[offset] ^= 0x55
			}
			testsupport.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	testsupport.RequireNoError(t, replica.Start())
	c.ExecPrimary(t, "CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)")
	c.CompareTables(t)
	pgtest.Exec(t, c.ConnectStore(t, 0), "VACUUM")
	if status := c.GetReplicaStatus(t, 0); status.SeedCount > 0 {
		t.Fatalf("the torn pages caused a seed: %s", status.SeedReason)
	}
	// The statistics that start a seed follow a failed read by up to a second.
	log, err := os.ReadFile(filepath.Join(replica.StoreDirectory(), "postgres.log"))
	if err != nil || strings.Contains(string(log), "page verification failed") {
		t.Fatalf("the store has read a torn page: %v\n%s", err, log)
	}
}
