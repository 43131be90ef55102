package schema

import (
	"os/exec"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
)

// checkCommand runs a command of the program against the first replica.
func checkCommand(t *testing.T, c *clustertest.Cluster, isSuccessExpected bool, expectedOutput string, arguments ...string) {
	t.Helper()
	arguments = append(arguments, "--admin-url", c.Replicas[0].AdminURL())
	output, err := exec.CommandContext(t.Context(), clustertest.BuildExecutable(t), arguments...).CombinedOutput()
	if (err == nil) != isSuccessExpected || !strings.Contains(string(output), expectedOutput) {
		t.Errorf("%q returned %v, expected success %t and %q:\n%s", arguments, err, isSuccessExpected, expectedOutput, output)
	}
}

func TestXMLKeepsItsDeclaration(t *testing.T) {
	t.Parallel()
	const insertSQL = `INSERT INTO message (body, parts, note) SELECT x, array_fill(x, '{1,2}', '{0,5}'), x FROM unnest(ARRAY[
			'<?xml version="1.0" encoding="UTF-8"?><a/>', E'<?xml version="1.0" encoding="UTF-16"?>\n<b>é</b>',
			'<?xml version="1.0" encoding="ISO-8859-1" standalone="yes"?><c>é</c>', E'\ntext', NULL]::xml[]) x;
		INSERT INTO keyless SELECT body, parts FROM message;`
	queries := []string{"SELECT id, body::text, parts::text[], note::text FROM message", "SELECT body::text, parts::text[] FROM keyless"}
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `
			CREATE DOMAIN note AS xml; CREATE TABLE message (id serial PRIMARY KEY, body xml, parts xml[], note note);
			CREATE TABLE keyless (body xml, parts xml[]); ALTER TABLE keyless REPLICA IDENTITY FULL;` + insertSQL + `
			CREATE TABLE scalar AS SELECT id, body FROM message; ALTER TABLE scalar ADD PRIMARY KEY (id);
			CREATE TABLE nested (id int PRIMARY KEY, value scalar);
			CREATE TABLE rounded (id int PRIMARY KEY, value timestamp(0)); INSERT INTO rounded VALUES (1, '294276-12-31 23:59:59.999999')`})
		checkSameOutcomes(t, c, "NONE", append(queries, "SELECT body::text FROM scalar")...)
		checkRefused(t, connectReplica(t, c), "TABLE nested", "cannot read exactly")
		checkRefused(t, connectReplica(t, c), "TABLE rounded", "timestamp out of range")
		if source == "wal" { // pgoutput calls xml_send, which drops the declaration.
			c.ExecPrimary(t, insertSQL)
		}
		c.ExecPrimary(t, "DELETE FROM keyless WHERE body::text LIKE '%UTF%'")
		checkSameOutcomes(t, c, "NONE", queries...)
		checkCommand(t, c, true, "3 of 3 tables are equal", "verify")
		c.ExecPrimary(t, `ALTER TABLE message ADD added xml DEFAULT '<?xml version="1.0"?><a/>'`)
		checkSameOutcomes(t, c, "NONE", "SELECT added::text FROM message")
		c.ExecPrimary(t, insertSQL+"ALTER TABLE message ALTER body TYPE text")
		if source == "wal" {
			checkSameOutcomes(t, c, "NONE", "SELECT id, body FROM message")
		} else {
			c.ExecPrimary(t, "CREATE TABLE created (id int PRIMARY KEY, note note); INSERT INTO created VALUES (1, NULL)")
			checkSameOutcomes(t, c, "NONE", "TABLE created", "SELECT body::text FROM scalar")
			c.ExecPrimary(t, "UPDATE created SET note = '<a/>'")
			c.WaitUntilCaughtUp(t)
			for _, table := range []string{"keyless", "created"} {
				checkRefused(t, connectReplica(t, c), "TABLE "+table, "pgoutput changes the declarations of xml values")
			}
		}
		checkUndisturbed(t, c)
	})
}

func TestGeneratedColumnsHoldThePrimarysValues(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE TEXT SEARCH CONFIGURATION search (COPY = simple); CREATE TEXT SEARCH CONFIGURATION earlier (COPY = simple);
		CREATE TABLE article (id int PRIMARY KEY, view_count int, body text, terms tsvector GENERATED ALWAYS AS (to_tsvector('search', body)) STORED);
		CREATE TABLE unaffected (LIKE article INCLUDING ALL);
		CREATE TABLE outdated (id int PRIMARY KEY, body text, terms tsvector GENERATED ALWAYS AS (to_tsvector('earlier', body)) STORED);
		INSERT INTO article VALUES (1, 0, 'running'); INSERT INTO unaffected VALUES (1, 0, 'run'); INSERT INTO outdated VALUES (1, 'running');
		ALTER TEXT SEARCH CONFIGURATION earlier ALTER MAPPING FOR asciiword WITH english_stem`})
	const outdatedReason = "are not those that their expressions give now"
	checkSameOutcomes(t, c, "NONE", "TABLE article")
	checkRefused(t, connectReplica(t, c), "TABLE outdated", outdatedReason)

	c.ExecPrimary(t, `ALTER TEXT SEARCH CONFIGURATION search ALTER MAPPING FOR asciiword WITH english_stem; UPDATE article SET view_count = 1;
		CREATE TABLE sample (id int PRIMARY KEY, value text, label text GENERATED ALWAYS AS ('x' || coalesce(value::float8, 0)::text) STORED);
		CREATE TABLE converted (id int PRIMARY KEY, value float8, label text GENERATED ALWAYS AS (value::numeric::text) STORED);
		SET LOCAL extra_float_digits = 0; INSERT INTO sample VALUES (1, '0.30000000000000004'); INSERT INTO converted VALUES (1, 0.30000000000000004)`)
	checkSameOutcomes(t, c, "NONE", "TABLE unaffected", "TABLE converted")
	checkRefused(t, connectReplica(t, c), "TABLE sample", "depends on the setting extra_float_digits")
	checkRefused(t, connectReplica(t, c), "TABLE article", outdatedReason)
	checkCommand(t, c, false, outdatedReason, "resync", "article")

	c.ExecPrimary(t, "UPDATE article SET body = body")
	checkCommand(t, c, true, "copied public.article", "resync", "article")
	checkSameOutcomes(t, c, "NONE", "TABLE article")
	checkUndisturbed(t, c)
}

func TestKeylessTablesWithCompositeAndGeneratedColumns(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: `
			CREATE TYPE fullname AS (first text, last text); CREATE TABLE person (name fullname, aliases fullname[], age int);
			ALTER TABLE person REPLICA IDENTITY FULL; INSERT INTO person VALUES ('(a,b)', NULL, 1), (NULL, '{"(c,d)"}', 2);
			CREATE TABLE computed (a int, doubled int GENERATED ALWAYS AS (a * 2) STORED, b int);
			ALTER TABLE computed REPLICA IDENTITY FULL; INSERT INTO computed (a, b) VALUES (1, 1), (1, 1), (2, 2)`})
		c.ExecPrimary(t, "ALTER TYPE fullname ADD ATTRIBUTE suffix text, DROP ATTRIBUTE first")
		c.ExecPrimary(t, `UPDATE person SET name.suffix = 'Jr' WHERE age = 1; DELETE FROM person WHERE age = 2;
			UPDATE computed SET a = 5 WHERE a = 1; DELETE FROM computed WHERE a = 2; INSERT INTO computed (a, b) VALUES (3, 4)`)
		checkSameOutcomes(t, c, "NONE", "TABLE person", "TABLE computed")
		checkUndisturbed(t, c)
	})
}
