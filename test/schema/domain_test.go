package schema

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// formatOutcome returns the rows of a query, or its error.
func formatOutcome(t *testing.T, conn *pgx.Conn, sql string) string {
	rows, _ := conn.Query(t.Context(), sql, pgx.QueryExecModeExec) // CollectRows returns the error.
	lines, err := pgx.CollectRows(rows, pgx.RowTo[*string])
	if err != nil {
		return err.Error()
	}
	outcome := ""
	for _, line := range lines {
		if line != nil {
			outcome += *line
		}
		outcome += "\n"
	}
	return outcome
}

func TestDomainConstraintsFailAsOnThePrimary(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		// Each storage class of a type has its own receive function. An outer join stores NULL in spite of the constraint.
		const insertSQL = `INSERT INTO item SELECT %[1]d, 1, 2, 'a', gen_random_uuid(), 0.5, '{3}', '(4,b)';
			INSERT INTO item SELECT %[1]d + 1, quantity, portion, label, token, ratio, ARRAY[quantity], ROW(quantity, (line).label)::line_item
			FROM (SELECT) one LEFT JOIN item ON false;`
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `
			CREATE FUNCTION is_small(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 < 10; END';
			CREATE DOMAIN quantity AS int NOT NULL; CREATE DOMAIN portion AS quantity CHECK (is_small(VALUE)); CREATE DOMAIN label AS text;
			CREATE DOMAIN token AS uuid NOT NULL; CREATE DOMAIN ratio AS float4 NOT NULL; CREATE DOMAIN tag AS label;
			CREATE TYPE line_item AS (quantity quantity, label label);
			CREATE TABLE item (id int PRIMARY KEY, quantity quantity, portion portion, label tag, token token, ratio ratio,
				sizes quantity[], line line_item);` + fmt.Sprintf(insertSQL, 10)})
		primary, reader := c.ConnectPrimary(t), connectReplica(t, c)
		version := pgtest.QueryValue[int](t, primary, "SELECT current_setting('server_version_num')::int / 10000")
		queries := []string{"SELECT (NULL::%s)::text", "SELECT '{NULL}'::%s[]::text",
			"SELECT concat(typnotnull) FROM pg_type WHERE oid = '%s'::regtype"}
		if version >= 16 {
			queries = append(queries, "SELECT pg_input_error_info(value, '%s[]')::text FROM unnest(ARRAY['{NULL}', '{1}', '{11}']) value")
		}
		if version >= 17 {
			queries = append(queries,
				"SELECT JSON_VALUE(body, '$' RETURNING %s DEFAULT '0' ON ERROR)::text FROM unnest('{1,11,\"null\"}'::jsonb[]) body",
				"SELECT value::text FROM JSON_TABLE('[1, null, 11]', '$[*]' COLUMNS (value %s PATH '$' DEFAULT '0' ON ERROR))",
				`SELECT jsonb_populate_record_valid(NULL::line_item, '{"%s": null}')::text`)
		}
		for _, migration := range []string{
			fmt.Sprintf(insertSQL, 20) + "UPDATE item SET id = id + 100",
			"CREATE DOMAIN share AS portion; CREATE TABLE joined AS SELECT n, share FROM generate_series(1, 20000) n " +
				"LEFT JOIN (SELECT 1::share) s ON n = 1; ALTER TABLE joined ADD PRIMARY KEY (n)",
			"DELETE FROM item; ALTER TABLE item DROP line; ALTER DOMAIN label SET NOT NULL; ALTER TABLE item ADD line line_item;" +
				fmt.Sprintf(insertSQL, 30),
			`CREATE TABLE altered (id int PRIMARY KEY, amount int); INSERT INTO altered VALUES (1, 1);
				CREATE VIEW listed AS SELECT id FROM altered; CREATE TYPE parcel AS (id int)`,
			`ALTER TABLE altered ALTER amount TYPE quantity, ADD label tag DEFAULT 'a', ADD twice portion GENERATED ALWAYS AS (id * 2) STORED;
				CREATE OR REPLACE VIEW listed AS SELECT id, label FROM altered;
				ALTER TYPE parcel ADD ATTRIBUTE amount quantity; ALTER TABLE altered ADD parcel parcel DEFAULT '(1,2)'`,
			"ALTER DOMAIN quantity DROP NOT NULL; DROP DOMAIN token CASCADE",
		} {
			c.ExecPrimary(t, migration)
			c.CompareTables(t)
			primary = c.ConnectPrimary(t) // An older session keeps the cached constraints of a derived domain.
			for _, domain := range []string{"quantity", "portion", "label", "tag"} {
				for _, query := range queries {
					sql := fmt.Sprintf(query, domain)
					if expected, actual := formatOutcome(t, primary, sql), formatOutcome(t, reader, sql); actual != expected {
						t.Errorf("after %.40s, %s gives %q, expected %q", migration, sql, actual, expected)
					}
				}
				sendBinaryNull := func(conn *pgx.Conn) string {
					return fmt.Sprint(conn.PgConn().ExecParams(t.Context(), "SELECT $1::"+domain, [][]byte{nil}, nil, []int16{1}, nil).Read().Err)
				}
				if expected, actual := sendBinaryNull(primary), sendBinaryNull(reader); actual != expected {
					t.Errorf("after %.40s, a binary NULL of %s gives %s, expected %s", migration, domain, actual, expected)
				}
			}
		}
		checkUndisturbed(t, c)
	})
}
