package schema

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

// repeatSQL returns count copies of template, in which # stands for the copy's number from 1 on.
func repeatSQL(count int, template string) string {
	var statements strings.Builder
	for number := 1; number <= count; number++ {
		statements.WriteString(strings.ReplaceAll(template, "#", fmt.Sprint(number)) + ";")
	}
	return statements.String()
}

func TestCommitBuildsNoIndexOnManyRows(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE DOMAIN label AS text;
		CREATE TABLE item (id int PRIMARY KEY, title varchar(40), code text, seen timestamp);
		CREATE TABLE document (id int PRIMARY KEY, body text);
		CREATE TABLE part (id int, body text) PARTITION BY LIST (id);`+repeatSQL(12, "CREATE TABLE part_# PARTITION OF part FOR VALUES IN (#)")+`
		CREATE INDEX by_title ON item (title); CREATE INDEX by_lower ON item (lower(title)); CREATE INDEX by_titled ON item (id) WHERE title <> '';
		CREATE INDEX by_code ON item (code); CREATE INDEX with_code ON item (id) INCLUDE (code); ALTER TABLE item ADD CONSTRAINT by_seen UNIQUE (seen)`)
	pgtest.Exec(t, p.store, `INSERT INTO public.item SELECT n, md5(n::text), n, NULL FROM generate_series(1, 20000) n;
		INSERT INTO public.document SELECT 1, string_agg(md5(n::text), '') FROM generate_series(1, 100000) n;
		INSERT INTO public.part SELECT n % 12 + 1, repeat('x', 1000) FROM generate_series(1, 12 * 800) n`)
	p.run(`SET LOCAL TimeZone = 'UTC'; ALTER TABLE item ALTER title TYPE varchar(80); ALTER TABLE item ALTER title TYPE label;
		ALTER TABLE item ALTER code TYPE text COLLATE "POSIX", ALTER seen TYPE timestamptz; CREATE INDEX by_digest ON document (md5(body))`)
	const listIndexesSQL = "SELECT string_agg(indexname, ' ' ORDER BY indexname) FROM pg_indexes WHERE tablename IN ('item', 'document')"
	if actual, expected := pgtest.QueryValue[string](t, p.store, listIndexesSQL), "by_title document_pkey item_pkey with_code"; actual != expected {
		t.Errorf("the commit has left the indexes %q, expected only those that need no build: %q", actual, expected)
	}
	if table := p.getTable("item"); table.State != tablestate.Ready {
		t.Errorf("item is %s: %s", table.State, table.Reason)
	}
	p.exec("CREATE INDEX ON part (id)")
	p.must(p.replayLog())
	if count := pgtest.QueryValue[int](t, p.store, "SELECT count(*) FROM pg_indexes WHERE tablename ~ '^part_'"); count == 0 || count == 12 {
		t.Errorf("the commit has built the indexes of %d small partitions, expected some of the 12", count)
	}
}

func TestCommandsOfOneTransactionAreReconciledOnce(t *testing.T) {
	t.Parallel()
	const commandCount, maxRowsPerCommand = 60, 12
	p := startPair(t, "CREATE TABLE parent (id int PRIMARY KEY, body text) PARTITION BY LIST (id); CREATE TABLE wide (id int PRIMARY KEY); CREATE TYPE mood AS ENUM ()")
	for _, template := range []string{
		"CREATE TABLE child_# (LIKE parent INCLUDING ALL); ALTER TABLE parent ATTACH PARTITION child_# FOR VALUES IN (#)",
		"ALTER TABLE wide ADD column_# int DEFAULT #",
		"ALTER TYPE mood ADD VALUE '#'",
	} {
		var updateCounts []int
		p.payloads, p.observeStore = nil, func() {
			updateCounts = append(updateCounts, pgtest.QueryValue[int](t, p.store, "SELECT pg_stat_get_xact_tuples_updated('slipstream.object'::regclass)"))
		}
		p.exec(repeatSQL(commandCount, template))
		p.must(p.replayLog())
		if count := updateCounts[len(updateCounts)-1] - updateCounts[0]; count > commandCount*maxRowsPerCommand {
			t.Errorf("%d times %s updated %d descriptions", commandCount, template, count)
		}
		// Each partition has one link, which two commands may describe.
		if count := bytes.Count(bytes.Join(p.payloads, nil), []byte(`"class": "link"`)); count > 2*commandCount {
			t.Errorf("%d times %s described %d links", commandCount, template, count)
		}
	}
	p.observeStore = nil
	p.run(`ALTER TABLE child_1 ALTER body SET DEFAULT 'own'; ALTER TABLE parent ADD early int;
		CREATE TABLE nested (LIKE parent) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF nested DEFAULT; ALTER TABLE parent ATTACH PARTITION nested DEFAULT;
		ALTER TABLE parent ALTER body DROP DEFAULT; ALTER TABLE parent ADD late int DEFAULT 7; INSERT INTO parent VALUES (1), (1000)`)
	p.checkMatch()
}
