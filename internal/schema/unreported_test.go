package schema

import (
	"fmt"
	"strings"
	"testing"
)

func TestCommandsFollowExplainAnalyzeBeforeAudit(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE SCHEMA other")
	for index, command := range []string{
		"ALTER TABLE @ ADD PRIMARY KEY (id)",
		"ALTER TABLE @ ADD number serial PRIMARY KEY",
		"ALTER TABLE @ DROP amount",
		"ALTER TABLE @ ALTER amount TYPE text",
		"ALTER TABLE @ RENAME amount TO total",
		"ALTER TABLE @ SET SCHEMA other; ALTER TABLE other.@ SET SCHEMA public",
		"GRANT SELECT (id) ON @ TO PUBLIC; CREATE INDEX ON @ (id); CREATE INDEX ON @ (amount)",
		"SAVEPOINT s; CREATE INDEX ON @ (id); ROLLBACK TO s",
		"COMMENT ON TABLE @ IS 'report'",
		"CREATE POLICY positive ON @ USING (id > 0)",
		"CREATE VIEW @_view AS TABLE @",
		"CREATE FUNCTION @_count(@[]) RETURNS int LANGUAGE sql AS 'SELECT 1'",
		"CREATE TABLE @_child (PRIMARY KEY (id)) INHERITS (@)",
		"CREATE TABLE @_parent (id int, amount int) PARTITION BY LIST (id); ALTER TABLE @_parent ATTACH PARTITION @ DEFAULT",
		"EXPLAIN ANALYZE CREATE MATERIALIZED VIEW @_cache AS TABLE @; COMMIT; ALTER MATERIALIZED VIEW @_cache REPLICA IDENTITY FULL; CREATE VIEW @_view AS TABLE @_cache",
		"EXPLAIN ANALYZE CREATE MATERIALIZED VIEW @_cache AS TABLE @; COMMIT; REFRESH MATERIALIZED VIEW @_cache; CREATE VIEW @_view AS TABLE @_cache",
	} {
		for variant, separator := range []string{"", "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ;"} {
			p.exec(strings.ReplaceAll("BEGIN; EXPLAIN ANALYZE CREATE TABLE @ AS SELECT 1 AS id, 2 AS amount;"+separator+command+"; COMMIT", "@", fmt.Sprintf("t_%d_%d", index, variant)))
		}
	}
	p.must(p.replay())
	p.run(strings.Join(p.queryLines(p.primary,
		"SELECT format('ALTER TABLE %I REPLICA IDENTITY FULL', tablename) FROM pg_tables WHERE schemaname = 'public'"), ";"))
	p.copyTables()
	for _, view := range p.queryLines(p.primary, "SELECT matviewname::text FROM pg_matviews") {
		p.checkSameResult("SELECT v::text FROM " + strings.Replace(view, "cache", "view", 1) + " v")
		p.run("DROP MATERIALIZED VIEW " + view + " CASCADE")
	}
	p.checkMatch()
}
