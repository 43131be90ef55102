package gateway

// A read-only transaction of the store may take any table lock, but a standby grants none above ROW EXCLUSIVE.
// A query that can run LOCK in a function therefore fails if it leaves such a lock. endLockingBlocks covers the time while it runs.

const checkTableLocksSQL = "SELECT slipstream.check_table_locks()"

// queueTableLockCheck follows each query. A DO block and computed SQL have needsTrace. The completion of a query that can lock waits for the check.
func (s *session) queueTableLockCheck() {
	if s.block.Load().latestEffects&(locksTable|needsTrace) != 0 {
		s.backend.queueCommand(command{sql: checkTableLocksSQL}, responseDiscard)
	}
}
