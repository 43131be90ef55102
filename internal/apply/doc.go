// Package apply turns the change log into commits in a store, in the primary's order.
//
// # Roles
//
// The dispatcher reads the log. It hands the records of a streamed transaction (a stream) to its state machine in
// package stream, which never blocks, and queues the commits. Each task that a stream asks for runs on a goroutine.
// The leader takes the queued commits in order. It merges consecutive small transactions into a batch, which package
// batch divides among sessions, and commits each batch and each stream through package commit.
// The monitor resolves lock conflicts, and the watchdog resolves stalls after a fault.
//
// # Safety: only prefixes of the commit order are visible
//
//  1. Apart from the deferred queue, only the leader commits, one unit (a batch, a slice or a transaction) at a time, in log order.
//     A slice writes a row that an earlier slice also writes only after that one has committed.
//  2. A unit on several sessions is atomic across a crash: see package commit. An early insert is a row with a key
//     that no earlier slice of its batch writes. It commits before any slice does, and the store loses commits
//     only from the end, so a decided slice has all its rows.
//  3. Readers use only snapshots that the leader publishes between batches and transactions.
//  4. The sessions of a unit have disjoint keys, and the store enforces no constraint across keys, so the
//     result does not depend on how they interleave.
//  5. A stream commits exactly its surviving changes, in order for each key: see package stream.
//  6. A worker may have applied a change before a commit that precedes it in the log. The result is the same: the
//     worker holds the lock of each row that it wrote, so a commit that writes such a row first makes it roll back.
//     No chunk passes a commit that changes the catalog, which could alter its meaning without needing its locks.
//  7. Readers cannot use a shadow table. A table for which a commit omits rows is unavailable from that commit on, also to older snapshots.
//     The same transaction records which rows: see package backlog.
//
// # The deferred queue
//
// A commit whose schema changes would keep the leader for long, alone or as part of a series, begins a deferral. The leader
// still commits and publishes every position, but leaves a part of each commit to the deferred queue, which one session applies.
//
//  1. During a deferral the queue takes every change of the catalog, and every row of a relation in the deferral's scope. The scope only
//     grows, and no queued change affects anything outside it (schema.DeferralScope). So the two parts commute, and each keeps its order.
//  2. A commit's part is recorded before its decision, and applied only afterwards, in the transaction that removes the record.
//     Recovery discards the records after the latest decision, and applies the others before it publishes.
//  3. Each snapshot of a deferral has the names of its scope so far, and no statement on it can use one, also after the deferral.
//     The store itself refuses a scan of the scope's tables on such a snapshot.
//     For earlier snapshots, the queue's session calls the barriers that the leader would.
//  4. The leader's catalog lacks the scope's tables, so batches and workers skip their rows. A stream that changes the catalog is not routed past the first deferred commit.
//  5. What needs the store whole waits for the deferral's end: a request, GetCommitted, a change of log, and a commit that
//     is not deferrable or too large. The leader then waits for the queue, so the worst case is that of applying everything itself.
//
// # Liveness: every wait is for earlier work, or is broken in favor of committed work
//
//	waiter      waits for                                    ended by
//	dispatcher  room for further commits                     the leader, which needs no further record for those queued
//	worker      a chunk, or the replay after a Reset         the dispatcher: a chunk, the commit, or stream.CandidateTimeout
//	worker      the confirmation of inherited prefixes       the same, and then the router
//	worker      the commits that precede its next chunk      the leader
//	worker      a retry delay                                the monitor's tick, a rollback, or the stream's turn to commit
//	worker      a free worker of the pool                    the end of another transaction, or the stream's turn to commit
//	worker      a checkpoint while a process is suspended    the watchdog
//	worker      its routes, or the rollback of a segment     a task that waits for no lock, on the spare session
//	worker      a lock of its own segment                    the monitor, which makes it roll back its segments
//	worker      another lock in the store                    its holder, or the monitor's interrupt
//	leader      the workers of a committed stream to finish  the workers: every earlier commit is in the store
//	leader      a lock in the store                          the monitor, which rolls back or ends the holder
//	leader      the deferred queue, or one of its locks      its session, which needs no further commit
//	queue       a lock in the store                          the monitor, as for the leader; if the two deadlock, Run ends and recovery applies the queue
//	request     the end of a deferral                        the leader, once no schema change is queued, or the queue is full
//
// Log order is not always a valid order of row access: an insert is logged before its unique
// check, and an abort can be late or missing. So a worker's progress is speculative. After an
// error it returns to its latest savepoint and tries again later. If it blocks committed work, the
// monitor rolls it back one savepoint, then twice as many each time, until the lock is free. If a
// prepared transaction blocks committed work, the monitor rolls back the segments of all open streams.
// Committed work therefore waits for an open stream only for a bounded number of monitor
// periods, and never for the primary. Only an error in committed work ends Run.
//
// # No missed wakeup
//
// An idle worker is no goroutine, so there is nothing to wake. Engine.mutex guards all streams, and whoever
// changes one, or the state that they share, starts the tasks that have become possible before releasing it.
// The leader and the dispatcher test their predicates and enter sync.Cond.Wait under the same mutex.
// No timeout would hide a lost signal.
package apply
