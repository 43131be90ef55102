package slot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/primary"
	"slipstream/internal/storedvalue"
)

// Claim records that the relay uses its slot for the database of conn, and with the nil UUID that it decodes the types of storedvalue.
// It then has the unpublished tables with those types or a virtual column examined again, which an earlier relay may have kept refused.
func Claim(ctx context.Context, conn *pgx.Conn, relayID string) error {
	if _, err := conn.Exec(ctx, `
		INSERT INTO slipstream.watermark (relay, id, counter)
		SELECT concat($1::text, '@', oid, '@', system_identifier), '00000000-0000-0000-0000-000000000000',
			(pg_current_wal_insert_lsn() - '0/0'::pg_lsn)::bigint
		FROM pg_database, pg_control_system(), set_config('synchronous_commit', 'local', true) WHERE datname = current_database()
		ON CONFLICT (relay) DO UPDATE SET id = excluded.id, counter = excluded.counter`, relayID); err != nil {
		return fmt.Errorf("claim the slot of relay %s: %w", relayID, err)
	}
	if _, err := conn.Exec(ctx, `
		INSERT INTO slipstream.deferred_table
		SELECT DISTINCT attrelid FROM pg_attribute, set_config('synchronous_commit', 'local', true)
		WHERE (attgenerated = 'v' OR atttypid = ANY (ARRAY(SELECT oid FROM pg_type t WHERE `+storedvalue.TypeCondition+`)))
		  AND attrelid NOT IN (SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE `+IsOwnPublicationSQL+`)`,
	); err != nil {
		return fmt.Errorf("have the tables with rounded types examined again: %w", err)
	}
	return nil
}

// Owner is one database's evidence that a slot belongs to it.
type Owner struct {
	SlotName    string
	DatabaseOID uint32
	// Position is that of Claim in this database, or zero. IsCopied is set if the claim is of another database that exists.
	Position int64
	IsCopied bool
	// Watermark decides for a relay of an earlier release, which makes no claim. It does not advance in a copy.
	Watermark int64
}

func (c Owner) outranks(other Owner) bool {
	return cmp.Or(cmp.Compare(c.Position, other.Position), cmp.Compare(c.Watermark, other.Watermark), cmp.Compare(other.DatabaseOID, c.DatabaseOID)) > 0
}

// IsForeign reports whether the physical slot belongs to another database than that of the claims own.
func IsForeign(name string, own, foreign []Owner) bool {
	name = strings.TrimSuffix(name, StandbySuffix)
	var ownClaim *Owner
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

// ListOwners returns a claim for each relay that has written to conn's database, or to the one that it was copied from.
func ListOwners(ctx context.Context, conn *pgx.Conn) ([]Owner, error) {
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
		WHERE datname = current_database() AND split_part(relay, '@', 3) IN ('', (SELECT system_identifier::text FROM pg_control_system())) GROUP BY 1, 2`, Prefix)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Owner])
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
			FROM pg_replication_slots WHERE slot_name = $1 AND active`, Prefix+relayID, relayID).Scan(&activity); {
		case errors.Is(err, pgx.ErrNoRows):
			return false, nil
		case err != nil:
			return false, fmt.Errorf("observe the slot of relay %s: %w", relayID, err)
		case activity != previous:
			previous, changeTime, changeCount = activity, time.Now(), changeCount+1
		case time.Since(changeTime) > primary.WALSenderTimeout:
			return false, nil
		}
	}
	return true, nil
}
