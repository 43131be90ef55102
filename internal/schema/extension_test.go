package schema

import "testing"

func TestPrivilegesOfExtensionMembers(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE alice LOGIN; CREATE EXTENSION pg_buffercache; GRANT SELECT ON pg_buffercache TO alice;
		CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1); ALTER EXTENSION pg_buffercache ADD TABLE added`)
	p.run("CREATE EXTENSION pg_trgm; REVOKE ALL ON FUNCTION show_trgm FROM PUBLIC")
	for range 2 {
		p.checkSameResult(`SELECT concat(has_table_privilege('alice', 'pg_buffercache', 'SELECT'),
			has_function_privilege('alice', 'show_trgm(text)', 'EXECUTE'), show_trgm('a'), (TABLE added))`)
		p.seed(p.reader)
	}
	p.run("DROP EXTENSION pg_buffercache, pg_trgm")
	p.checkMatch()
}
