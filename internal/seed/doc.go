// Package seed fills a replica's store, or single tables of a running one, from snapshots with known positions:
// those of a peer replica if there is one, and otherwise those of the primary.
//
// The work survives a crash of either side, and no snapshot is read for much longer than Config.MaxSnapshotAge. Both mean
// that the next rows come from a later snapshot. The table slipstream.copy_progress says what the earlier ones have supplied.
//
// # Within a table
//
// A table is read by ranges of the source's blocks. A row changes its block only by a write that the log has, as long as
// scan.Reader.ReadStorageVersion stays the same. Otherwise the table starts again.
//
//  1. For a record in stagePartial, a key that the log does not have after Position is in the table exactly once if its row
//     is in Blocks on the source, and else absent. The other keys can be missing, outdated or duplicated.
//  2. So a repair deletes those other keys, and copies their rows in Blocks from the present snapshot. It never applies a row of the
//     log, so key changes and unchanged TOAST values do not matter, and neither does a surplus key. It advances Position last.
//     In a seed, "the table" is the result of its merge with its side tables (merge.go).
//  3. A table without a usable key cannot be repaired. It keeps its snapshot to its end, and starts again after a crash if it was written.
//  4. A record's sums are those of the source's values of exactly the rows in the table and its side table.
//  5. Rows and record change in one transaction, except under a heap.Writer. There the record follows a sync of the files, and has
//     their lengths. No page within those lengths is written again, and restoreFiles removes the others before any is read.
//     No write through the WAL touches such a table before the commit of a record without lengths.
//
// None of that is taken on trust. Each later snapshot must have the store's columns and types (columntypes.go). A repair gives up at a
// truncation and at any request to copy the table, which apply need not see in its own relay's log. A resumed table must have as many rows
// as its source (rowcount.go), and a completed one the files that its record names (filesizes.go).
//
// # Between the tables of a seed
//
// The first snapshot supplies the definitions, and its position is the store's.
//
//  6. Nothing is recorded from a snapshot until the log is known to continue it and all earlier ones, and its types are unchanged.
//  7. A table that is complete at a later position leaves the seed with tablestate.CauseLaterSnapshot, so apply and readers ignore it.
//  8. Apply stops at that position, and has then passed every schema change between the two snapshots. JoinTables makes the
//     table ready if none has affected it, and else requests a table copy. So the seed need not detect those changes itself.
//  9. Result.DescriptionEnd follows the last such position, so nothing is published before the last join.
//
// A table copy begins after apply has passed its snapshot: see package replica/tablesync. Its record also outlasts most schema
// changes (schema/retainedcopy.go), and the catch-up, which writes only keys that the log has after Position.
package seed
