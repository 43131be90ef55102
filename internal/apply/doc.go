// Package apply turns the change log into commits in a store, in the primary's order.
//
// # Roles
//
// The leader reads the log in order. It merges consecutive small transactions into a batch and
// applies it on one session or on several (lanes): as consecutive slices, whose inserts go
// to further lanes by table, or, if it is very large, partitioned by key.
// It appends the chunks of a streamed transaction (a stream) to that stream's queue, which
// never blocks. Workers apply a stream while it is still open on the primary, each on its own
// session and its own partition of the keys. The monitor resolves lock conflicts, and the
// watchdog resolves stalls after a fault.
//
// # Safety: only prefixes of the commit order are visible
//
//  1. Only the leader commits, one unit (a batch, a slice or a stream) at a time, in log order.
//     A slice writes a row that an earlier slice also writes only after that one has committed.
//  2. A unit on several sessions is atomic across a crash: every session but one prepares, the
//     last one to finish commits together with the unit's position, which is the decision, and then
//     the prepared parts commit. Store recovery completes decided parts and rolls back the rest.
//     A stream's parts are segments, which its decision lists together with their deferred changes: see below.
//     An early insert is a row with a key that no earlier slice of its batch writes. It commits before
//     any slice of the batch does, together with a record of its key and its slice's position. The
//     store loses commits only from the end, so a decided slice has all its rows, and recovery deletes
//     the early inserts of the others. Only their own slice or a later one could have written them since.
//  3. Readers use only snapshots that the leader publishes between batches and streams.
//  4. Partitions have disjoint keys, and the store enforces no constraint across keys, so the
//     result does not depend on how the sessions of a unit interleave.
//  5. A stream commits only when each worker has applied every chunk, without the voided index
//     ranges, after the commits that precede the chunk. A later commit cannot have changed a row
//     that a surviving change wrote, because the primary held that row's lock until the stream ended.
//  6. A stream's surviving changes at its commit are exactly those that the log has sent since the
//     latest Reset: see below.
//
// # Keeping streams across a Reset
//
// After a Reset the log sends each open stream again, perhaps with other chunk boundaries, indexes
// and rolled-back ranges. If the history is the same, a stream that has workers keeps them and
// their transactions, as a candidate. A replayed change whose bytes equal those of the next retained
// change takes over that change's index and is not applied again. The retained changes that find no
// match are voided, at the latest before the stream commits. A candidate without a replayed chunk
// cannot commit, takes no new lock, and is dropped after candidateTimeout.
//
// A matched change may have been applied before a commit that precedes it in the new log. The result
// is the same: the worker holds the lock of each row that it wrote, so a commit that writes such a
// row first makes it roll back, like any other speculative work.
//
// # Keeping streams across a crash of the store
//
// A worker can end its transaction with a prepare, as a segment, and continue in a new one. It does so when
// the watchdog is about to end Run, after Config.SegmentChanges, and at the commit of a stream with several
// workers. A stream's list has only segments that the commit may include: a rewind removes those that it reaches
// at once, under the mutex, together with the later ones of the same keys.
//
// When Run ends, the streams with segments form a Handover. Recovery keeps those segments, unless they are
// decided, and the next Engine treats the streams as candidates. It divides their partitions further, and each
// worker starts at the end of the segments that contain its partition. A segment has held its locks throughout,
// and its prepare has flushed every commit that it depends on, so rule 5 holds as it does after a Reset.
//
// # Changes of a segment's rows
//
// Nothing can change a row that a segment wrote until that segment ends. So a worker records
// the hashes of the keys that its transaction writes, and the segment that the transaction becomes owns them.
// A change of an owned key is deferred: the worker appends it to its owner's list and does not apply it. Keys that may
// be equal have one hash, and a hash has one owner, so each key's changes stay in order. A rewind truncates the lists.
//
// The decision records the lists. After a segment's commit, a further transaction applies its list and removes
// the record. The stream is published only after all of them, and an Engine begins with those that remain.
//
// When the lists grow long, a worker reopens its segments one at a time: it rolls one back, and applies all changes of
// its keys in the worker's own transaction. That transaction then starts at the segment's first chunk, and its
// rollback or loss discards every segment that ends later. A commit waits for at most the present reopening and a bounded list.
//
// A segment owns no key if it has too many, or if its stream needs a whole partition. A change of its row finds that row locked
// or, if the segment inserted it, missing, so the attempt waits or fails and never has a wrong result. In a keyless table it may
// take an identical row instead, which is the same change of the multiset. After any failure, or a wait for a prepared
// transaction, a worker rolls back its segments and starts again in one transaction. Only a failure without segments counts.
//
// # Liveness: every wait is for earlier work, or is broken in favor of committed work
//
//	waiter   waits for                                      ended by
//	worker   a chunk, a rollback request or retirement      the leader
//	worker   the commits that precede its next chunk        the leader, which flushes before it waits
//	worker   the replay after a Reset                       the leader: a chunk, the commit, or candidateTimeout
//	worker   a retry delay                                  a timer, a rollback, or the stream's commit
//	worker   a checkpoint while a process is suspended      the watchdog
//	worker   the rollback of a discarded segment            the worker that discarded it
//	worker   the spare session, to reopen a segment         the end of another worker's rollback of a segment
//	worker   a lock of a segment                            the monitor, which makes it roll back its own segments
//	worker   a lock in the store                            its holder, or the monitor's interrupt
//	leader   workers to release rolled-back locks           the workers; the monitor interrupts their statements
//	leader   the workers of a committed stream to finish    the workers: every earlier commit is in the store
//	leader   a lock in the store                            the monitor, which rolls back or ends the holder
//	stream   a free worker                                  another stream's end; its own commit ignores the limit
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
// The chunk list, the replay's limit, each worker's next sequence number, rollback requests and
// the committed position are guarded by Engine.mutex. A waiter tests its predicate and enters
// sync.Cond.Wait without releasing that mutex in between, and whoever changes a predicate's input broadcasts.
// There is no separate counter of pending chunks, and no timeout that would hide a lost signal.
package apply
