package schema

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func TestKnownNeedlessCopies(t *testing.T) {
	t.Parallel()
	const issue = "Copies that wait or repeat"
	c := clustertest.Start(t, clustertest.Options{AllowsRepairs: true, RefusesKeylessTables: true, Fixture: `
		CREATE TABLE tag (name text PRIMARY KEY, label varchar(3) GENERATED ALWAYS AS (upper(name)) STORED); INSERT INTO tag VALUES ('abc');
		CREATE TYPE pair AS (a int, b int); CREATE TABLE loaded (id int PRIMARY KEY, value pair);
		CREATE TABLE signature (id int PRIMARY KEY, argument_types oidvector)`})
	countCopies := func() int {
		log, err := os.ReadFile(c.Replicas[0].LogPath())
		testsupport.RequireNoError(t, err)
		return bytes.Count(log, []byte("copying tables"))
	}
	checkNoCopy := func(table, sql string) error {
		expected := countCopies()
		c.ExecPrimary(t, sql)
		c.CompareTables(t)
		if actual := countCopies(); actual != expected {
			return fmt.Errorf("table %s was copied: the replica has made %d copies, expected %d", table, actual, expected)
		}
		return nil
	}
	testsupport.RequireNoError(t, checkNoCopy("tag", "ALTER TABLE tag ALTER label TYPE varchar(9)"))
	testsupport.RequireNoError(t, checkNoCopy("tag", "ALTER TABLE tag ALTER label TYPE varchar(10)"))
	if c.GetRelayStatus(t, 0).Source == "wal" { // Only the WAL decoder delivers the rows of a load without a key.
		const loadSQL = `TRUNCATE loaded; ALTER TABLE loaded DROP CONSTRAINT loaded_pkey;
			INSERT INTO loaded VALUES (1, (2, 3)); ALTER TABLE loaded ADD PRIMARY KEY (id)`
		testsupport.RequireNoError(t, checkNoCopy("loaded", loadSQL))
		c.ExecPrimary(t, "ALTER TYPE pair DROP ATTRIBUTE b, ADD ATTRIBUTE c int")
		c.CompareTables(t)
		testsupport.RequireNoError(t, checkNoCopy("loaded", loadSQL))
		testsupport.ExpectKnownIssue(t, issue, "loaded was copied",
			checkNoCopy("loaded", "ALTER TABLE loaded ADD doubled int GENERATED ALWAYS AS (id * 2) STORED"))
	}
	for id := range 2 {
		testsupport.ExpectKnownIssue(t, issue, "signature was copied", checkNoCopy("signature", fmt.Sprintf("INSERT INTO signature VALUES (%d, '')", id)))
	}
	checkUndisturbed(t, c)
}
