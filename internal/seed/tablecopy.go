package seed

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

// TableCopy is a snapshot from which single tables are copied into a running store.
type TableCopy struct {
	History  change.History
	Position change.Position
	// PrimaryStartTime is zero unless the source is the primary.
	PrimaryStartTime time.Time
	// Source names the primary or the peer.
	Source string
	// Tables are those of the requested tables that the snapshot can supply.
	Tables []tablestate.Table

	config   Config
	database string
	source   *source
}

// BeginTableCopy takes the snapshot: that of a peer that has any of the tables, or one of the primary,
// which has to wait for the writers of the tables.
func BeginTableCopy(ctx context.Context, config Config, database string, tables []tablestate.Table, prefersPrimary bool) (*TableCopy, error) {
	config.setDefaults()
	config.maxSortWorkers = maxLiveSortWorkers
	records := map[change.TableID]copyRecord{}
	if err := useStore(ctx, config, database, func(store *pgx.Conn) error {
		if _, err := store.Exec(ctx, `DELETE FROM slipstream.copy_progress p WHERE stage <> 'waiting'
			AND NOT EXISTS (SELECT FROM slipstream.table_state s WHERE s.id = p.id AND stage = 'partial' AND `+isRecordValidSQL+")"); err != nil {
			return err
		}
		all, err := loadRecords(ctx, store)
		for _, table := range tables {
			records[table.ID] = all[table.ID]
			config.MinimumPosition = max(config.MinimumPosition, all[table.ID].Position)
		}
		return err
	}); err != nil {
		return nil, err
	}
	opened, err := sourceOpener{
		openPrimary: func(ctx context.Context) (*source, error) { return openPrimaryTables(ctx, config, tables) },
		openPeer: func(ctx context.Context, address string) (*source, error) {
			return openPeerTables(ctx, config, address, tables)
		},
	}.openFirst(ctx, preferSource(config, records), prefersPrimary)
	if err != nil {
		return nil, err
	}
	return &TableCopy{
		History: opened.snapshot.History, Position: opened.snapshot.Position, PrimaryStartTime: opened.snapshot.PrimaryStartTime, Source: opened.name,
		Tables: slices.DeleteFunc(slices.Clone(tables), func(table tablestate.Table) bool { return opened.tableOIDs[table.ID] == 0 }),
		config: config, database: database, source: opened,
	}, nil
}

func openPrimaryTables(ctx context.Context, config Config, tables []tablestate.Table) (*source, error) {
	snapshot, ids, err := scan.OpenPrimaryTables(ctx, config.PrimaryDSN, listIDs(tables), config.FilterByLog, config.LocateSnapshot, config.Progress.setPhase)
	return &source{snapshot: snapshot, tableOIDs: mapPrimaryOIDs(ids)}, err
}

func mapPrimaryOIDs(ids []change.TableID) map[change.TableID]uint32 {
	oids := make(map[change.TableID]uint32, len(ids))
	for _, id := range ids {
		oids[id] = uint32(id)
	}
	return oids
}

func openPeerTables(ctx context.Context, config Config, address string, tables []tablestate.Table) (*source, error) {
	snapshot, err := scan.OpenPeer(ctx, config.PrimaryDSN, address, config.MinimumPosition)
	if err != nil {
		return nil, err
	}
	opened := &source{snapshot: snapshot}
	opened.tableOIDs, err = listPeerTables(ctx, snapshot)
	if err == nil && !slices.ContainsFunc(tables, func(table tablestate.Table) bool { return opened.tableOIDs[table.ID] != 0 }) {
		err = errors.New("the peer has none of the tables")
	}
	if err != nil {
		opened.close()
	}
	return opened, err
}

// listPeerTables returns the peer's OID of each table whose rows it has.
func listPeerTables(ctx context.Context, snapshot *scan.Snapshot) (map[change.TableID]uint32, error) {
	oids := map[change.TableID]uint32{}
	return oids, snapshot.RunMonitored(ctx, func(ctx context.Context) error {
		return snapshot.QueryCatalog(ctx, func(peer *pgx.Conn) error {
			peerTables, err := tablestate.LoadTables(ctx, peer)
			for _, table := range peerTables {
				if table.State == tablestate.Ready {
					oids[table.ID] = table.StoreOID
				}
			}
			return err
		})
	})
}

// Run replaces the rows of tables, which apply and readers must be ignoring, with those at c.Position. It continues
// an interrupted copy. It returns the tables that it has completed: not those that the source has changed since, and not,
// if isPaused is set, those that need a further TableCopy.
func (c *TableCopy) Run(ctx context.Context, tables []tablestate.Table) (copied []tablestate.Table, isPaused bool, err error) {
	loader := newLoader(c.config, c.database, c.source)
	loader.isLive = true
	result, err := loader.load(ctx, tables)
	if err != nil {
		return nil, false, err
	}
	incomplete := listIDs(slices.Concat(result.changed, result.paused))
	copied = slices.DeleteFunc(slices.Clone(tables), func(table tablestate.Table) bool { return slices.Contains(incomplete, table.ID) })
	c.config.Progress.setPhase(phaseCatchingUp)
	// The catch-up changes rows without their sums, and a wrong sum of generated values would refuse the table.
	return copied, len(result.paused) > 0, useStore(ctx, c.config, c.database, func(store *pgx.Conn) error {
		_, err := store.Exec(ctx, `DELETE FROM slipstream.copy_progress p USING slipstream.table_state s WHERE p.id = ANY ($1) AND s.id = p.id
			AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = store_oid AND attgenerated = 's')`, listIDs(copied))
		return err
	})
}

// DeleteRecords keeps a later copy of the tables from continuing with their present rows.
func DeleteRecords(ctx context.Context, store *pgx.Conn, tables []tablestate.Table) error {
	_, err := store.Exec(ctx, "DELETE FROM slipstream.copy_progress WHERE id = ANY ($1) AND stage = 'partial'", listIDs(tables))
	return err
}

func listIDs(tables []tablestate.Table) (ids []change.TableID) {
	for _, table := range tables {
		ids = append(ids, table.ID)
	}
	return ids
}

// IsFromPrimary reports whether the snapshot is held on the primary.
func (c *TableCopy) IsFromPrimary() bool { return c.Source == primarySourceName }

// Close releases the snapshot, unless Run has done so.
func (c *TableCopy) Close() { c.source.close() }
