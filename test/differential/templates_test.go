package differential

// grammar has the alternatives of each placeholder that does not name an object of the catalog. An alternative that is listed twice is drawn twice as often.
//
// A placeholder such as {table} selects a relation, to which later ones such as {same} and {column} refer.
// {from_table} selects one without naming it. {value} has the type of the latest {column} or {type}.
var grammar = map[string][]string{
	"statement": {"{create}", "{create}", "{alter}", "{alter}", "{alter}", "{write}", "{write}", "{write}", "{write}", "{access}", "{access}"},
	"create": {
		"{create_table}", "{create_table}", "{create_table}", "{create_view}", "{create_view}", "{create_view}", "{create_view}", "{create_policy}", "{create_policy}",
		"CREATE TABLE {new} PARTITION OF {partitioned} {bound}", "CREATE TABLE {new} PARTITION OF {partitioned} {bound}",
		"CREATE TABLE {new} ({name} {type}) INHERITS ({table}); ALTER TABLE {same_new} REPLICA IDENTITY FULL",
		"CREATE TABLE {new} AS SELECT * FROM {table}; ALTER TABLE {same_new} ADD PRIMARY KEY ({key})",
		"CREATE MATERIALIZED VIEW {new} AS {from_table}SELECT {key}, {expression} AS {name} FROM {same}; CREATE UNIQUE INDEX ON {same_new} ({key})",
		"CREATE INDEX ON {table} ({column})", "CREATE INDEX ON {table} (({expression})) WHERE {predicate}",
		"CREATE SCHEMA {name}; GRANT USAGE ON SCHEMA {same_name} TO {grantee}",
		"CREATE TYPE {new} AS ENUM ('open', 'Closed', 'it''s')", "CREATE TYPE {new} AS ({name} {type}, {name} {type})", "CREATE TYPE {new} AS RANGE (SUBTYPE = float8)",
		"CREATE DOMAIN {new} AS {type} CHECK (VALUE::text <> {value})",
		"CREATE FUNCTION {new}(input text) RETURNS text {function_body}", "CREATE FUNCTION {new}(input text) RETURNS text {function_body}",
		"CREATE EXTENSION {extension} SCHEMA {schema}",
	},
	"create_table": {
		"CREATE TABLE {new} ({name} {key_type} PRIMARY KEY, {columns})", "CREATE TABLE {new} ({name} {key_type} PRIMARY KEY, {columns})",
		"CREATE TABLE {new} (id bigserial PRIMARY KEY, {columns})",
		"CREATE TABLE {new} (id int, {columns}); ALTER TABLE {same_new} REPLICA IDENTITY FULL",
		"CREATE TABLE {new} (id int PRIMARY KEY, {columns}) PARTITION BY RANGE (id); CREATE TABLE {schema}.{name} PARTITION OF {same_new} FOR VALUES FROM (0) TO (10)",
	},
	"columns":   {"{name} {type}, {name} {type}", "{name} {type} DEFAULT {value}, {columns}", `{name} text COLLATE "C", {name} numeric(40, 2), {columns}`},
	"key_type":  {"int", "bigint", "numeric", "text"},
	"bound":     {"FOR VALUES FROM (0) TO (10)", "FOR VALUES FROM (10) TO (30)", "FOR VALUES FROM (30) TO (MAXVALUE)", "DEFAULT"},
	"extension": {"citext", "hstore", "ltree"},
	"create_view": {
		"CREATE VIEW {new} {view_option} AS SELECT * FROM {relation} WHERE {predicate}",
		"CREATE VIEW {new} {view_option} AS {from_relation}SELECT {key}, {expression} AS {name}, {expression} AS {name} FROM {same}",
		"CREATE VIEW {new} AS {from_table}SELECT a.{key}, count(*) FROM {same} a JOIN (SELECT * FROM {same} WHERE {key}::text < '11') b USING ({column}) WHERE length(a.{key}::text) < 3 GROUP BY 1",
		"CREATE VIEW {new} AS {from_relation}SELECT {key}::text AS {name} FROM {same} UNION ALL {from_table}SELECT {column}::text FROM {same} WHERE {predicate}",
	},
	"view_option":   {"", "", "WITH (security_barrier)", "WITH (security_invoker)"},
	"create_policy": {"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY {name} ON {same} {policy_kind} TO {grantee} USING ({policy_predicate})"},
	"policy_kind":   {"", "", "FOR SELECT", "AS RESTRICTIVE", "FOR UPDATE"},
	"policy_predicate": {
		"{predicate}", "{predicate}", "{column}::text = current_user", "{column} = current_setting('app.tenant', true)::text", "pg_has_role('role_1', 'MEMBER') OR {predicate}",
	},
	"function_body": {
		"LANGUAGE sql IMMUTABLE RETURN upper(input)", "LANGUAGE sql STRICT AS 'SELECT input || current_user' SECURITY DEFINER",
		"LANGUAGE plpgsql STABLE SET TimeZone = 'Asia/Tokyo' AS $$ BEGIN RETURN input || to_timestamp(0); END $$",
		"LANGUAGE sql STABLE BEGIN ATOMIC SELECT input || count(*) FROM {table} WHERE {key} = '7' AND {predicate}; END",
	},
	"alter": {
		"ALTER TABLE {table} ADD {name} {type}", "ALTER TABLE {table} ADD {name} {type} DEFAULT {value}", "ALTER TABLE {table} ADD {name} float8 DEFAULT random()",
		"ALTER TABLE {table} ADD {name} {type}; UPDATE {same} SET {same_name} = {value}",
		"ALTER TABLE {table} ADD {name} bool GENERATED ALWAYS AS ({predicate}) STORED", "ALTER TABLE {table} ADD {name} bool GENERATED ALWAYS AS ({predicate}) VIRTUAL",
		"ALTER TABLE {table} DROP {column} CASCADE", "ALTER TABLE {relation} RENAME {column} TO {name}", "ALTER TABLE {relation} RENAME TO {name}",
		"ALTER TABLE {table} RENAME {key} TO {name}; ALTER TABLE {same} RENAME {column} TO {key}",
		"ALTER TABLE {table} ALTER {column} TYPE text", "ALTER TABLE {table} ALTER {column} TYPE {type} USING {value}", "ALTER TABLE {table} ALTER {key} TYPE numeric",
		"ALTER TABLE {table} ALTER {column} SET DEFAULT {value}", "ALTER TABLE {table} ALTER {column} SET STORAGE EXTERNAL", "ALTER TABLE {table} REPLICA IDENTITY FULL",
		"ALTER TABLE {table} SET UNLOGGED; ALTER TABLE {same} SET LOGGED", "ALTER TABLE {relation} SET SCHEMA {schema}",
		"{from_partition}ALTER TABLE {parent} DETACH PARTITION {same}",
		"{from_partition}ALTER TABLE {parent} DETACH PARTITION {same}; ALTER TABLE {parent} ATTACH PARTITION {same} {bound}",
		"CREATE TABLE {new} (LIKE {table} INCLUDING ALL); INSERT INTO {same_new} SELECT * FROM {same} WHERE {predicate}; ALTER TABLE {same} RENAME TO {name}; ALTER TABLE {same_new} RENAME TO {bare}",
		"ALTER SCHEMA sales RENAME TO swapped; ALTER SCHEMA archive RENAME TO sales; ALTER SCHEMA swapped RENAME TO archive",
		"CREATE OR REPLACE VIEW {view} AS SELECT * FROM {table}", "CREATE OR REPLACE FUNCTION {function}(input text) RETURNS text {function_body}", "ALTER FUNCTION {function} RENAME TO {name}",
		"ALTER TYPE {enum} ADD VALUE 'label {count}' BEFORE 'Closed'", "ALTER TYPE {enum} RENAME VALUE 'open' TO 'label {count}'",
		"ALTER TYPE {composite} ADD ATTRIBUTE {name} {type} CASCADE", "ALTER TYPE {own_type} RENAME TO {name}", "ALTER TYPE {own_type} SET SCHEMA {schema}",
		"ALTER DOMAIN {domain} ADD CHECK (length(VALUE::text) < 4) NOT VALID", "ALTER DOMAIN {domain} SET NOT NULL", "ALTER EXTENSION {extension} SET SCHEMA {schema}",
		"ALTER DOMAIN {domain} ADD CHECK ({function}(VALUE::text) <> 'BOB') NOT VALID", "ALTER DOMAIN {domain} DROP NOT NULL",
		"ALTER EXTENSION {extension} ADD TABLE {table}", "ALTER EXTENSION {extension} ADD VIEW {view}",
		"REFRESH MATERIALIZED VIEW {matview}", "REFRESH MATERIALIZED VIEW CONCURRENTLY {matview}",
		"ALTER INDEX {index} RENAME TO {name}", "REINDEX TABLE {table}", "VACUUM FULL {table}", "ANALYZE {table}", "COMMENT ON TABLE {table} IS 'it''s {count}'", "{drop}", "{drop}",
	},
	"drop": {"DROP TABLE {table} CASCADE", "DROP VIEW {view} CASCADE", "DROP INDEX {index}", "DROP TYPE {own_type} CASCADE", "DROP FUNCTION {function} CASCADE", "{from_table}DROP POLICY {policy} ON {same}"},
	"write": {
		"{insert}", "{insert}", "{insert}", "{insert}", "INSERT INTO {table} {rows} FROM generate_series(1, 10000) n ON CONFLICT DO NOTHING; {rewrite}; DELETE FROM {same} WHERE length({key}::text) > 2",
		"{from_table}{rewrite}", "{from_table}{rewrite}", "DELETE FROM {table} WHERE {key}::text LIKE '%3' AND {predicate}",
		"TRUNCATE {table} CASCADE; INSERT INTO {same} {rows} FROM generate_series(1, 9) n",
	},
	"insert": {"INSERT INTO {table} {rows} FROM generate_series(1, {count}) n ON CONFLICT DO NOTHING"},
	"rewrite": {
		"UPDATE {same} SET {column} = {value} WHERE {predicate}", "UPDATE {same} SET {column} = {value} WHERE {key}::text LIKE '%1'",
		"UPDATE {same} SET {key} = {key}::numeric + 20000 WHERE {key}::text LIKE '%2'",
	},
	"access": {
		"GRANT SELECT ON {relation} TO {grantee}", "REVOKE ALL ON {relation} FROM {grantee} CASCADE", "{from_relation}GRANT SELECT ({key}, {column}) ON {same} TO {role}",
		"GRANT SELECT ON ALL TABLES IN SCHEMA {schema} TO {grantee}", "GRANT USAGE ON SCHEMA {schema} TO {grantee}", "REVOKE USAGE ON SCHEMA {schema} FROM {role}",
		"REVOKE ALL ON FUNCTION {function} FROM PUBLIC", "GRANT ALL ON FUNCTION {function} TO {role}",
		"ALTER TABLE {relation} OWNER TO {role}", "ALTER FUNCTION {function} OWNER TO {role}", "REASSIGN OWNED BY {role} TO {role}",
		"ALTER TABLE {table} FORCE ROW LEVEL SECURITY", "ALTER TABLE {table} DISABLE ROW LEVEL SECURITY", "{from_table}ALTER POLICY {policy} ON {same} USING ({policy_predicate})",
		"GRANT {group} TO {role}", "GRANT {group} TO {role} WITH INHERIT FALSE", "REVOKE {group} FROM {role}", "ALTER ROLE {role} {attribute}",
		"ALTER ROLE {role} SET {setting}", "ALTER ROLE {role} IN DATABASE freight SET {setting}", "ALTER DATABASE freight SET {setting}", "ALTER ROLE {role} RESET ALL",
		"REVOKE {builtin_privilege} FROM PUBLIC", "GRANT {builtin_privilege} TO {grantee}",
	},
	"builtin_privilege": {"SELECT ON pg_am", "SELECT (amname) ON pg_am", "EXECUTE ON FUNCTION initcap(text)"},

	"grantee":   {"{role}", "PUBLIC"},
	"group":     {"{role}", "{role}", "{role}", "pg_read_all_data", "postgres"},
	"attribute": {"BYPASSRLS", "NOBYPASSRLS", "NOINHERIT", "INHERIT", "SUPERUSER", "NOSUPERUSER", "NOSUPERUSER", "NOLOGIN", "LOGIN", "LOGIN"},

	// No predicate or expression depends on the order of rows or on the plan.
	"predicate": {
		"{column} = {value}", "{column} <> {value}", "{column} < {value}", "{column} IS NOT NULL", "{column} IS DISTINCT FROM {value}", "{column} IN ({value}, {value})",
		"NULLIF({column}, {value}) IS NULL", "CASE {column} WHEN {value} THEN true ELSE false END", "({column}, 1) >= ({value}, 1)", "{column} LIKE 'a%'",
		"{key}::text < '3'", "({predicate} OR {predicate})", "NOT ({predicate})",
	},
	"expression": {"{column}", "({predicate})", "({predicate})", "{column}::text", "coalesce({column}, {value})", "greatest({column}, {value})", "to_jsonb({column})", "{function}({column}::text)", "ARRAY[{column}]"},
	"query": {
		"SELECT * FROM {relation} WHERE {predicate}", "SELECT * FROM ONLY {table}", "{from_relation}SELECT {expression}, {expression} FROM {same}",
		"{from_relation}SELECT {key}, rank() OVER (ORDER BY {column}) FROM {same}", "{from_relation}SELECT count(*) FROM {same} GROUP BY {column}",
		"SELECT tableoid::regclass, count(*) FROM {table} GROUP BY 1", "SET LOCAL enable_seqscan = off; SELECT * FROM {table} WHERE {predicate}",
		"SET LOCAL ROLE {role}; SELECT * FROM {relation}", "SET LOCAL {setting}; SELECT * FROM {relation}",
		"{from_type}SELECT {value}::{same_type}", "SELECT enum_range(NULL::{enum})", "SELECT {function}('Alice')",
		"SELECT pg_is_wal_replay_paused(), current_setting('in_hot_standby'), (pg_control_system()).system_identifier, count(*) AS xmin FROM {relation}",
		"SELECT has_table_privilege($n${relation}$n$, 'SELECT'), has_any_column_privilege($n${same}$n$, 'SELECT'), row_security_active($n${same}$n$), obj_description($n${same}$n$::regclass, 'pg_class')",
		"SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = $n${relation}$n$::regclass AND attnum > 0 AND NOT attisdropped",
		"SELECT rolname FROM pg_roles WHERE rolname LIKE 'role%' AND pg_has_role(oid, 'USAGE')", "SELECT initcap(amname) FROM pg_am",
		`SELECT to_timestamp(86000)::date, '01/02/2027'::date, '2027-01-01 00:00 IST'::timestamptz, interval '1 day 2 hours', 1 / 3::float8, to_tsvector('Häuser houses'), ` +
			`xmlelement(NAME a, 'ab'::bytea), NULL = NULL, ('{NULL}'::text[])[1], quote_ident('a'), 'a\\b', current_setting('app.tenant', true), current_schemas(false)`,
	},
}
