package tablesync

import (
	"context"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/primary"
	"slipstream/internal/schema/tablestate"
)

const (
	// maxSmallTableBytes is the size, with indexes, up to which a table's copy does not wait for those of larger tables.
	maxSmallTableBytes = 64 << 20
	sizeQueryTimeout   = 2 * time.Second
	// sizeValidity is the time for which a table that was not found to be small is not measured again.
	sizeValidity = 5 * time.Second
)

// listSmallTablesSQL leaves out a table for whose lock it would have to wait.
const listSmallTablesSQL = `
SELECT ARRAY(SELECT oid FROM unnest($1::oid[]) oid WHERE CASE
	WHEN oid <> ALL (ARRAY(SELECT relation FROM pg_catalog.pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'))
	THEN pg_catalog.pg_total_relation_size(oid) <= $2 END)`

// sizeClassifier tells small tables from large ones by their sizes on the primary.
type sizeClassifier struct {
	// measurementTimes are those of the tables that are large, or whose size is unknown.
	measurementTimes map[change.TableID]time.Time
}

// selectSmallTables returns none if the primary does not answer.
func (s *sizeClassifier) selectSmallTables(ctx context.Context, primaryDSN string, tables []tablestate.Table) (small []tablestate.Table) {
	previous, byID := s.measurementTimes, map[change.TableID]tablestate.Table{}
	s.measurementTimes = map[change.TableID]time.Time{}
	var oids []uint32
	for _, table := range tables {
		if s.measurementTimes[table.ID] = previous[table.ID]; time.Since(previous[table.ID]) > sizeValidity {
			s.measurementTimes[table.ID], byID[table.ID], oids = time.Now(), table, append(oids, uint32(table.ID))
		}
	}
	if len(oids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sizeQueryTimeout)
	defer cancel()
	conn, err := primary.Connect(ctx, primaryDSN)
	if err != nil {
		return nil
	}
	defer primary.Close(conn)
	if err := conn.QueryRow(ctx, listSmallTablesSQL, oids, maxSmallTableBytes).Scan(&oids); err != nil {
		return nil
	}
	for _, oid := range oids {
		delete(s.measurementTimes, change.TableID(oid))
		small = append(small, byID[change.TableID(oid)])
	}
	return small
}
