package setup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/primary"
	"slipstream/internal/schema/capture"
)

const (
	// identityRetryDelay follows a failure other than a lock conflict, because each attempt locks the table.
	identityRetryDelay = time.Minute
	// The time between two searches that find nothing is at least searchCostFactor times the duration of one.
	searchCostFactor = 50
	maxSearchDelay   = 10 * time.Second
)

// IdentityUpdater sets the replica identities that no event trigger has: those of the tables that were there before set-up, or
// that a command did not lock. One goroutine uses it.
type IdentityUpdater struct {
	Policy capture.KeylessPolicy
	// PreparesPgoutput keeps UpdateAll from altering the tables that only the WAL source delivers, before the relay has its logical slot.
	PreparesPgoutput bool

	hasRecordedPolicy bool
	warmConn          *pgx.Conn
	searchTime        time.Time
	retryTimes        map[uint32]time.Time
}

// UpdateAll follows Setup, and tries each table once.
func (u *IdentityUpdater) UpdateAll(ctx context.Context, dsn string) error {
	conn, err := primary.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer primary.Close(conn)
	if u.PreparesPgoutput {
		if _, err := conn.Exec(ctx, "SET slipstream.prepares_pgoutput = on"); err != nil {
			return err
		}
	}
	return u.Update(ctx, conn, 0)
}

// Update starts no further table after timeLimit, unless that is zero. It leaves a busy table to a later call.
func (u *IdentityUpdater) Update(ctx context.Context, conn *pgx.Conn, timeLimit time.Duration) error {
	startTime := time.Now()
	if startTime.Before(u.searchTime) {
		return nil
	}
	// A repair of the set-up can have dropped the policy. Relays with different ones must not undo each other's work at each call.
	if err := capture.RecordKeylessPolicy(ctx, conn, u.Policy, !u.hasRecordedPolicy); err != nil {
		return err
	}
	oids, err := capture.ListPendingIdentities(ctx, conn)
	if err != nil {
		return err
	}
	if len(oids) == 0 && u.hasRecordedPolicy { // The first search also plans its queries.
		u.searchTime = startTime.Add(min(searchCostFactor*time.Since(startTime), maxSearchDelay))
	}
	if u.hasRecordedPolicy = true; u.retryTimes == nil {
		u.retryTimes = map[uint32]time.Time{}
	}
	maps.DeleteFunc(u.retryTimes, func(_ uint32, retryTime time.Time) bool { return startTime.After(retryTime) })
	rand.Shuffle(len(oids), func(a, b int) { oids[a], oids[b] = oids[b], oids[a] }) // Busy tables must not use up each call.
	if len(oids) > 0 && u.warmConn != conn {
		if err := capture.WarmUpIdentityChange(ctx, conn); err != nil {
			return err
		}
		u.warmConn = conn
	}
	var firstErr error
	deadline := time.Now().Add(timeLimit)
	for _, oid := range oids {
		if _, hasFailed := u.retryTimes[oid]; hasFailed {
			continue
		} else if timeLimit > 0 && time.Now().After(deadline) || conn.IsClosed() {
			break
		}
		if err := capture.UpdateReplicaIdentity(ctx, conn, oid); err != nil && !errors.Is(err, capture.ErrTableBusy) {
			if !conn.IsClosed() {
				u.retryTimes[oid] = time.Now().Add(identityRetryDelay)
			}
			if firstErr == nil {
				firstErr = fmt.Errorf("set the replica identity of the table with OID %d: %w", oid, err)
			}
		}
	}
	return firstErr
}

// resetIdentities is the part of Teardown that undoes IdentityUpdater and the event triggers.
func resetIdentities(ctx context.Context, conn *pgx.Conn, report *TeardownReport) error {
	for attempt := 1; ; attempt++ {
		choices, err := capture.ListIdentityChoices(ctx, conn, capture.KeylessRefuse, false)
		if err != nil {
			return err
		}
		var failures []string
		isBusy := false
		for _, table := range choices {
			switch err := capture.ResetReplicaIdentity(ctx, conn, table.OID); {
			case err != nil:
				failures, isBusy = append(failures, fmt.Sprintf("%s (%v)", table.Name, err)), isBusy || errors.Is(err, capture.ErrTableBusy)
			case table.NeedsFull:
				report.KeptIdentities = append(report.KeptIdentities, table.Name)
			default:
				report.ResetIdentities = append(report.ResetIdentities, table.Name)
			}
		}
		if len(failures) == 0 {
			return nil
		} else if !isBusy || attempt == lockAttemptCount || !notify.Sleep(ctx, lockRetryInterval) {
			return fmt.Errorf("removed all else, but these tables still have REPLICA IDENTITY FULL, so run teardown again: %s",
				strings.Join(failures, ", "))
		}
	}
}
