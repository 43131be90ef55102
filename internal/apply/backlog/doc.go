// Package backlog describes what tables lack of one commit, so that a catch-up can resume after any restart.
//
// A Record says that its tables are complete through a position, except for some changes of the commit there.
// A few of those can be stored in the record. The others are a Selection of the commit's changes, which the log has.
//
// # Invariants
//
//  1. The transaction of the store that makes a table unavailable also writes its record.
//  2. Each commit of the catch-up updates the record, so a crash loses both or neither.
//  3. A change is named by its ordinal: the number of the transaction's earlier changes that are neither voided nor schema changes.
//     So ordinals do not depend on a log's chunks, its rolled-back changes, or the schema changes that its relay has added or completed.
//  4. A Selection is applied only to a transaction with its Digest. Otherwise the tables are copied.
//  5. For each key, the stored rows precede the selected changes, and both are in the primary's order.
package backlog
