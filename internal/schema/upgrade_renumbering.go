package schema

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/script"
	"slipstream/internal/schema/tablestate"
)

// The types of a store that release bbbd2b3 or an earlier one has seeded get the primary's OIDs in one transaction, or not at all.
//
//  1. No other session runs meanwhile, and none survives it, because PostgreSQL's caches assume that a type keeps its OID.
//  2. A stored array, row or range contains the OID of its type. The tables that have such values are copied again.
//  3. The store's own types move to FirstStoreOID or above, which makes slipstream.can_assign_type_oids true.

//go:embed upgrade_renumbering.sql
var renumberingSQL string

// Renumbering has the primary's OIDs of the types of one store.
type Renumbering struct{ primaryRows []primaryTypeRow }

type primaryTypeRow struct {
	Class description.Class `json:"class"`
	OID   uint32            `json:"oid"`
	OIDs  json.RawMessage   `json:"oids"`
}

// ErrCannotRenumber marks a store whose types can get the primary's OIDs only in a seed.
var ErrCannotRenumber = errors.New("the types of this earlier release's store cannot get the primary's OIDs")

// PlanRenumbering returns nil if the store needs none. It fails if the primary does not answer.
func PlanRenumbering(ctx context.Context, store *pgx.Conn, reader *TypeOIDReader) (*Renumbering, error) {
	if isDue, err := pgclient.QueryValue[bool](ctx, store, "SELECT NOT slipstream.can_assign_type_oids()"); !isDue {
		return nil, err
	}
	oids, err := pgclient.QueryRows(ctx, store, pgx.RowTo[uint32], "SELECT oid FROM slipstream.object WHERE class IN ('type', 'relation', 'extension') AND sub = 0")
	if err != nil {
		return nil, err
	}
	rows, err := reader.read(ctx, oids)
	if err != nil {
		return nil, err
	}
	renumbering := &Renumbering{[]primaryTypeRow{}}
	for _, row := range rows {
		renumbering.primaryRows = append(renumbering.primaryRows, primaryTypeRow{row.Class, row.OID, row.Encoded})
	}
	return renumbering, nil
}

// Run returns the number of tables that have to be copied. store is the only session of a server without autovacuum or prepared transactions,
// whose OID counter is at FirstStoreOID or above. The caller then stops that server.
func (r *Renumbering) Run(ctx context.Context, store *pgx.Conn) (copyCount int, err error) {
	err = pgx.BeginFunc(ctx, store, func(pgx.Tx) error {
		if _, err := store.Exec(ctx, script.FormatSettings("SET LOCAL ", ";")+script.Expand(renumberingSQL)); err != nil {
			return err
		}
		if err := dropAbandonedShadows(ctx, store); err != nil {
			return err
		}
		var primaryMap, evictionMap json.RawMessage
		if err := store.QueryRow(ctx, "SELECT map, pg_temp.build_eviction_map(map) FROM pg_temp.build_primary_map($1) map", r.primaryRows).Scan(&primaryMap, &evictionMap); err != nil {
			return err
		}
		if copyCount, err = discardOutdatedRows(ctx, store, evictionMap); err != nil {
			return err
		}
		_, err := store.Exec(ctx, "SELECT pg_temp.renumber_types($1, $2)", primaryMap, evictionMap)
		return err
	})
	return copyCount, err
}

// dropAbandonedShadows drops the shadow tables of the transactions that were open at the last stop, unless unapplied changes may install one.
func dropAbandonedShadows(ctx context.Context, store *pgx.Conn) error {
	names, err := ListShadows(ctx, store)
	if len(names) == 0 {
		return err
	}
	if isNeeded, err := pgclient.QueryValue[bool](ctx, store, "SELECT EXISTS (TABLE slipstream.pending) OR EXISTS (TABLE slipstream.deferred_change)"); isNeeded || err != nil {
		return err
	}
	_, err = store.Exec(ctx, "DROP TABLE "+strings.Join(names, ", "))
	return err
}

// discardOutdatedRows requests a copy of each table whose values contain an OID of evictionMap.
func discardOutdatedRows(ctx context.Context, store *pgx.Conn, evictionMap json.RawMessage) (copyCount int, err error) {
	type outdatedTable struct {
		ID       change.TableID
		StoreOID uint32
		Name     string
	}
	tables, err := pgclient.QueryRows(ctx, store, pgx.RowToStructByPos[outdatedTable],
		"SELECT coalesce(id, 0), store_oid, store_oid::regclass::text FROM pg_temp.list_outdated_tables($1) store_oid LEFT JOIN slipstream.table_state USING (store_oid)", evictionMap)
	for _, table := range tables {
		if table.ID == 0 {
			return 0, fmt.Errorf("%w: the values of table %s contain OIDs of types, and it cannot be copied", ErrCannotRenumber, table.Name)
		}
		_, err := store.Exec(ctx, "SELECT slipstream.truncate_table($1)", table.StoreOID)
		if err = cmp.Or(err, tablestate.RequestCopy(ctx, store, table.ID, tablestate.CauseRenumberedTypes, "")); err != nil {
			return 0, err
		}
	}
	return len(tables), err
}
