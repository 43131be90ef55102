// Package stream coordinates the work on one streamed transaction. It is a state machine without I/O, goroutines or a clock:
// the engine reports events, takes tasks from NextTask, and returns their results to FinishTask. One lock of the
// engine guards all streams and Shared. Only StoreChunk and the methods of a running Task use the Storage, without that lock.
//
// # Routing
//
// Each chunk is routed once. A change goes to a bucket of keys, which one worker applies in its own transaction while the
// stream is open, or is pending, which means that the leader applies it after all workers' rows, in the original order.
//
//	change                                                    destination
//	a row, while the stream has one worker                    the first bucket, to which its key stays pinned
//	any later row                                             the bucket of its key
//	a key change                                              a delete and an insert, each in its key's bucket
//	a key change that keeps an out-of-line value              the old key's bucket, to which the new key is pinned
//	the same, if another worker may have written the new key  pending, like all later changes of both keys
//	a schema change or a truncation                           pending
//	a row of a table that one of those has emptied            the bucket of its key, for a shadow table
//	a row of a table that one of those has redefined          pending
//
// So the changes of each key stay in order, and a row passes only schema changes with which it commutes.
// Two rare cases show only as a failure or a wait: see fallbacks.
//
// A rollback, or a commit that changes a table's definition, discards the routes from the first
// affected chunk on. The workers that have written such a chunk return to a savepoint before it.
//
// # Bounding the work at the commit
//
// A shadow table is committed while it is empty, so all workers can write it. A pending change.TableAction gives its rows to the real
// table: before the next change that redefines that, or else after all other pending changes, which then find the table empty.
//
// The commit omits the pending rows of a table if they are many (see pendingPlan), and another action makes that table
// unavailable.
//
// A finishing stream whose workers are far behind, for any reason, is cut off (see checkCutoff): each worker stops after its step, and its
// work commits. The remainder is the changes that they have not applied. It is a suffix for each key, and counts as pending, at its original offsets.
//
// # Keeping a stream across a Reset
//
// After a Reset the log sends each open stream again, perhaps with other chunk boundaries, indexes
// and rolled-back ranges. If the history is the same, a stream keeps its workers and
// their transactions, as a candidate. A replayed change whose bytes equal those of the next retained
// change takes over that change's index and is not applied again. The retained changes that find no
// match are voided, at the latest when the stream is sealed. A candidate without a replayed chunk
// cannot commit, takes no new lock, and is dropped after CandidateTimeout.
//
// # Keeping a stream across a crash of the store
//
// A worker can end its transaction with a prepare, as a segment, and continue in a new one. All but the last do so at
// the commit, and all do at intervals and when the watchdog is about to end the engine. A stream's list has only segments that the
// commit may include: a rewind removes those that it reaches at once, together with the later ones of the same buckets.
//
// The next engine resumes the stream as a candidate, and splits the workers that have the most to apply again.
// A segment has held its locks throughout, and its prepare has flushed every commit that it depends on.
//
// Nothing can change a row that a segment wrote. Such a change finds that row locked or, if the segment inserted it,
// missing, so it waits or fails and never has a wrong result. In a keyless table it may take an identical row instead,
// which is the same change of the multiset. After any failure, or a wait for a prepared transaction, the table's later rows become
// pending. If they are many, the worker rolls back its segments and starts again instead. Only a failure without segments counts.
//
// # Keeping a stream across a restart of the process
//
// At an interval all workers end their segments at one chunk, so these hold a prefix of the stream. A Manifest lists the prefixes
// without a pending row or a shadow table, each with the digest of its surviving changes. The next process has no chunks and no routes.
// It inherits the prefixes whose segments are all prepared and whose tables are unchanged, and treats them like segments of every bucket:
//
//  1. The router skips the row changes among as many surviving changes as the longest one has. It routes the catalog changes again.
//  2. No step begins, and the stream cannot commit, unless the present routes have had the digest of each.
//  3. One that lacks its digest at the end of the replay, or after a later rollback, is rolled back together with the longer ones.
//
// So an outdated manifest, or a log with other chunks or other changes, costs only time.
package stream
