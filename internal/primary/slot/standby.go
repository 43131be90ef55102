package slot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/primary"
)

// StandbySuffix ends the name of a relay's logical or temporary slot on a standby. Under the relay's own
// slot name, a logical slot would stop PostgreSQL's slot synchronization, and a temporary one would be in use after a promotion.
const StandbySuffix = "_standby"

// LogicalStandbyMajorVersion is the first version that has logical slots on standbys.
const LogicalStandbyMajorVersion = 16

var ErrOtherSystem = errors.New("it belongs to another database system")

// ServerSlots is what a server's role, settings and relay slots were at one time.
type ServerSlots struct {
	SystemID     string `json:"system_id"`
	MajorVersion int    `json:"major_version"`
	IsStandby    bool   `json:"is_standby"`
	// IsBounded is set if max_slot_wal_keep_size limits the WAL that an abandoned slot retains.
	IsBounded         bool        `json:"is_bounded"`
	HasLogicalLevel   bool        `json:"has_logical_level"`
	HasFeedback       bool        `json:"has_feedback"`
	SynchronizesSlots bool        `json:"synchronizes_slots"`
	Slots             []relaySlot `json:"slots"`
}

type relaySlot struct {
	Name string `json:"name"`
	// Database is empty for a physical slot.
	Database string `json:"database"`
	// Position is what pg_replication_slot_advance moves.
	Position change.Position `json:"position"`
	// IsValid is false for a slot that is invalidated or still being created.
	IsValid     bool `json:"is_valid"`
	IsTemporary bool `json:"is_temporary"`
	// IsInUse is set if another session has acquired the slot.
	IsInUse bool `json:"is_in_use"`
	// IsSynchronized is set if PostgreSQL has copied the slot from a primary.
	IsSynchronized bool `json:"is_synchronized"`
}

// The columns that are read through j are missing in older versions.
const readServerSlotsSQL = `
SELECT to_jsonb(server) FROM (
    SELECT system_identifier::text AS system_id, current_setting('server_version_num')::int / 10000 AS major_version, pg_is_in_recovery() AS is_standby,
        current_setting('max_slot_wal_keep_size') <> '-1' AS is_bounded, current_setting('wal_level') = 'logical' AS has_logical_level,
        current_setting('hot_standby_feedback')::bool AS has_feedback, current_setting('sync_replication_slots', true)::bool AS synchronizes_slots,
        (SELECT jsonb_agg(slot) FROM (
            SELECT slot_name AS name, database, coalesce(lsn, '0/0') AS position, temporary AS is_temporary, j -> 'synced' AS is_synchronized,
                lsn IS NOT NULL AND wal_status <> 'lost' AND j ->> 'invalidation_reason' IS NULL AND (j ->> 'conflicting')::bool IS NOT TRUE AS is_valid,
                active_pid <> pg_backend_pid() AS is_in_use
            FROM pg_replication_slots s, to_jsonb(s) j, LATERAL (SELECT CASE slot_type WHEN 'logical' THEN confirmed_flush_lsn ELSE restart_lsn END) p(lsn)
            WHERE slot_name ~ '` + RelaySlotPattern + `') slot) AS slots
    FROM pg_control_system()) server`

func (s *ServerSlots) Read(ctx context.Context, conn *pgx.Conn) error {
	*s = ServerSlots{}
	if err := conn.QueryRow(ctx, readServerSlotsSQL).Scan(s); err != nil {
		return fmt.Errorf("list replication slots: %w", err)
	}
	return nil
}

// findValidSlot returns nil unless the slot exists and is valid.
func (s *ServerSlots) findValidSlot(name string) *relaySlot {
	if index := slices.IndexFunc(s.Slots, func(slot relaySlot) bool { return slot.Name == name && slot.IsValid }); index >= 0 {
		return &s.Slots[index]
	}
	return nil
}

// FindOriginal returns the primary's slot that a standby's slot follows, or nil if the standby's slot is stale.
// The original still has the suffix if its relay has not run since the promotion.
func (s *ServerSlots) FindOriginal(slot relaySlot) *relaySlot {
	name := strings.TrimSuffix(slot.Name, StandbySuffix)
	for _, original := range []*relaySlot{s.findValidSlot(name), s.findValidSlot(name + StandbySuffix)} {
		if original != nil && original.Database == slot.Database && slot.IsValid {
			return original
		}
	}
	return nil
}

// checkStandby returns why a relay's slot of that kind cannot continue on the standby after its promotion.
func (s *ServerSlots) checkStandby(isLogical bool) error {
	switch {
	case !s.HasLogicalLevel:
		return errors.New("its wal_level is not logical")
	case isLogical && s.MajorVersion < LogicalStandbyMajorVersion:
		return fmt.Errorf("the pgoutput source needs a logical slot, which a standby can have from PostgreSQL %d", LogicalStandbyMajorVersion)
	case isLogical && !s.IsBounded:
		return errors.New("its max_slot_wal_keep_size is -1 (unlimited), so the logical slot of a dead relay would fill its disk")
	}
	return nil
}

// changeStandbySlot evaluates call for the slot $1, unless the server has been promoted or another relay has just used or dropped the slot.
func changeStandbySlot(ctx context.Context, conn *pgx.Conn, call string, arguments ...any) error {
	_, err := conn.Exec(ctx, "SELECT "+call+" FROM pg_replication_slots WHERE slot_name = $1 AND pg_is_in_recovery()", arguments...)
	if err != nil && !primary.HasErrorCode(err, pgerrcode.ObjectInUse, pgerrcode.UndefinedObject) {
		return fmt.Errorf("change replication slot %s: %w", arguments[0], err)
	}
	return nil
}

const (
	dropSlotCall    = "pg_drop_replication_slot(slot_name)"
	advanceSlotCall = `CASE WHEN coalesce(confirmed_flush_lsn, restart_lsn) < least($2::text::pg_lsn, pg_last_wal_replay_lsn())
		THEN pg_replication_slot_advance(slot_name, $2::text::pg_lsn) END`
)
