package setup

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
)

const (
	runningDDLTimeout = 10 * time.Second
	// transactionTimeout allows for DDL that has taken no lock yet, without a long wait for readers.
	transactionTimeout      = time.Second
	transactionPollInterval = 50 * time.Millisecond
)

// openTransactionsSQL lists the open transactions of this database's other clients, or those of $1 unless it is null.
// With $2, it lists only those that hold or await a lock that DDL takes, and are not known to be idle.
const openTransactionsSQL = `
	SELECT coalesce(array_agg(DISTINCT virtualtransaction), '{}'), array_agg(DISTINCT pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
	WHERE datname = current_database() AND usesysid IS NOT NULL AND pid <> pg_backend_pid() AND coalesce(virtualtransaction = ANY ($1), true)
	  AND (NOT $2 OR locktype IN ('relation', 'object') AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
	       AND state IS DISTINCT FROM 'idle in transaction')`

// waitForRunningDDL waits for the transactions that can still fire event triggers whose removal has just committed.
func waitForRunningDDL(ctx context.Context, conn *pgx.Conn) error {
	var transactions []string
	var processIDs []int32
	for startTime := time.Now(); ; {
		err := conn.QueryRow(ctx, openTransactionsSQL, transactions, transactions != nil && time.Since(startTime) > transactionTimeout).Scan(&transactions, &processIDs)
		if err != nil || len(transactions) == 0 {
			return err
		}
		if time.Since(startTime) > runningDDLTimeout {
			return fmt.Errorf("DDL of the processes %v can still call Slipstream's functions; run teardown again when it has ended", processIDs)
		}
		if !notify.Sleep(ctx, transactionPollInterval) {
			return ctx.Err()
		}
	}
}
