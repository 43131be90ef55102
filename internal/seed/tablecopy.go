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
	snapshot *scan.Snapshot
	// sourceOIDs has each table's OID on the source.
	sourceOIDs map[change.TableID]uint32
}

// BeginTableCopy takes the snapshot: that of a peer that has any of the tables, or one of the primary,
// which has to wait for the writers of the tables.
func BeginTableCopy(ctx context.Context, config Config, tables []tablestate.Table, prefersPrimary bool) (*TableCopy, error) {
	config.setDefaults()
	opened, err := sourceOpener{
		openPrimary: func(ctx context.Context) (*source, error) { return openPrimaryTables(ctx, config, tables) },
		openPeer: func(ctx context.Context, address string) (*source, error) {
			return openPeerTables(ctx, config, address, tables)
		},
	}.openFirst(ctx, config, prefersPrimary)
	if err != nil {
		return nil, err
	}
	return &TableCopy{
		History: opened.snapshot.History, Position: opened.snapshot.Position, PrimaryStartTime: opened.snapshot.PrimaryStartTime, Source: opened.name,
		Tables: slices.DeleteFunc(slices.Clone(tables), func(table tablestate.Table) bool { return opened.tableOIDs[table.ID] == 0 }),
		config: config, snapshot: opened.snapshot, sourceOIDs: opened.tableOIDs,
	}, nil
}

func openPrimaryTables(ctx context.Context, config Config, tables []tablestate.Table) (*source, error) {
	var ids []change.TableID
	for _, table := range tables {
		ids = append(ids, table.ID)
	}
	snapshot, ids, err := scan.OpenPrimaryTables(ctx, config.PrimaryDSN, ids, config.FilterByLog, config.LocateSnapshot, config.Progress.setPhase)
	opened := &source{snapshot: snapshot, tableOIDs: map[change.TableID]uint32{}}
	for _, id := range ids {
		opened.tableOIDs[id] = uint32(id)
	}
	return opened, err
}

func openPeerTables(ctx context.Context, config Config, address string, tables []tablestate.Table) (*source, error) {
	snapshot, err := scan.OpenPeer(ctx, config.PrimaryDSN, address, config.MinimumPosition)
	if err != nil {
		return nil, err
	}
	opened := &source{snapshot: snapshot, tableOIDs: map[change.TableID]uint32{}}
	err = snapshot.RunMonitored(ctx, func(ctx context.Context) error {
		return snapshot.QueryCatalog(ctx, func(peer *pgx.Conn) error {
			peerTables, err := tablestate.LoadTables(ctx, peer)
			for _, table := range peerTables {
				if table.State == tablestate.Ready {
					opened.tableOIDs[table.ID] = table.StoreOID
				}
			}
			return err
		})
	})
	if err == nil && !slices.ContainsFunc(tables, func(table tablestate.Table) bool { return opened.tableOIDs[table.ID] != 0 }) {
		err = errors.New("the peer has none of the tables")
	}
	if err != nil {
		opened.close()
	}
	return opened, err
}

// Run replaces the rows of tables, which apply and readers must be ignoring, with those at
// c.Position. It returns the tables that it has copied: not those that the source has changed since.
func (c *TableCopy) Run(ctx context.Context, database string, tables []tablestate.Table) ([]tablestate.Table, error) {
	changed, err := (&loader{config: c.config, database: database, snapshot: c.snapshot, isFromPrimary: c.IsFromPrimary(), isLive: true, sourceOIDs: c.sourceOIDs}).load(ctx, tables)
	if err != nil {
		return nil, err
	}
	c.config.Progress.setPhase(phaseCatchingUp)
	return slices.DeleteFunc(slices.Clone(tables), func(table tablestate.Table) bool {
		return slices.ContainsFunc(changed, func(other tablestate.Table) bool { return other.ID == table.ID })
	}), nil
}

// IsFromPrimary reports whether the snapshot is held on the primary.
func (c *TableCopy) IsFromPrimary() bool { return c.Source == primarySourceName }

// Close releases the snapshot, unless Run has done so.
func (c *TableCopy) Close() { c.snapshot.Close() }
