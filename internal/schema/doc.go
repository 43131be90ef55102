// Package schema reconciles the store to the schema changes that package capture describes on the primary.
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
