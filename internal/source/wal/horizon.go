package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/source/wal/xlog"
)

// searchDelay is the time for which open transactions may end before the retained WAL is searched for their start.
const searchDelay = 500 * time.Millisecond

// oldestXIDSQL returns the oldest running transaction id that can write to this database, or else a later one,
// and whether a transaction of this database is prepared.
const oldestXIDSQL = `
SELECT coalesce(min(running::text::int8), (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8)),
    EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())
FROM pg_snapshot_xip(pg_current_snapshot()) running
WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_xid = running::xid AND datname <> current_database())
  AND NOT EXISTS (SELECT FROM pg_prepared_xacts WHERE transaction = running::xid AND database <> current_database())`

// horizon is a position that precedes every record of NextXID and of all later ids.
type horizon struct {
	position change.Position
	xlog.RunningTransactions
	// isRestart marks the end of a shutdown or of a recovery, which precedes every open transaction unless one is prepared.
	// The record does not list the running transactions, so NextXID and OldestXID are only lower bounds.
	isRestart bool
}

// waitForHorizon returns the latest horizon that precedes every open transaction: present, or one in
// the WAL from retained on that is not before earliest.
func (s *physicalSource) waitForHorizon(ctx context.Context, conn *pgx.Conn, format xlog.Format, retained, earliest change.Position, present horizon) (horizon, error) {
	horizons := []horizon{present}
	searchTime, hasSearched := time.Now().Add(searchDelay), retained >= present.position
	for delay := pollInterval; ; delay = min(delay+pollInterval, 20*pollInterval) {
		var oldest int64
		var hasPrepared bool
		if err := conn.QueryRow(ctx, oldestXIDSQL).Scan(&oldest, &hasPrepared); err != nil {
			return horizon{}, fmt.Errorf("find the oldest open transaction: %w", err)
		}
		if !hasSearched && xlog.Precedes(uint32(oldest), present.NextXID) && time.Now().After(searchTime) {
			found, err := s.searchHorizons(ctx, format, retained, earliest, present.position, uint32(oldest))
			if err != nil {
				return horizon{}, err
			}
			horizons, hasSearched = append(found, present), true
		}
		for _, candidate := range slices.Backward(horizons) {
			if candidate.isRestart {
				if hasPrepared {
					continue
				}
				candidate.NextXID = uint32(oldest)
			}
			if !xlog.Precedes(uint32(oldest), candidate.NextXID) {
				return candidate, nil
			}
		}
		if !notify.Sleep(ctx, delay) {
			return horizon{}, ctx.Err()
		}
	}
}

// searchHorizons reads from start, and returns the horizons in [earliest, end), through the first one that is too late for oldestXID.
// A commit must follow end.
func (s *physicalSource) searchHorizons(ctx context.Context, format xlog.Format, start, earliest, end change.Position, oldestXID uint32) (found []horizon, err error) {
	replication, err := s.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer replication.close()
	var nextXID uint32 // of the latest record that has one
	if err = replication.start(ctx, format, start); err == nil {
		err = replication.run(ctx, func(records []xlog.Record, _ bool) error {
			for index := range records {
				record := &records[index]
				if record.Start >= end {
					return errStreamDone
				}
				if running, isFound := record.FindRunningTransactions(); isFound {
					if nextXID = running.NextXID; record.Start < earliest {
						continue
					}
					if found = append(found, horizon{position: record.Start, RunningTransactions: running}); xlog.Precedes(oldestXID, nextXID) {
						return errStreamDone
					}
				} else if record.IsRestart() {
					if nextXID = cmp.Or(record.GetShutdownNextXID(), nextXID); nextXID != 0 && record.End >= earliest {
						found = append(found, horizon{record.End, xlog.RunningTransactions{NextXID: nextXID, OldestXID: nextXID}, true})
					}
				}
			}
			return nil
		})
	}
	if isUnreadable(err) {
		s.config.Logger.Warn("the WAL decoder cannot search the retained WAL for the start of the open transactions", "position", start, "reason", err)
		return nil, nil
	}
	return found, err
}

// isUnreadable reports whether err is caused by the content or the absence of WAL, so that it would recur.
func isUnreadable(err error) bool {
	return errors.Is(err, ErrUndecodable) || errors.Is(err, change.ErrGap)
}
