package schema

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func TestBackfillsBeforeNotNullNeedNoCopy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE account (id int PRIMARY KEY, note text); INSERT INTO account SELECT generate_series(1, 50000);" +
		"CREATE TABLE zoned (id int PRIMARY KEY, local timestamp GENERATED ALWAYS AS (to_timestamp(id) AT TIME ZONE 'UTC') STORED); INSERT INTO zoned SELECT id FROM account"})
	const backfillSQL = `ALTER TABLE account ADD a int, ADD b text; UPDATE account SET a = id; INSERT INTO account VALUES (0);
		DELETE FROM account WHERE id = 1; UPDATE account SET id = -2 WHERE id = 2; UPDATE account SET a = 0 WHERE id = 0; UPDATE account SET b = id;
		ALTER TABLE account ALTER a SET NOT NULL, ALTER b SET NOT NULL`
	c.ExecPrimary(t, backfillSQL)
	c.ExecPrimary(t, strings.ReplaceAll(backfillSQL, "account", "zoned"))
	c.CompareTables(t)
	log, err := os.ReadFile(c.Replicas[0].LogPath())
	testsupport.RequireNoError(t, err)
	if bytes.Contains(log, []byte("SQLSTATE 23502")) {
		t.Error("the catch-up has failed with a NOT NULL violation, so the table was copied")
	}
}
