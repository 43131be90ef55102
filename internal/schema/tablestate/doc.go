// Package tablestate says whether the store holds each table's rows, and changes that.
//
// # States
//
//	Ready         apply writes its row changes, and readers may read it
//	Copying       apply and readers ignore it, and replica/tablesync copies it or lets it catch up
//	Unreplicated  apply and readers ignore it, and it is empty
//
// A table that is not ready has a Cause. Behavior depends only on that code, through its row in causes. Its text is for people.
// The pure function Next decides every transition. The row in slipstream.table_state stays locked from reading the old status
// to the commit of the new one.
//
// # Invariants
//
//  1. Cause and Reason are empty exactly in Ready. CatchUpFrom is set exactly with the cause of a catch-up, in Copying.
//  2. Generation never decreases. It increases when the state changes, except at a CopyCompletion, and at each event that
//     makes the rows of a running copy or catch-up wrong. So a copy that ends in the generation in which it began is valid.
//  3. A leaf becomes ready only by such a copy, by a seed, or because the log has all its rows: it is empty or replaced.
//  4. A catch-up begins only in Ready, and its cause lasts for at most one generation.
//  5. Only a Reconciliation ends a refusal.
//  6. No Truncation or Replacement ends a copy whose cause has byCopyOnly. A Reconciliation that finds the table nonempty and
//     replicable keeps a persistent cause, or replaces it with another. A CopyRequest can replace one, so its causes have
//     byLaterTruncation, byReplacement or byCopyOnly.
//  7. CausePartitionViolation lasts until the table is ready or refused for its definition, because it also refuses the ancestors.
//
// Each new generation gets a new guard (slipstream.install_guard), which refuses the snapshots that precede it,
// unless Cause.KeepsOlderSnapshots.
package tablestate
