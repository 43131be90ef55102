package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
)

// A physical slot has no database, and a copy of a database has its relays' rows too. So a relay claims its slot with
// a further row of slipstream.watermark. Its key has the database's OID and the system id, and its counter is the WAL position of the claim.

// ClaimSlot records that the relay uses its slot for the database of conn.
func ClaimSlot(ctx context.Context, conn *pgx.Conn, relayID string) error {
	if _, err := conn.Exec(ctx, `
		INSERT INTO slipstream.watermark (relay, counter)
		SELECT concat($1::text, '@', oid, '@', system_identifier), (pg_current_wal_insert_lsn() - '0/0'::pg_lsn)::bigint
		FROM pg_database, pg_control_system(), set_config('synchronous_commit', 'local', true) WHERE datname = current_database()
		ON CONFLICT (relay) DO UPDATE SET counter = excluded.counter`, relayID); err != nil {
		return fmt.Errorf("claim the slot of relay %s: %w", relayID, err)
	}
	return nil
}

// SlotClaim is one database's evidence that a slot belongs to it.
type SlotClaim struct {
	SlotName    string
	DatabaseOID uint32
	// Position is that of ClaimSlot in this database, or zero. IsCopied is set if the claim is of another database that exists.
	Position int64
	IsCopied bool
	// Watermark decides for a relay of an earlier release, which makes no claim. It does not advance in a copy.
	Watermark int64
}

func (c SlotClaim) outranks(other SlotClaim) bool {
	return cmp.Or(cmp.Compare(c.Position, other.Position), cmp.Compare(c.Watermark, other.Watermark), cmp.Compare(other.DatabaseOID, c.DatabaseOID)) > 0
}

// IsForeignSlot reports whether the physical slot belongs to another database than that of the claims own.
func IsForeignSlot(name string, own, foreign []SlotClaim) bool {
	name = strings.TrimSuffix(name, StandbySlotSuffix)
	var ownClaim *SlotClaim
	for _, claim := range own {
		if claim.SlotName == name {
			ownClaim = &claim
		}
	}
	for _, claim := range foreign {
		if claim.SlotName == name && !claim.IsCopied && (ownClaim == nil || claim.outranks(*ownClaim)) {
			return true
		}
	}
	return ownClaim != nil && ownClaim.IsCopied
}

// ListSlotClaims returns a claim for each relay that has written to conn's database, or to the one that it was copied from.
func ListSlotClaims(ctx context.Context, conn *pgx.Conn) ([]SlotClaim, error) {
	// In another database a name could be that of a view that runs an ordinary user's code.
	rows, _ := conn.Query(ctx, `
		SELECT format('SELECT relay, %s FROM slipstream.%I', CASE relname WHEN 'watermark' THEN 'counter' ELSE '0' END, relname)
		FROM pg_class c JOIN pg_roles r ON r.oid = c.relowner
		WHERE c.oid IN (to_regclass('slipstream.heartbeat'), to_regclass('slipstream.watermark')) AND (r.rolsuper OR r.rolname = current_user)`)
	queries, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil || len(queries) == 0 {
		return nil, err
	}
	rows, _ = conn.Query(ctx, `
		SELECT concat($1::text, split_part(relay, '@', 1)), d.oid, coalesce(max(counter) FILTER (WHERE claimant = d.oid::text), 0),
			NOT bool_or(claimant = d.oid::text) AND bool_or(claimant IN (SELECT oid::text FROM pg_database)),
			coalesce(max(counter) FILTER (WHERE claimant = ''), 0)
		FROM (`+strings.Join(queries, " UNION ALL ")+`) r(relay, counter), split_part(relay, '@', 2) claimant, pg_database d
		WHERE datname = current_database() AND split_part(relay, '@', 3) IN ('', (SELECT system_identifier::text FROM pg_control_system())) GROUP BY 1, 2`, SlotPrefix)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[SlotClaim])
}

const (
	slotActivityPollInterval = 100 * time.Millisecond
	// minSlotActivityCount excludes the last messages of a relay that has just ended.
	minSlotActivityCount = 3
)

// IsRelayRunning reports whether a relay streams from the slot of relayID. The slot of a
// relay whose machine has failed is active too, until WALSenderTimeout, but nothing about it changes.
func IsRelayRunning(ctx context.Context, conn *pgx.Conn, relayID string) (bool, error) {
	var previous string
	var changeTime time.Time
	for changeCount := -1; changeCount < minSlotActivityCount; notify.Sleep(ctx, slotActivityPollInterval) {
		var activity string
		switch err := conn.QueryRow(ctx, `
			SELECT concat_ws(' ', active_pid, restart_lsn, confirmed_flush_lsn,
				(SELECT reply_time FROM pg_stat_replication WHERE pid = active_pid), (SELECT nonce FROM slipstream.heartbeat WHERE relay = $2))
			FROM pg_replication_slots WHERE slot_name = $1 AND active`, SlotPrefix+relayID, relayID).Scan(&activity); {
		case errors.Is(err, pgx.ErrNoRows):
			return false, nil
		case err != nil:
			return false, fmt.Errorf("observe the slot of relay %s: %w", relayID, err)
		case activity != previous:
			previous, changeTime, changeCount = activity, time.Now(), changeCount+1
		case time.Since(changeTime) > WALSenderTimeout:
			return false, nil
		}
	}
	return true, nil
}
