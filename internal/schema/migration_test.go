package schema

import (
	"slices"
	"strings"
	"testing"
)

// step is a migration after which the store must match the primary.
type step struct {
	sql string
	// copied lists the tables that the step must send to Copying.
	copied                         string
	minimumVersion, maximumVersion int
}

var migrations = map[string][]step{
	"columns": {
		{sql: `CREATE TABLE t (id serial PRIMARY KEY, a varchar(5) NOT NULL DEFAULT 'x', b int, ts timestamp); INSERT INTO t (b, ts) VALUES (1, now()), (2, NULL)`},
		{sql: `ALTER TABLE t ADD c timestamptz DEFAULT now(), ADD d int[] NOT NULL DEFAULT '{1,2}', ADD e box DEFAULT '(1,2),(3,4)', ADD f float8 DEFAULT pi()`},
		{sql: `INSERT INTO t (b) VALUES (3); ALTER TABLE t RENAME b TO "B b"; INSERT INTO t ("B b") VALUES (4); ALTER TABLE t DROP e; INSERT INTO t DEFAULT VALUES`},
		{sql: `ALTER TABLE t ALTER a TYPE varchar(50); ALTER TABLE t ALTER a TYPE text COLLATE "C", ALTER a DROP NOT NULL; INSERT INTO t (a) VALUES (NULL)`},
		{sql: `SET TimeZone = 'UTC'; ALTER TABLE t ALTER ts TYPE timestamptz; RESET TimeZone`},
		{sql: `ALTER TABLE t ADD u uuid DEFAULT gen_random_uuid()`, copied: "t"},
		{sql: `ALTER TABLE t ALTER "B b" TYPE text USING "B b" || 'x', ALTER id TYPE bigint`, copied: "t"},
		{sql: `ALTER TABLE t DROP f, ADD f text DEFAULT 'again', ALTER c DROP DEFAULT, ALTER u SET NOT NULL`},
		{sql: `ALTER TABLE t ADD g bigint GENERATED ALWAYS AS (id * 2) STORED, ADD i int GENERATED ALWAYS AS IDENTITY`, copied: "t"},
		{sql: `ALTER TABLE t ALTER g SET EXPRESSION AS (id * 3)`, copied: "t", minimumVersion: 17},
		{sql: `ALTER TABLE t ADD v bigint GENERATED ALWAYS AS (id + 1) VIRTUAL; ALTER TABLE t ALTER v SET EXPRESSION AS (id + 2)`, copied: "t", minimumVersion: 18},
		{sql: `INSERT INTO t DEFAULT VALUES; ALTER TABLE t ALTER g DROP EXPRESSION; INSERT INTO t (g) VALUES (7)`},
		{sql: `CREATE TABLE empty (id int PRIMARY KEY, a int); ALTER TABLE empty ALTER a TYPE date USING NULL, ADD r float8 DEFAULT random(); INSERT INTO empty VALUES (1)`},
		{sql: `ALTER TABLE t ALTER a SET COMPRESSION pglz, ADD k text COMPRESSION pglz, ADD l text COMPRESSION pglz; CREATE TABLE packed (LIKE t INCLUDING COMPRESSION INCLUDING INDEXES)`},
		{sql: `ALTER TABLE t ALTER k SET COMPRESSION default, ALTER l TYPE varchar`},
		{sql: `COMMENT ON TABLE t IS 'it''s \ a table'; COMMENT ON COLUMN t.a IS 'a'; COMMENT ON COLUMN t.c IS 'c'; COMMENT ON COLUMN t.a IS NULL`},
		{sql: `BEGIN; SAVEPOINT s; ALTER TABLE t DROP a; ROLLBACK TO s; ALTER TABLE t ADD z int DEFAULT 5; COMMIT; BEGIN; DROP TABLE t; ROLLBACK`},
	},
	"tables and schemas": {
		{sql: `CREATE SCHEMA "My Schema" CREATE TABLE a (id serial PRIMARY KEY, v text) CREATE VIEW w AS SELECT * FROM a GRANT SELECT ON a TO PUBLIC`},
		{sql: `CREATE TABLE b (LIKE "My Schema".a INCLUDING ALL); INSERT INTO "My Schema".a (v) VALUES ('a'); INSERT INTO b (v) VALUES ('b')`},
		{sql: `ALTER TABLE "My Schema".a SET SCHEMA public; ALTER SCHEMA "My Schema" RENAME TO s`},
		{sql: `ALTER TABLE a RENAME TO swap; ALTER TABLE b RENAME TO a; ALTER TABLE swap RENAME TO b`},
		{sql: `CREATE OR REPLACE VIEW s.w AS SELECT * FROM a`},
		{sql: `CREATE TABLE filled AS SELECT n FROM generate_series(1, 10) n; ALTER TABLE filled ADD PRIMARY KEY (n)`, copied: "filled"},
		{sql: `CREATE UNLOGGED TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1); ALTER TABLE u SET LOGGED`, copied: "u"},
		{sql: `CREATE TABLE keyless (a int); ALTER TABLE keyless REPLICA IDENTITY FULL; INSERT INTO keyless VALUES (1), (1)`},
		{sql: `CREATE TEMP TABLE scratch (id int PRIMARY KEY); ALTER TABLE scratch ADD b int; GRANT SELECT ON scratch TO PUBLIC; DROP TABLE scratch`},
		{sql: `DROP SCHEMA s CASCADE; DROP TABLE a, b; CREATE TABLE a (other text PRIMARY KEY); INSERT INTO a VALUES ('new')`},
		{sql: `DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE a (id int PRIMARY KEY)`},
	},
	"indexes and constraints": {
		{sql: `CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL UNIQUE, b varchar(9) CHECK (b <> ''), r int4range, EXCLUDE USING gist (r WITH &&)); INSERT INTO t VALUES (1, 1, 'x')`},
		{sql: `CREATE TABLE child (id int PRIMARY KEY, t int REFERENCES t (a)); CREATE INDEX partial ON t (lower(b) DESC) INCLUDE (a) WHERE a > 0; CREATE INDEX ON t (b)`},
		{sql: `CREATE UNIQUE INDEX CONCURRENTLY by_b ON t (b)`},
		{sql: `ALTER TABLE t ADD CONSTRAINT b_key UNIQUE USING INDEX by_b; ALTER TABLE t RENAME CONSTRAINT t_pkey TO main; ALTER INDEX partial RENAME TO p`},
		{sql: `ALTER TABLE t ALTER b TYPE text; ALTER TABLE t RENAME b TO c`},
		{sql: `REINDEX TABLE CONCURRENTLY t`},
		{sql: `DROP INDEX p`},
		{sql: `ALTER INDEX t_b_idx RENAME TO renamed`},
		{sql: `ALTER TABLE t REPLICA IDENTITY USING INDEX t_a_key; INSERT INTO t VALUES (2, 2, 'y')`},
		{sql: `ALTER TABLE t REPLICA IDENTITY DEFAULT; ALTER TABLE t DROP CONSTRAINT main, ADD PRIMARY KEY (a, id); INSERT INTO t VALUES (2, 3, 'z')`},
		{sql: `ALTER TABLE t DROP CONSTRAINT t_a_key CASCADE, DROP CONSTRAINT b_key; INSERT INTO t VALUES (3, 3, 'z')`},
		{sql: `CREATE VIEW grouped AS SELECT id, a, c, count(*) FROM t GROUP BY a, id`},
	},
	"partitions and inheritance": {
		{sql: `CREATE TABLE p (id int, k int, v varchar(5), PRIMARY KEY (id, k)) PARTITION BY RANGE (k); CREATE INDEX ON p (v);
			CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10); CREATE TABLE other PARTITION OF p DEFAULT;
			CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (10) TO (20) PARTITION BY HASH (id);
			CREATE TABLE p2a PARTITION OF p2 FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO p VALUES (1, 1), (2, 11), (3, 99)`},
		{sql: `ALTER TABLE p ADD at timestamptz DEFAULT now(); ALTER TABLE p RENAME v TO w; ALTER TABLE p ALTER w TYPE text; CREATE INDEX by_time ON p (at)`},
		{sql: `CREATE TABLE p3 (at timestamptz, w text, k int NOT NULL, id int NOT NULL); INSERT INTO p3 VALUES (now(), 'x', 25, 1);
			ALTER TABLE p ATTACH PARTITION p3 FOR VALUES FROM (20) TO (30)`, copied: "p3"},
		{sql: `CREATE VIEW grouped AS SELECT id, k, w FROM p GROUP BY id, k`},
		{sql: `ALTER TABLE p DETACH PARTITION p1; INSERT INTO p VALUES (4, 1); DROP INDEX by_time`},
		{sql: `ALTER TABLE p ALTER at TYPE date; ALTER TABLE p ALTER at SET NOT NULL`, copied: "other p2a p3"},
		{sql: `ALTER TABLE p DROP at; DROP TABLE other`},
		{sql: `ALTER TABLE p DETACH PARTITION p3 CONCURRENTLY`},
		{sql: `CREATE TABLE base (id int PRIMARY KEY, a int, b int); CREATE TABLE derived (c int, b int, PRIMARY KEY (id)) INHERITS (base);
			INSERT INTO base VALUES (1); INSERT INTO derived VALUES (1, 2, 3, 4)`},
		{sql: `ALTER TABLE base ADD d int DEFAULT 9; ALTER TABLE base DROP a; ALTER TABLE base DROP b; ALTER TABLE base RENAME d TO e`},
		{sql: `ALTER TABLE derived NO INHERIT base; DROP TABLE p CASCADE`},
	},
	"types": {
		{sql: `CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE DOMAIN positive AS numeric(5, 1) CHECK (VALUE > 0); CREATE TYPE pair AS (m mood, p positive[]);
			CREATE TYPE span AS RANGE (SUBTYPE = float8, SUBTYPE_DIFF = float8mi); CREATE COLLATION posix (LOCALE = 'POSIX');
			CREATE TABLE t (id int PRIMARY KEY, m mood[], x pair, s span, ms span_multirange, c text COLLATE posix, acl aclitem);
			INSERT INTO t VALUES (1, '{ok}', '(sad,{1.5})', '[1,2)', '{[1,2)}', 'c')`},
		{sql: `ALTER TYPE mood ADD VALUE 'happy'; ALTER TYPE mood ADD VALUE 'worse' BEFORE 'sad'; ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'`},
		{sql: `INSERT INTO t (id, m) VALUES (2, '{happy,worse}'); ALTER TYPE pair ADD ATTRIBUTE n int; ALTER TYPE pair RENAME ATTRIBUTE m TO mm`},
		{sql: `CREATE SCHEMA s; ALTER TYPE mood SET SCHEMA s; ALTER TYPE pair RENAME TO triple; ALTER DOMAIN positive RENAME TO plus; ALTER COLLATION posix RENAME TO p2`},
		{sql: `CREATE TYPE shape AS (id int, a int); CREATE TABLE typed OF shape (PRIMARY KEY (id)); INSERT INTO typed VALUES (1, 2);
			ALTER TYPE shape ADD ATTRIBUTE b text CASCADE; ALTER TYPE shape DROP ATTRIBUTE a CASCADE; CREATE TABLE nested (id int PRIMARY KEY, r typed)`},
		{sql: `DROP TYPE span CASCADE; DROP TYPE s.mood CASCADE; INSERT INTO t (id) VALUES (3)`},
	},
	"views and functions": {
		{sql: `CREATE TABLE t (id int PRIMARY KEY, a text); INSERT INTO t VALUES (1, 'the cats'), (2, 'b');
			CREATE FUNCTION f(t) RETURNS text LANGUAGE sql STABLE SET work_mem = '1MB' AS 'SELECT $1.a || ''!''';
			CREATE FUNCTION total() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM t; END;
			CREATE AGGREGATE product(int) (SFUNC = int4mul, STYPE = int, INITCOND = '1'); CREATE OPERATOR <+> (FUNCTION = int4pl, LEFTARG = int, RIGHTARG = int);
			CREATE PROCEDURE nothing() LANGUAGE plpgsql AS 'BEGIN END';
			CREATE VIEW v (x) WITH (security_barrier) AS SELECT id <+> 1, f(t), total(), '1 day -2 s'::interval AS i, '2020-02-01'::date AS d FROM t;
			CREATE VIEW w AS SELECT product(x) FROM v`},
		{sql: `CREATE OR REPLACE FUNCTION f(t) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT ''replaced'''; ALTER FUNCTION f RENAME TO g; ALTER TABLE t RENAME TO u`},
		{sql: `ALTER VIEW v RENAME x TO y; ALTER VIEW v RESET (security_barrier); ALTER VIEW v RENAME TO v2; CREATE OR REPLACE VIEW w AS SELECT product(y), max(f) FROM v2`},
		{sql: `CREATE TABLE ruled (n int); ALTER TABLE ruled REPLICA IDENTITY FULL; CREATE RULE "_RETURN" AS ON SELECT TO ruled DO INSTEAD SELECT 1 AS n`, maximumVersion: 15},
		{sql: `SET DateStyle = 'SQL, DMY'; SET IntervalStyle = sql_standard; CREATE VIEW dates AS SELECT '2020-02-01'::date, '-1 day -2 s'::interval; RESET ALL`},
		{sql: `CREATE TEXT SEARCH DICTIONARY stems (TEMPLATE = snowball, LANGUAGE = english); CREATE TEXT SEARCH CONFIGURATION mine (COPY = simple);
			ALTER TEXT SEARCH CONFIGURATION mine ALTER MAPPING FOR asciiword WITH stems; ALTER TEXT SEARCH DICTIONARY stems (STOPWORDS = english);
			CREATE VIEW words AS SELECT to_tsvector('mine', a) FROM u; CREATE INDEX ON u USING gin (to_tsvector('mine', a))`},
		{sql: `CREATE EXTENSION citext; CREATE EXTENSION pg_trgm; CREATE TABLE e (name citext PRIMARY KEY, b text); CREATE INDEX ON e USING gin (b gin_trgm_ops);
			INSERT INTO e VALUES ('Ab', 'x'); CREATE VIEW found AS SELECT * FROM e WHERE name = 'aB'`},
		{sql: `DROP FUNCTION total CASCADE; DROP EXTENSION pg_trgm CASCADE`},
	},
	"access": {
		{sql: `CREATE ROLE alice LOGIN; CREATE ROLE staff; CREATE TABLE t (id serial PRIMARY KEY, who name, secret text); INSERT INTO t (who) VALUES ('alice');
			CREATE FUNCTION f() RETURNS int RETURN 1; GRANT SELECT (id, who) ON t TO staff; GRANT ALL ON t TO alice WITH GRANT OPTION;
			REVOKE ALL ON FUNCTION f FROM PUBLIC; GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO staff`},
		{sql: `ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON t TO alice, staff USING (who = current_user) WITH CHECK (f() > 0)`},
		{sql: `ALTER POLICY own ON t RENAME TO mine; ALTER POLICY mine ON t TO alice; CREATE POLICY r ON t AS RESTRICTIVE FOR SELECT USING (id > 0); ALTER TABLE t RENAME who TO person`},
		{sql: `GRANT SELECT ON t TO staff; REVOKE SELECT ON t FROM staff; GRANT SELECT (secret) ON t TO staff; REVOKE GRANT OPTION FOR SELECT ON t FROM alice`},
		{sql: `ALTER TABLE t OWNER TO staff; ALTER FUNCTION f OWNER TO staff; CREATE SCHEMA s AUTHORIZATION staff; GRANT USAGE ON SCHEMA s TO alice;
			ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO staff; CREATE TABLE granted (id int PRIMARY KEY)`},
		{sql: `REASSIGN OWNED BY staff TO alice`},
		{sql: `DROP OWNED BY staff; DROP ROLE staff; ALTER ROLE alice RENAME TO staff; DROP POLICY r ON t`},
	},
}

// Each scenario is followed by two seeds: one from the store that replayed it, and one from the primary.
func TestStoreFollowsMigrations(t *testing.T) {
	t.Parallel()
	for name, steps := range migrations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, "")
			for index, step := range steps {
				if step.minimumVersion > p.getPrimaryVersion() || step.maximumVersion != 0 && step.maximumVersion < p.getPrimaryVersion() {
					continue
				}
				p.run(step.sql)
				if copied := p.copyTables(); !slices.Equal(copied, strings.Fields(step.copied)) {
					t.Errorf("copied tables %q, expected %q", copied, step.copied)
				}
				if index == len(steps)-2 { // The last step of most scenarios drops objects.
					p.checkMatch()
					p.seed(p.reader)
					p.checkMatch()
					p.seed(p.primary)
				}
				if p.checkMatch(); t.Failed() {
					t.Fatalf("after step %d: %s", index, step.sql)
				}
			}
		})
	}
}
