package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestLaterCommandHidesNoCatalogWriteFromTheDecoder(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "wal", Fixture: payrollFixture + `
		CREATE FUNCTION get_rate() RETURNS int RETURN 1; CREATE POLICY first ON salary USING (true);
		CREATE TABLE price (id int PRIMARY KEY); INSERT INTO price VALUES (1); ALTER TABLE price ADD amount int DEFAULT 5; ALTER TABLE price ALTER amount DROP DEFAULT`})
	primary := c.ConnectPrimary(t)
	transactions := []string{
		"UPDATE pg_class SET relacl = NULL WHERE relname = 'salary'; ALTER TABLE salary ADD note text",
		"UPDATE pg_proc SET proacl = '{postgres=X/postgres}' WHERE proname = 'get_rate'; CREATE FUNCTION get_fee() RETURNS int RETURN 3",
		`BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM pg_depend WHERE classid = 'pg_policy'::regclass; DELETE FROM pg_policy;
			SAVEPOINT s; CREATE POLICY undone ON price USING (true); ROLLBACK TO s; CREATE POLICY second ON price USING (true); COMMIT`,
	}
	if pgtest.QueryValue[bool](t, primary, "SELECT current_setting('event_triggers', true) IS NOT NULL") {
		transactions = append(transactions, `SET LOCAL event_triggers = off; ALTER TABLE price ALTER amount TYPE int USING amount * 100;
			SET LOCAL event_triggers = on; ALTER TABLE price ADD note text`)
	}
	for _, sql := range transactions {
		c.WaitUntilCaughtUp(t)
		countBefore := c.GetRelayStatus(t, 0).UndescribedCommits
		pgtest.Exec(t, primary, "BEGIN; SAVEPOINT s; UPDATE pg_proc SET proacl = NULL WHERE proname = 'get_rate'; CREATE SCHEMA undone; ROLLBACK TO s; CREATE SCHEMA kept; DROP SCHEMA kept; COMMIT")
		pgtest.Exec(t, primary, sql)
		c.WaitUntilCaughtUp(t)
		if count := c.GetRelayStatus(t, 0).UndescribedCommits - countBefore; count != 1 {
			t.Errorf("%s counts as %d undescribed commits, expected 1", sql, count)
		}
	}
	c.CompareTables(t)
}
