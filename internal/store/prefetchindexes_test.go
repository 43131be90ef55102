package store

import (
	"slices"
	"testing"

	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/watchdog"
)

func TestPrefetchSearchesTheIndexesThatReceiveEntries(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	pgtest.Exec(t, f.conn, `CREATE TABLE account (id text PRIMARY KEY, value varchar COLLATE "C"); INSERT INTO account SELECT generate_series(1, 1000), 'old';
		CREATE INDEX plain ON account (value); CREATE INDEX expression ON account (lower(value)); CREATE INDEX partial ON account (value, id) WHERE id > '5';
		CREATE INDEX pattern ON account (value text_pattern_ops, id); CREATE INDEX collated ON account (value COLLATE "POSIX"); CREATE INDEX block ON account USING brin (value);
		UPDATE account SET value = id; ANALYZE account`)
	reader := f.writeParts(ctx, 1)[0]
	definition := f.defineAccountTable(reader)
	f.require(definition.listProbedIndexes(reader.conn))
	if indexes := definition.probes.indexes; len(indexes) != 1 {
		t.Fatalf("the searched indexes are %v, expected only the plain one", indexes)
	}
	countSearches := func() int {
		return pgtest.QueryValue[int](t, reader.conn, "SELECT pg_stat_get_xact_numscans('public.plain'::regclass) + pg_stat_get_xact_numscans('public.pattern'::regclass)")
	}
	key := change.Tuple{}.AppendData([]byte("7"))
	newRow := func(value string) []rowset.Row {
		return []rowset.Row{{Key: key, Values: change.Tuple{}.AppendData([]byte("7")).AppendData([]byte(value))}}
	}
	for name, testCase := range map[string]struct {
		operation     rowset.Operation
		expectedCount int
	}{
		"insert":          {rowset.Operation{Kind: rowset.Insert, Rows: newRow("new")}, 1},
		"changed value":   {rowset.Operation{Kind: rowset.Update, Rows: newRow("new")}, 1},
		"moved row":       {rowset.Operation{Kind: rowset.Move, Rows: newRow("new")}, 1},
		"equal value":     {rowset.Operation{Kind: rowset.Update, Rows: newRow("7")}, 0},
		"unchanged value": {rowset.Operation{Kind: rowset.Update, Unchanged: "\x00\x01", Rows: []rowset.Row{{Key: key, Values: change.Tuple{}.AppendData([]byte("7")).AppendUnchanged()}}}, 0},
		"delete":          {rowset.Operation{Kind: rowset.Delete, Rows: []rowset.Row{{Key: key}}}, 0},
	} {
		testCase.operation.Table = definition.newTable(1)
		earlierCount, job := countSearches(), prefetchJob{operations: []rowset.Operation{testCase.operation}}
		job.addLookup(reader, maxPrefetchRows)
		f.require(reader.pipeline.runStatements())
		if searchCount := countSearches() - earlierCount; searchCount != testCase.expectedCount {
			t.Errorf("%s: %d searches, expected %d", name, searchCount, testCase.expectedCount)
		}
	}
}

// An uncommitted row with the same key stands in for the disk.
func TestEarlyInsertsArePrefetched(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	pgtest.Exec(t, f.conn, "CREATE TABLE account (id text PRIMARY KEY, value text)")
	writer, blocker := f.writeParts(ctx, 1)[0], f.server.Open(t)
	writer.store.prefetcher.isWaitingForRead = func(watchdog.ProcessID) bool { return true }
	insert := commit.EarlyInsert{Position: 1, Table: f.defineAccountTable(writer).newTable(1)}
	for id := range byte(26) {
		key := change.Tuple{}.AppendData([]byte{'a' + id})
		insert.Rows = append(insert.Rows, rowset.Row{Key: key, Values: append(change.Tuple{}, key...).AppendNull()})
	}
	pgtest.Exec(t, blocker, "BEGIN; INSERT INTO account VALUES ('a')")
	result := make(chan error, 1)
	go func() { result <- writer.CommitInserts(ctx, []commit.EarlyInsert{insert}) }()
	pgtest.WaitUntil(t, "a prefetch session has started", func() bool {
		return pgtest.QueryValue[bool](t, f.conn, "SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name LIKE '%-prefetch'")
	})
	pgtest.Exec(t, blocker, "ROLLBACK")
	f.require(<-result)
}

// Without its index, each search would read the whole table.
func TestPrefetchSkipsAnIndexThatWasDroppedAfterTheListing(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	pgtest.Exec(t, f.conn, "CREATE TABLE account (id text PRIMARY KEY, value text); INSERT INTO account VALUES ('1', 'old'); CREATE INDEX plain ON account (value)")
	reader := f.writeParts(ctx, 1)[0]
	definition := f.defineAccountTable(reader)
	f.require(definition.listProbedIndexes(reader.conn))
	pgtest.Exec(t, f.conn, "DROP INDEX plain")
	key := change.Tuple{}.AppendData([]byte("2"))
	job := prefetchJob{operations: []rowset.Operation{{Table: definition.newTable(1), Kind: rowset.Insert, Rows: []rowset.Row{{Key: key, Values: slices.Clone(key).AppendData([]byte("new"))}}}}}
	countScans := func() int {
		return pgtest.QueryValue[int](t, reader.conn, "SELECT pg_stat_get_xact_numscans('public.account'::regclass)")
	}
	earlierCount := countScans()
	job.addLookup(reader, maxPrefetchRows)
	f.require(reader.pipeline.runStatements())
	if scanCount := countScans() - earlierCount; scanCount != 0 {
		t.Errorf("the prefetch has made %d sequential scans, expected none", scanCount)
	}
}
