package schema

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
)

func TestConsecutiveAttachmentsAndIndexRenamesAreReconciledTogether(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE parent (id int PRIMARY KEY, body text) PARTITION BY LIST (id); CREATE INDEX name_1 ON parent (body);
		CREATE TABLE remainder PARTITION OF parent DEFAULT`)
	p.must(p.replay())
	const attach, detach = "ALTER TABLE parent ATTACH PARTITION child_# FOR VALUES IN ", "ALTER TABLE parent DETACH PARTITION child_#"
	for _, template := range []string{
		"CREATE TABLE child_# (id int PRIMARY KEY, body text)", attach + "(#)", detach, attach + "(-#)",
		"DO $rename$ BEGIN EXECUTE 'ALTER INDEX name_# RENAME TO name_' || # + 1; END $rename$;",
	} {
		if count := p.runJoinedLoop(template); count < 1 || count > 10 {
			t.Errorf("40 times %s took %d reconciliations", template, count)
		}
		p.checkMatch()
	}
	for _, template := range []string{detach + ";" + attach + "(#)", detach + ";" + attach + "(#);" + detach} {
		p.runJoinedLoop(template)
		p.checkMatch()
	}
}

func TestNewTablesShareASavepointUntilOneFails(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TYPE mood AS ENUM ('calm')")
	p.must(p.replay())
	p.runJoinedLoop("CREATE TABLE plain_# (id int PRIMARY KEY)")
	const writerCountSQL = "SELECT count(DISTINCT xmin::text) FROM pg_type WHERE starts_with(typname, 'plain_')"
	if writerCount := pgtest.QueryValue[int](t, p.store, writerCountSQL); writerCount != 1 {
		t.Errorf("%d subtransactions have created 40 tables; expected 1", writerCount)
	}
	p.checkMatch()
	p.runJoinedLoop("CREATE TABLE accepted_# (id int PRIMARY KEY); CREATE TABLE refused_# (mood mood) PARTITION BY HASH (mood)")
	const statesSQL = `SELECT format('%s %s', count(*) FILTER (WHERE name ~ 'accepted_' AND state = 'ready'), count(*) FILTER (WHERE name ~ 'refused_' AND reason ~ 'enum'))
		FROM slipstream.table_state, LATERAL (SELECT store_oid::regclass::text) n(name)`
	if counts := pgtest.QueryValue[string](t, p.store, statesSQL); counts != "40 40" {
		t.Errorf("the counts of ready and of refused tables are %s; expected 40 40", counts)
	}
}

func TestJoinedDetachmentSeesAConcurrentlyAttachedPartition(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE first_parent (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE first_child PARTITION OF first_parent DEFAULT;
		CREATE TABLE second_parent (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE second_child (id int PRIMARY KEY)`)
	p.must(p.replay())
	other, err := pgx.ConnectConfig(t.Context(), p.primary.Config())
	p.must(err)
	defer func() { _ = other.Close(t.Context()) }()
	pgtest.Exec(t, other, "BEGIN; ALTER TABLE first_parent DETACH PARTITION first_child")
	p.exec("ALTER TABLE second_parent ATTACH PARTITION second_child DEFAULT")
	p.must(p.replayLog())
	pgtest.Exec(t, other, "ALTER TABLE second_parent DETACH PARTITION second_child; COMMIT")
	p.applyJoinedPayloads()
	p.checkMatch()
}
