package seed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/schema"
	"slipstream/internal/seed/scan"
)

// TableCopy is a snapshot from which single tables are copied into a running store.
type TableCopy struct {
	History  change.History
	Position change.Position
	// Source names the primary or the peer.
	Source string
	// Tables are those of the requested tables that the snapshot can supply.
	Tables []schema.Table

	config   Config
	snapshot *scan.Snapshot
	// sourceOIDs has each table's OID on the source.
	sourceOIDs map[change.TableID]uint32
}

// BeginTableCopy takes the snapshot: that of one of config.Peers if it has any of the tables, and otherwise
// one of the primary, which has to wait for the writers of the tables.
func BeginTableCopy(ctx context.Context, config Config, tables []schema.Table) (*TableCopy, error) {
	config.setDefaults()
	c := &TableCopy{config: config, sourceOIDs: map[change.TableID]uint32{}}
	if len(config.Peers) > 0 {
		if err := c.openPeer(ctx, config.Peers[rand.IntN(len(config.Peers))], tables); err != nil {
			config.Logger.Info("a peer cannot supply the tables; using the primary", "source", c.Source, "reason", err)
			c.snapshot = nil
		}
	}
	if c.snapshot == nil {
		if err := c.openPrimary(ctx, tables); err != nil {
			return nil, fmt.Errorf("take a snapshot of the primary: %w", err)
		}
	}
	c.History, c.Position = c.snapshot.History, c.snapshot.Position
	return c, nil
}

func (c *TableCopy) openPrimary(ctx context.Context, tables []schema.Table) (err error) {
	c.Source = primarySourceName
	c.config.Progress.start(c.Source)
	defer logLongWait(c.config).Stop()
	var ids []change.TableID
	for _, table := range tables {
		c.sourceOIDs[table.ID], ids = uint32(table.ID), append(ids, table.ID)
	}
	c.snapshot, ids, err = scan.OpenPrimaryTables(ctx, c.config.PrimaryDSN, ids, c.config.FilterByLog, c.config.Progress.setPhase)
	c.Tables = slices.DeleteFunc(slices.Clone(tables), func(table schema.Table) bool { return !slices.Contains(ids, table.ID) })
	return err
}

func (c *TableCopy) openPeer(ctx context.Context, address string, tables []schema.Table) (err error) {
	c.Source = "peer " + address
	c.config.Progress.start(c.Source)
	if c.snapshot, err = scan.OpenPeer(ctx, c.config.PrimaryDSN, address, c.config.MinimumPosition); err != nil {
		return err
	}
	err = c.snapshot.RunMonitored(ctx, func(ctx context.Context) error {
		return c.snapshot.QueryCatalog(ctx, func(peer *pgx.Conn) error {
			peerTables, err := schema.LoadTables(ctx, peer)
			for _, table := range peerTables {
				if table.State == schema.TableReady {
					c.sourceOIDs[table.ID] = table.StoreOID
				}
			}
			return err
		})
	})
	c.Tables = slices.DeleteFunc(slices.Clone(tables), func(table schema.Table) bool { return c.sourceOIDs[table.ID] == 0 })
	if err == nil && len(c.Tables) == 0 {
		err = errors.New("the peer has none of the tables")
	}
	if err != nil {
		c.snapshot.Close()
	}
	return err
}

// Run replaces the rows of tables, which apply and readers must be ignoring, with those at
// c.Position. It returns the tables that it has copied: not those that the source has changed since.
func (c *TableCopy) Run(ctx context.Context, database string, tables []schema.Table) ([]schema.Table, error) {
	changed, err := (&loader{config: c.config, database: database, snapshot: c.snapshot, isLive: true, sourceOIDs: c.sourceOIDs}).load(ctx, tables)
	if err != nil {
		return nil, err
	}
	c.config.Progress.setPhase(phaseCatchingUp)
	return slices.DeleteFunc(slices.Clone(tables), func(table schema.Table) bool {
		return slices.ContainsFunc(changed, func(other schema.Table) bool { return other.ID == table.ID })
	}), nil
}

// IsFromPrimary reports whether the snapshot is held on the primary.
func (c *TableCopy) IsFromPrimary() bool { return c.Source == primarySourceName }

// Close releases the snapshot, unless Run has done so.
func (c *TableCopy) Close() { c.snapshot.Close() }
