// Package schema captures schema changes on the primary and reconciles the store to them.
//
// # Descriptions
//
// The primary describes objects as JSON, keyed by its own OIDs and attribute numbers. A seed reads
// the descriptions of all objects; an event trigger emits those that a command changed. The store
// keeps the latest description of each object in slipstream.object, and one reconciler turns the
// difference between two descriptions into DDL. Statement text is never replayed.
//
// # Bindings
//
// SQL text does not fix a definition's meaning. So a description also lists the objects that the text has resolved
// to, the store parses it with their names and operator schemas, and it refuses an object whose own list differs.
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
// source has marked (undescribed.go). A store follows owners, privileges and drops, and seeds again after any other difference.
//
// # Failure
//
// An object that the store cannot create becomes a placeholder that raises the reason when it is
// read. If an existing object cannot be altered, Apply fails and the replica seeds again.
//
// # Code of the primary's users
//
// Apply runs as a superuser. Every expression that a write can evaluate (index, generated column,
// partition key, default) is first parsed without being evaluated, and is rejected if it binds to
// a function that is neither built in nor an extension's. The store has no CHECK constraints of tables,
// and no enabled triggers or rules. Domain constraints are skipped in the superuser's sessions.
// Views, functions and policies belong to their own
// unprivileged owners, and only readers evaluate them. A cast applies to every session, so its
// function is called through a wrapper that skips it in the superuser's sessions.
package schema
