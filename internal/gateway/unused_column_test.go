package gateway

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestViewWithUnusedTransactionColumn(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL + `CREATE VIEW versioned AS SELECT value, xmin::text AS version FROM counter;
		CREATE VIEW unversioned AS SELECT value FROM versioned;
		CREATE VIEW barrier WITH (security_barrier) AS SELECT value, cmax FROM counter;
		CREATE TABLE parent (value int) PARTITION BY LIST (value); CREATE TABLE child PARTITION OF parent DEFAULT; INSERT INTO parent VALUES (1);
		CREATE VIEW combined AS SELECT value, xmax FROM parent UNION ALL SELECT value, xmax FROM counter;
		CREATE FUNCTION get_field(is_version boolean) RETURNS text LANGUAGE plpgsql
			AS 'BEGIN RETURN (SELECT CASE WHEN is_version THEN version ELSE value::text END FROM versioned); END'`)
	client := r.connect(longWaitKeywords)
	for range 4 { // The sixth execution of a function's statement gets a generic plan.
		for _, sql := range []string{
			"SELECT value FROM versioned", "TABLE unversioned", "SELECT count(*) FROM barrier", "SELECT max(value) FROM combined",
			"COPY (SELECT value FROM versioned) TO STDOUT", "SELECT run_query('TABLE unversioned')",
		} {
			client.expectInBothProtocols(sql, "1 I")
		}
		for _, sql := range []string{
			"TABLE versioned", "SELECT v FROM versioned v", "SELECT to_json(b) FROM barrier b", "SELECT value FROM versioned ORDER BY version",
			"SELECT value FROM combined WHERE xmax = 0", "SELECT count(*) FROM versioned a JOIN versioned b USING (version)",
			"SELECT (SELECT v.version) FROM versioned v", "SELECT c.cmin FROM unversioned, counter c", "SELECT get_field(true)",
		} {
			client.expectInBothProtocols(sql, "!55000 I")
		}
	}
	client.expectWithArguments("SELECT value FROM versioned WHERE value::text <> $1", []string{strings.Repeat("x", 1<<20)}, "1 I")
	client.expect("BEGIN; TABLE unversioned; SHOW debug_print_plan; SELECT xmin FROM counter", "1 off !55000 E")
	client.expect("ROLLBACK", "I")
	client.expectGroup("I", &pgproto3.Parse{Query: "TABLE unversioned"}, &pgproto3.Bind{})
	client.expect("SELECT xmin FROM counter", "!55000 I")

	// The first call caches the query tree, which the second does not show again.
	r.connect(longWaitKeywords).expect("SELECT get_field(false); SELECT run_query('SELECT get_', 'field(true)')", "1 !55000 I")
}
