package gateway

import "testing"

func TestPolicyWithTransactionColumn(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL + `CREATE VIEW versioned AS SELECT value, xmin FROM counter;
		CREATE FUNCTION create_table(table_name text, policy_clauses text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
			EXECUTE format('CREATE TABLE %1$I AS SELECT 1 AS "}} {"; ALTER TABLE %1$I ENABLE ROW LEVEL SECURITY; GRANT SELECT ON %1$I TO PUBLIC;
				CREATE POLICY visible ON %1$I FOR SELECT USING ("}} {" = 1); CREATE POLICY tested ON %1$I AS RESTRICTIVE %2$s', table_name, policy_clauses);
		END$$;
		SELECT create_table('direct', 'USING (xmin::text::bigint > 0)'),
			create_table('correlated', 'USING (EXISTS (SELECT FROM counter "}}" WHERE value = 1 AND (SELECT correlated.cmin IS NOT NULL)))'),
			create_table('nested', 'USING (EXISTS (TABLE direct))'),
			create_table('for_update', 'FOR UPDATE USING (xmax = 0)'),
			create_table('for_other_role', 'TO pg_monitor USING (xmax = 0)'),
			create_table('unused', 'USING (EXISTS (SELECT value FROM versioned))'),
			create_table('owned', 'USING (xmax = 0)');
		ALTER TABLE owned OWNER TO reader;
		CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM direct); END'`)
	client := r.connect(longWaitKeywords)
	for range 2 { // The second iteration could use cached plans.
		for _, sql := range []string{
			"TABLE direct", "COPY direct TO STDOUT", "TABLE correlated", "TABLE nested", "SELECT count_rows()", "SELECT run_query('TABLE di', 'rect')",
			"SELECT count(*) FROM unused, direct",
		} {
			client.expectInBothProtocols(sql, "!55000 I")
		}
		for _, sql := range []string{
			"TABLE for_update", "TABLE for_other_role", "TABLE unused", "TABLE owned",
			"SELECT count(c.xmin) FROM for_update, pg_class c WHERE relname = 'pg_class'",
		} {
			client.expectInBothProtocols(sql, "1 I")
		}
	}
}
