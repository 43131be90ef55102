package seed

import (
	"errors"
	"io"
	"sync"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

// callbackWriter discards its data.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestScanSurvivesGrantsButNotAnExchangeOfSchemas(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t, `CREATE SCHEMA a CREATE TABLE item (id int PRIMARY KEY, note text); CREATE SCHEMA b CREATE TABLE item (id int PRIMARY KEY);
		INSERT INTO a.item VALUES (1); INSERT INTO b.item VALUES (2)`, nil), t.Context()
	snapshot, err := scan.OpenPrimary(ctx, f.config.PrimaryDSN, nil, func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	defer snapshot.Close()
	reader, err := snapshot.OpenReader(ctx)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	table, err := reader.Describe(ctx, tablestate.Table{Schema: "a", Name: "item", Columns: []string{"id"}}, scan.DefaultRangeBytes)
	if err != nil {
		t.Fatal(err)
	}
	readTable := func(output io.Writer) error {
		return reader.CopyRange(ctx, table, table.Ranges[0], table.ColumnList(), false, output)
	}
	pgtest.Exec(t, f.conn, "GRANT USAGE ON SCHEMA a TO PUBLIC; GRANT SELECT (id) ON a.item TO PUBLIC; ALTER TABLE a.item ALTER id SET STATISTICS 10")
	if err := readTable(io.Discard); err != nil {
		t.Errorf("the read after a GRANT has failed: %v", err)
	}
	exchangeSchemas := func() {
		pgtest.Exec(t, f.conn, "ALTER SCHEMA a RENAME TO c; ALTER SCHEMA b RENAME TO a; ALTER SCHEMA c RENAME TO b")
	}
	exchangeSchemas()
	if err := readTable(callbackWriter(sync.OnceFunc(exchangeSchemas))); !errors.Is(err, scan.ErrTableChanged) {
		t.Errorf("the read between two exchanges has the error %v; expected ErrTableChanged", err)
	}
	pgtest.Exec(t, f.conn, "ALTER TABLE a.item DROP note")
	if err := readTable(io.Discard); !errors.Is(err, scan.ErrTableChanged) {
		t.Errorf("the read after a dropped column has the error %v; expected ErrTableChanged", err)
	}
}
