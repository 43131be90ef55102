// Package capture installs and calls the SQL that describes schema changes on the primary. Package schema applies the descriptions.
//
// # Concurrent DDL
//
// A description corresponds to one catalog row, and a trigger describes only rows that its own
// transaction wrote. PostgreSQL serializes the writers of a row, so commit order is version order,
// whatever locks the commands take. At every isolation level, the trigger reads the catalogs with a
// new snapshot (sql/primary_snapshot.sql). The few descriptions of rows that the transaction only
// read carry that snapshot, and the store ignores one if it has applied a change of that object that
// the snapshot does not include. The primary stores no descriptions, so capture adds no row conflict
// between two transactions. sql/primary_lock.sql keeps its lock waits out of deadlocks, and
// sql/primary_commit.sql delays the locks that must last until the commit.
//
// # Writes without an event trigger
//
// Relays send the recently written catalog rows and the keys of all objects, periodically and after each commit that the WAL
// source has marked (description/uncaptured.go). A store follows owners, privileges and drops, and seeds again after any other difference.
package capture
