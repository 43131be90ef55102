package schema

import (
	"fmt"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/migration"
	"slipstream/internal/schema/tablestate"
)

func TestReasonsOfEarlierReleaseAreMigratedToCauses(t *testing.T) {
	t.Parallel()
	const copying, refused = tablestate.Copying, tablestate.Unreplicated
	const misrouted = "this replica assigns a row to another partition, as it can with another version of glibc or ICU: ERROR"
	cases := []struct {
		state       tablestate.State
		cause       tablestate.Cause
		catchUpFrom change.Position
		reason      string
	}{
		{tablestate.Ready, "", 0, ""},
		{copying, tablestate.CauseUnloggedRows, 0, "it was created with rows that were not logged"},
		{copying, tablestate.CauseRepublished, 0, "it has just become replicable"},
		{copying, tablestate.CauseRefreshed, 0, "it was refreshed"},
		{copying, tablestate.CauseRewritten, 0, "the primary rewrote it without logging the new rows"},
		{copying, tablestate.CauseOmittedRows, 0, "a transaction wrote many of its rows between two changes of its definition"},
		{copying, tablestate.CauseTruncated, 0, "it was truncated during its copy"},
		{copying, tablestate.CauseUnreliableLog, 0, "a type of its columns changed while it was being written, or a row exceeded 1000 MiB"},
		{copying, tablestate.CauseOutdatedValues, 0, "a definition that its key or its generated columns depend on has changed"},
		{copying, tablestate.CauseSlowRows, 0, "writing the table's rows exceeded the limit of CPU time inside a commit"},
		{copying, tablestate.CauseResync, 0, "an operator ran slipstream resync"},
		{copying, tablestate.CauseLargeTransaction, 0x1A_0000_00F8, "it is catching up with the large transaction at 1A/F8"},
		{copying, tablestate.CauseSlowCatchUp, 0x10, "it is catching up with the large transaction at 0/10, after slow writes to table 16384"},
		{copying, tablestate.CausePartitionViolation, 0, misrouted},
		{copying, tablestate.CauseMigrated, 0, "a row could not be applied: it was refreshed"},
		{refused, tablestate.CausePartitionViolation, 0, misrouted},
		{refused, tablestate.CauseSequence, 0, "sequence values are not replicated"},
		{refused, tablestate.CauseExcluded, 0, "this replica's table patterns exclude it"},
		{refused, tablestate.CauseGeneratedMismatch, 0, "the primary's values of its generated columns (a) are not those that their expressions give now"},
		{refused, tablestate.CauseMigrated, 0, "it was refreshed"},
	}
	var fixture string
	for index := range cases {
		fixture += fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY);", index)
	}
	p := startPair(t, fixture)
	pgtest.Exec(t, p.store, `ALTER TABLE slipstream.table_state DROP cause, DROP catch_up_from;
		DELETE FROM slipstream.migration WHERE name = '270_table_causes'`)
	for index, table := range p.loadTables() { // A replica loads its tables before it migrates the store.
		_, err := p.store.Exec(t.Context(), "UPDATE slipstream.table_state SET state = $2, reason = $3, generation = 3 WHERE id = $1",
			uint32(table.ID), cases[index].state, cases[index].reason)
		p.must(err)
	}
	p.must(migration.MigrateStore(t.Context(), p.store))
	tables := p.loadTables()
	for index, c := range cases {
		expected := tablestate.Status{State: c.state, Cause: c.cause, CatchUpFrom: c.catchUpFrom, Reason: c.reason, Generation: 3}
		if actual := tables[index].Status; actual != expected {
			t.Errorf("status %+v, expected %+v", actual, expected)
		}
	}
}

func TestAncestorsOfMisroutingPartitionStayRefusedDuringResync(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE word (spelling text PRIMARY KEY) PARTITION BY RANGE (spelling);
		CREATE TABLE early PARTITION OF word FOR VALUES FROM (MINVALUE) TO ('m'); CREATE TABLE late PARTITION OF word DEFAULT`)
	id := p.getTable("early").ID
	const prunedQuery = "SELECT FROM word WHERE spelling = 'x'"
	p.must(RefuseTable(t.Context(), p.store, id, tablestate.CausePartitionViolation, "a row"))
	pgtest.Exec(t, p.store, "BEGIN")
	_, err := ReconsiderTable(t.Context(), p.store, id, p.options)
	p.must(err)
	p.must(tablestate.RequestCopy(t.Context(), p.store, id, tablestate.CauseResync, ""))
	pgtest.Exec(t, p.store, "COMMIT")
	if _, err := p.reader.Exec(t.Context(), prunedQuery); pgtest.GetSQLState(err) != "55000" {
		t.Errorf("during the copy: error %v, expected SQLSTATE 55000", err)
	}
	p.copyTables()
	pgtest.Exec(t, p.reader, prunedQuery)
}
