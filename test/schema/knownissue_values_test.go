package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// compareValue returns an error if the replica answers sql, but not as the primary does.
func compareValue(t *testing.T, c *clustertest.Cluster, sql string) error {
	waitForCopies(t, c)
	expected := pgtest.QueryValue[string](t, c.ConnectPrimary(t), sql)
	var actual string
	if err := connectReplica(t, c).QueryRow(t.Context(), sql).Scan(&actual); err == nil && actual != expected {
		return fmt.Errorf("%s returned %s, expected %s", sql, actual, expected)
	}
	return nil
}

func TestKnownIssueWriterRedefinesUTC(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE TABLE event (id int PRIMARY KEY, moment timestamptz, local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'UTC') STORED);
		CREATE TABLE named (id int PRIMARY KEY, moment timestamptz, local timestamp GENERATED ALWAYS AS (moment AT TIME ZONE 'Etc/UTC') STORED)`})
	c.ExecPrimary(t, "SET LOCAL TimeZone = 'UTC+3'; INSERT INTO event VALUES (1, 'epoch'); INSERT INTO named VALUES (1, 'epoch')")
	testsupport.RequireNoError(t, compareValue(t, c, "SELECT local::text FROM named"))
	err := compareValue(t, c, "SELECT local::text FROM event")
	if pgtest.QueryValue[bool](t, c.ConnectPrimary(t), "SELECT current_setting('server_version_num')::int < 180000") {
		testsupport.RequireNoError(t, err)
	} else {
		testsupport.ExpectKnownIssue(t, "A writer's time zone redefines UTC", "expected 1969-12-31 21:00:00", err)
	}
}

func TestKnownIssueApplyConvertsValueThatViolatesItsModifier(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE TABLE price (amount numeric(10, 2) PRIMARY KEY); INSERT INTO price VALUES (1.5);
		CREATE TABLE archive (amount numeric(10, 4) PRIMARY KEY);
		UPDATE pg_attribute SET atttypmod = atttypmod + 2 WHERE attrelid = 'price'::regclass AND attname = 'amount'`})
	c.ExecPrimary(t, "INSERT INTO archive TABLE price")
	err := compareValue(t, c, "SELECT amount::text FROM archive")
	testsupport.ExpectKnownIssue(t, "A value that violates its type modifier reaches another table", "returned 1.5000, expected 1.50$", err)
}

// The primary stores the 128 values of 64 bytes in pg_attribute, and could not write them into a row either.
func TestKnownIssueSeedRefusesRowThatItsAddedDefaultsMakeTooLarge(t *testing.T) {
	t.Parallel()
	fixture := "CREATE TABLE wide (id int PRIMARY KEY); INSERT INTO wide VALUES (1);"
	for index := range 128 {
		fixture += fmt.Sprintf("ALTER TABLE wide ADD label_%d name DEFAULT 'a';", index)
	}
	c := clustertest.Start(t, clustertest.Options{Fixture: fixture})
	c.WaitUntilCaughtUp(t)
	_, err := connectReplica(t, c).Exec(t.Context(), "TABLE wide")
	testsupport.ExpectKnownIssue(t, "A row that added defaults make too large cannot be copied", "row is too big", err)
}
