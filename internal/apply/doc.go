// Package apply turns the change log into commits in a store, in the primary's order.
//
// # Roles
//
// The leader reads the log in order. It merges consecutive small transactions into a batch and
// applies it on one session or, if the batch is large, on several (lanes), partitioned by key.
// It appends the chunks of a streamed transaction (a stream) to that stream's queue, which
// never blocks. Workers apply a stream while it is still open on the primary, each on its own
// session and its own partition of the keys. The monitor resolves lock conflicts, and the
// watchdog resolves stalls after a fault.
//
// # Safety: only prefixes of the commit order are visible
//
//  1. Only the leader commits, one unit (a batch or a stream) at a time, in log order.
//  2. A unit on several sessions is atomic across a crash: every session but one prepares, the
//     remaining one commits together with the unit's position, which is the decision, and then
//     the prepared parts commit. Store recovery completes decided parts and rolls back the rest.
//  3. Readers use only snapshots that the leader publishes between units.
//  4. Partitions have disjoint keys, and the store enforces no constraint across keys, so the
//     result does not depend on how the sessions of a unit interleave.
//  5. A stream commits only when each worker has applied every chunk, without the voided index
//     ranges, after the commits that precede the chunk. A later commit cannot have changed a row
//     that a surviving change wrote, because the primary held that row's lock until the stream ended.
//
// # Liveness: every wait is for earlier work, or is broken in favor of committed work
//
//	waiter   waits for                                      ended by
//	worker   a chunk, a rollback request or retirement      the leader
//	worker   the commits that precede its next chunk        the leader, which flushes before it waits
//	worker   a retry delay                                  a timer, a rollback, or the stream's commit
//	worker   a lock in the store                            its holder, or the monitor's interrupt
//	leader   workers to release rolled-back locks           the workers; the monitor interrupts their statements
//	leader   the workers of a committed stream to finish    the workers: every earlier commit is in the store
//	leader   a lock in the store                            the monitor, which rolls back or ends the holder
//	stream   a free worker                                  another stream's end; its own commit ignores the limit
//
// Log order is not always a valid order of row access: an insert is logged before its unique
// check, and an abort can be late or missing. So a worker's progress is speculative. After an
// error it returns to its latest savepoint and tries again later. If it blocks committed work, the
// monitor rolls it back one savepoint, then twice as many each time, until the lock is free.
// Committed work therefore waits for an open stream only for a bounded number of monitor
// periods, and never for the primary. Only an error in committed work ends Run.
//
// # No missed wakeup
//
// The chunk list, each worker's next sequence number, rollback requests and the committed
// position are guarded by Engine.mutex. A waiter tests its predicate and enters sync.Cond.Wait
// without releasing that mutex in between, and whoever changes a predicate's input broadcasts.
// There is no separate counter of pending chunks, and no timeout that would hide a lost signal.
package apply
