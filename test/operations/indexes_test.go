package operations

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const indexFixture = `
	CREATE TABLE account (id int PRIMARY KEY, code int NOT NULL UNIQUE, email text NOT NULL UNIQUE, balance int, region int);
	INSERT INTO account SELECT n, n, n::text, n, n FROM generate_series(1, 20000) n;
	CREATE INDEX by_balance ON account (balance); CREATE INDEX by_region ON account (region); CREATE INDEX like_pkey ON account (id, region);
	CREATE TABLE entry (id int PRIMARY KEY, code int REFERENCES account (code), amount int) PARTITION BY RANGE (id);
	CREATE TABLE entry_1 PARTITION OF entry FOR VALUES FROM (0) TO (100); CREATE TABLE entry_2 PARTITION OF entry FOR VALUES FROM (100) TO (200);
	CREATE INDEX by_amount ON entry (amount); CREATE INDEX by_code ON entry (code); INSERT INTO entry SELECT n, n, n FROM generate_series(1, 199) n`

func TestIndexSettingsChangeWithoutARestart(t *testing.T) {
	t.Parallel()
	configPath := filepath.Join(t.TempDir(), "replica.toml")
	writeConfig := func(text string) {
		testsupport.RequireNoError(t, os.WriteFile(configPath+".new", []byte(text), 0o600))
		testsupport.RequireNoError(t, os.Rename(configPath+".new", configPath))
	}
	writeConfig(`exclude-index = ["public.by_amount", "account_*", "mistyped"]`)
	c := clustertest.Start(t, clustertest.Options{Fixture: indexFixture, ReplicaArguments: []string{"--config", configPath},
		ConfigureNode: func(node *cluster.NodeConfig) {
			if node.Role == cluster.RoleReplica && node.Index == 1 {
				node.Arguments = append(node.Arguments, "--exclude-index", "by_region")
			}
		}})
	replica, adminURL := c.Replicas[0], c.Replicas[0].AdminURL()
	waitForIndexes := func(replicaIndex int, expected ...string) {
		t.Helper()
		reader := c.ConnectReplicaWithLongWait(t, replicaIndex)
		pgtest.WaitUntil(t, fmt.Sprint("the replica's optional indexes are ", expected), func() bool {
			return pgtest.QueryValue[string](t, reader, `SELECT concat(string_agg(relname, ' ' ORDER BY relname)) FROM pg_class
				WHERE relkind = 'i' AND relnamespace = 'public'::regnamespace AND relname !~ 'pkey|code_key'`) == strings.Join(expected, " ")
		})
	}
	waitForStates := func(expected map[string]admin.IndexState) (report admin.IndexReport) {
		t.Helper()
		pgtest.WaitUntil(t, fmt.Sprint("the report has the states ", expected), func() bool {
			report = runJSON[struct {
				Replicas []struct{ Result admin.IndexReport }
			}](t, 0, "indexes", "--admin-url", adminURL).Replicas[0].Result
			states := map[string]admin.IndexState{}
			for _, index := range report.Indexes {
				if name := strings.TrimPrefix(index.Name, "public."); expected[name] != "" {
					states[name] = index.State
				}
			}
			return maps.Equal(states, expected)
		})
		return report
	}
	checkLog := func(text string, expectedCount int) {
		t.Helper()
		log, err := os.ReadFile(replica.LogPath())
		if count := strings.Count(string(log), text); err != nil || count != expectedCount {
			t.Errorf("the replica's log has %q %d times (%v), expected %d", text, count, err, expectedCount)
		}
	}

	// Neither the seed, nor later DDL, nor a copy builds an excluded index.
	c.ExecPrimary(t, "CREATE TABLE entry_3 PARTITION OF entry FOR VALUES FROM (200) TO (300); ALTER TABLE entry ADD note text")
	c.CompareTables(t)
	expectOutput(t, []string{"resync", "account", "--admin-url", adminURL}, 0)
	waitForIndexes(0, "by_balance", "by_region", "entry_1_code_idx", "entry_2_code_idx", "entry_3_code_idx")
	checkLog("excluded an index", 0)
	expectOutput(t, []string{"verify", "--admin-url", adminURL}, 0)

	c.ExecPrimary(t, "UPDATE account SET balance = 0 WHERE id % 100 = 0; UPDATE entry SET amount = 0")
	c.WaitUntilCaughtUp(t)
	reader := c.ConnectReplicaWithLongWait(t, 0)
	pgtest.Exec(t, reader, "SET enable_seqscan = off; SET enable_sort = off; SET enable_incremental_sort = off")
	pgtest.Exec(t, reader, "SELECT FROM account ORDER BY id, region LIMIT 1")
	pgtest.Exec(t, reader, "SELECT FROM account WHERE region = 7 UNION ALL SELECT FROM entry_2 WHERE code = 150")
	testsupport.RequireNoError(t, reader.Close(t.Context()))
	report := waitForStates(map[string]admin.IndexState{
		"by_region": admin.IndexUsed, "by_code": admin.IndexUsed, "by_balance": admin.IndexUnused, "by_amount": admin.IndexExcluded,
		"like_pkey": admin.IndexUncertain, "account_email_key": admin.IndexExcluded, "account_pkey": admin.IndexRequired, "account_code_key": admin.IndexRequired,
	})
	if !slices.Equal(report.UnmatchedPatterns, []string{"mistyped"}) {
		t.Errorf("the unmatched patterns are %q, expected only mistyped", report.UnmatchedPatterns)
	}
	expectOutput(t, []string{"indexes", "--admin-url", adminURL}, 0, "1 of 9 indexes", "public.by_balance\n", "because a foreign key refers to it")

	// A flag overrides the file, and a clone builds the indexes that its peer has excluded.
	_, err := c.AddReplica()
	testsupport.RequireNoError(t, err)
	c.AwaitReady(t)
	waitForIndexes(1, "account_email_key", "by_balance", "entry_1_amount_idx", "entry_1_code_idx", "entry_2_amount_idx", "entry_2_code_idx", "entry_3_amount_idx", "entry_3_code_idx")

	writeConfig(`exclude-index = ["by_balance", "by_code", "by_amount", "account_email_key"]
		replica-index = ["CREATE INDEX own ON account (region, balance)", "CREATE INDEX by_balance ON account (balance DESC)"]`)
	waitForIndexes(0, "by_region", "own")
	pgtest.WaitUntil(t, "the job of the second index has failed", func() bool { return len(c.GetReplicaStatus(t, 0).SchemaProblems) > 0 })
	expectOutput(t, []string{"status", "--admin-url", adminURL}, 0, "the primary has an index with the name by_balance")

	// An invalid file changes nothing. A renamed index leaves its pattern, and one that becomes the key is built.
	writeConfig(`replica-index = ["DROP TABLE account"]`)
	pgtest.WaitUntil(t, "the replica rejects the file", func() bool {
		return strings.Contains(cluster.ReadLogTail(replica.LogPath(), 1<<20), "a changed file is invalid")
	})
	c.ExecPrimary(t, `ALTER INDEX by_balance RENAME TO by_funds; ALTER TABLE account REPLICA IDENTITY USING INDEX account_email_key;
		UPDATE account SET id = -id WHERE id < 50`)
	waitForIndexes(0, "account_email_key", "by_funds", "by_region", "own")
	waitForStates(map[string]admin.IndexState{"account_email_key": admin.IndexRequired, "by_code": admin.IndexExcluded})

	writeConfig(`exclude-index = ["entry_*"]`)
	waitForIndexes(0, "account_email_key", "by_funds", "by_region")
	c.CompareTables(t)
	checkLog("starting a replica", 1)

	writeConfig(`exclude-index = ["public."]`)
	expectOutput(t, []string{"replica", "--config", configPath, "--relay", c.Relays[0].ListenAddress, "--primary", c.PrimaryDSN, "--data-dir", t.TempDir()}, 2, `index pattern "public."`)
}
