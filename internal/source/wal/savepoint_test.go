package wal

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

func TestCatalogRewriteBesideReleasedSavepoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL)
	f.startDecoder()
	migration := f.server.Open(t)
	for _, end := range []string{"COMMIT", "ROLLBACK TO s; COMMIT"} {
		pgtest.Exec(t, migration, `BEGIN; ALTER TABLE items ADD a int; SAVEPOINT s; ALTER TABLE items ADD b int, ALTER a SET STATISTICS 1; RELEASE s;
			ALTER TABLE items ADD c int, ALTER a SET STATISTICS 2; SAVEPOINT s; ALTER TABLE items ALTER a SET STATISTICS 3`)
		f.waitForCheckpoint()
		f.decoder.restart()
		f.exec(rewriteCatalogsSQL)
		pgtest.Exec(t, migration, end)
		f.exec("ALTER TABLE items DROP a, DROP b, DROP c; TRUNCATE items; INSERT INTO items VALUES (1)")
	}
	f.expectIDs(1, 1)
}

func TestSavepointOfOtherDatabasePrecedesStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(itemsSQL, "CREATE DATABASE other")
	var finishers []func()
	for _, remainder := range []string{
		"CREATE ROLE a; COMMIT",
		"CREATE ROLE b; RELEASE parent; ROLLBACK",
		"CREATE ROLE c; RELEASE child; ROLLBACK TO parent; COMMIT",
		"CREATE ROLE d; SAVEPOINT later; CREATE ROLE e; COMMIT",
	} {
		conn, err := f.server.Connect(t.Context(), "other", nil)
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { primary.Close(conn) })
		pgtest.Exec(t, conn, "BEGIN; SAVEPOINT parent; SAVEPOINT child; SELECT lo_create(0)")
		finishers = append(finishers, func() { pgtest.Exec(t, conn, remainder) })
	}
	f.startDecoder()
	for _, finish := range finishers {
		finish()
	}
	nextXID := pgtest.QueryValue[uint32](t, f.conn, "INSERT INTO items VALUES (1) RETURNING xmin")
	f.expectIDs(1)
	f.waitForCheckpoint()
	saved, err := loadCheckpoint(f.getSource().checkpointPath)
	testsupport.RequireNoError(t, err)
	for _, open := range saved.Transactions {
		if open.XID < nextXID && len(open.Undescribed) > 0 {
			t.Errorf("transaction %d has ended, but the checkpoint has it as open", open.XID)
		}
	}
}
