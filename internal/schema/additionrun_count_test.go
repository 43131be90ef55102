package schema

import (
	"context"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/postgres/pgtest"
)

func TestConsecutiveAdditionsAreReconciledTogether(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE mood AS ENUM ('last'); CREATE TABLE wide (id int PRIMARY KEY, a int, mood mood);
		CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE child PARTITION OF parent DEFAULT`)
	p.must(p.replay())
	for _, template := range []string{
		"ALTER TABLE wide ADD column_# int DEFAULT #", "ALTER TABLE parent ADD column_# text DEFAULT '#'",
		"CREATE INDEX ON wide (a) WHERE column_# > 0", "ALTER TYPE mood ADD VALUE '#' BEFORE 'last'",
	} {
		if count := p.runJoinedLoop(template); count < 1 || count > 10 {
			t.Errorf("40 times %s took %d reconciliations", template, count)
		}
	}
	p.checkMatch()
}

// runJoinedLoop runs template 40 times in one transaction, which writes no rows, and passes all its payloads to one ApplyAll.
// It returns the increase of the store's catalog version, which is 1 or 2 for each reconciliation.
func (p *pair) runJoinedLoop(template string) int {
	p.exec("DO $$ BEGIN FOR number IN 1 .. 40 LOOP EXECUTE replace($sql$" + template + "$sql$, '#', number::text); END LOOP; END $$")
	return p.applyJoinedPayloads()
}

// applyJoinedPayloads is runJoinedLoop for a transaction that has committed.
func (p *pair) applyJoinedPayloads() int {
	t, payloads := p.t, p.readPayloads()
	const versionSQL = "SELECT version FROM slipstream.catalog_version"
	earlierVersion := pgtest.QueryValue[int](t, p.store, versionSQL)
	p.must(pgx.BeginFunc(t.Context(), p.store, func(pgx.Tx) error {
		_, err := ApplyAll(t.Context(), p.store, payloads, p.options, func(context.Context, change.BarrierScope) error { return nil })
		return err
	}))
	return pgtest.QueryValue[int](t, p.store, versionSQL) - earlierVersion
}

// readPayloads consumes the log.
func (p *pair) readPayloads() (payloads [][]byte) {
	inserts, err := pgclient.QueryRows(p.t.Context(), p.primary, pgx.RowTo[[]byte], `SELECT data
			FROM pg_logical_slot_get_binary_changes('test', NULL, NULL, 'proto_version', '1', 'publication_names', 'slipstream') WHERE get_byte(data, 0) = ascii('I')`)
	p.must(err)
	for _, encoded := range inserts {
		message, err := pglogrepl.Parse(encoded)
		p.must(err)
		payloads = append(payloads, message.(*pglogrepl.InsertMessage).Tuple.Columns[1].Data)
	}
	return payloads
}
