package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// A rolled-back version of a pg_class row is vacuumed, and the same transaction reuses its item pointer.
// A walsender that has PostgreSQL's bug 19555 then fails at a row of that table.
func TestUndecodableTransactionCausesNoSeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: `
		CREATE TABLE target (id int PRIMARY KEY); CREATE TABLE item (id int PRIMARY KEY, code int); INSERT INTO item VALUES (1, 0), (2, 0), (3, NULL);
		CREATE TABLE emptied (id int PRIMARY KEY); INSERT INTO emptied VALUES (1); CREATE TABLE clustered (id int PRIMARY KEY);
		CREATE TABLE untouched (id int PRIMARY KEY); INSERT INTO untouched VALUES (1)`})
	writer, store := c.ConnectPrimary(t), c.ConnectStore(t, 0)
	const (
		pointerSQL = "SELECT ctid::text FROM pg_class WHERE relname = 'renamed'"
		versionSQL = "SELECT xmin::text FROM public.untouched"
		vacuumSQL  = "VACUUM (INDEX_CLEANUP on) pg_class"
	)
	seededVersion := pgtest.QueryValue[string](t, store, versionSQL)
	pgtest.WaitUntil(t, "the item pointer is reused", func() bool {
		pgtest.Exec(t, writer, "ROLLBACK")
		c.ExecPrimary(t, vacuumSQL)
		pgtest.Exec(t, writer, "BEGIN; UPDATE item SET code = id; SAVEPOINT a; DELETE FROM untouched; ALTER TABLE target RENAME TO renamed")
		discarded := pgtest.QueryValue[string](t, writer, pointerSQL)
		pgtest.Exec(t, writer, "ROLLBACK TO a")
		c.ExecPrimary(t, vacuumSQL)
		pgtest.Exec(t, writer, "COMMENT ON TABLE item IS 'a later command'; INSERT INTO target VALUES (1); ALTER TABLE target RENAME TO renamed")
		return pgtest.QueryValue[string](t, writer, pointerSQL) == discarded
	})
	// The view's description is stored out of line, and CLUSTER removes the file that the insert has written.
	pgtest.Exec(t, writer, fmt.Sprintf(`ALTER TABLE item ADD UNIQUE (code), ALTER code SET NOT NULL; TRUNCATE emptied;
		CREATE TABLE created (id int PRIMARY KEY); INSERT INTO created VALUES (1); CREATE VIEW long AS SELECT '%s'::text;
		INSERT INTO clustered VALUES (1); CLUSTER clustered USING clustered_pkey; COMMIT`,
		pgtest.QueryValue[string](t, writer, "SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1000) n")))
	c.ExecPrimary(t, "INSERT INTO renamed VALUES (2)")
	c.CompareTables(t)
	if pgtest.QueryValue[int](t, writer, "SELECT current_setting('server_version_num')::int") < 150000 {
		return // The relay cannot read that WAL format, so the replica seeds.
	}
	checkUndisturbed(t, c)
	checkSameOutcomes(t, c, "NONE", "TABLE long")
	if version := pgtest.QueryValue[string](t, store, versionSQL); version != seededVersion {
		t.Errorf("the row of table untouched has xmin %s, expected %s and no copy", version, seededVersion)
	}
}
