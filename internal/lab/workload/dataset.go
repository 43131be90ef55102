// Package workload is the freight workload: its tables, its writers, its queries and its invariant.
//
// A booking is one small transaction that inserts a booking and a tracking event and updates a
// customer. A rebill is one large transaction that reprices shipments. All tables are in the schema freight.
package workload

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// ApplicationName identifies the lab's own connections in pg_stat_activity.
const ApplicationName = "slipstream-lab"

// RegionCount is the number of equal ranges of shipments. Each has one tariff, and a rebill updates one range per statement.
const RegionCount = 20

const (
	minimumCustomerCount = 1000
	connectTimeout       = 10 * time.Second
)

// Dataset is the size and shape of the tables.
type Dataset struct {
	ShipmentCount int64 `json:"shipments"`
	CustomerCount int   `json:"customers"`
	// UUIDKeys gives bookings, events and shipments random uuid primary keys, and a secondary index on their number.
	UUIDKeys bool `json:"uuid_keys"`
	// PartitionCount, if not zero, splits the bookings and the events into that many hash partitions each.
	PartitionCount int `json:"partitions"`
	// DocumentBytes, if not zero, is the size of an incompressible value in each booking, customer and shipment.
	DocumentBytes int `json:"document_bytes"`
	// ProductionSchema adds productionSchemaSQL, which needs PostGIS and pgvector.
	ProductionSchema bool `json:"production_schema,omitempty"`
	// Orders adds orderSchemaSQL, to which each booking then writes 15 wide rows.
	Orders bool `json:"orders,omitempty"`
}

// Validate returns an error that names the first invalid field.
func (d Dataset) Validate() error {
	switch {
	case d.ShipmentCount < RegionCount || d.ShipmentCount%RegionCount != 0:
		return fmt.Errorf("the shipment count is %d, but must be a positive multiple of %d", d.ShipmentCount, RegionCount)
	case d.CustomerCount < minimumCustomerCount:
		return fmt.Errorf("the customer count is %d, but must be at least %d", d.CustomerCount, minimumCustomerCount)
	case d.PartitionCount < 0 || d.DocumentBytes < 0:
		return fmt.Errorf("the partition count (%d) and the document size (%d) must not be negative", d.PartitionCount, d.DocumentBytes)
	}
	return nil
}

// getRegionRange returns the first shipment number of a region and the first of the next.
func (d Dataset) getRegionRange(region int) (first, end int64) {
	size := d.ShipmentCount / RegionCount
	return int64(region) * size, int64(region+1) * size
}

// Connect opens a connection that carries ApplicationName.
func Connect(ctx context.Context, dsn string) (*pgx.Conn, error) {
	return ConnectFrom(ctx, dsn, netip.Addr{})
}

// ConnectFrom is Connect from the local address source, unless that is zero.
func ConnectFrom(ctx context.Context, dsn string, source netip.Addr) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	if config.ConnectTimeout = connectTimeout; source.IsValid() {
		config.DialFunc = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}}).DialContext
	}
	config.RuntimeParams["application_name"] = ApplicationName
	return pgx.ConnectConfig(ctx, config)
}

// Exec runs SQL on a new connection. It may hold several statements if it has no arguments.
func Exec(ctx context.Context, dsn, sql string, arguments ...any) error {
	conn, err := Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, sql, arguments...)
	return err
}

// QueryValue returns the single value of a query that runs on a new connection.
func QueryValue[T any](ctx context.Context, dsn, sql string, arguments ...any) (value T, err error) {
	conn, err := Connect(ctx, dsn)
	if err != nil {
		return value, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, sql, arguments...).Scan(&value)
	return value, err
}

func (d Dataset) getKeyColumn() string {
	if d.UUIDKeys {
		return "id"
	}
	return "number"
}

// productionSchemaSQL gives each booking a geography under GiST and a vector,
// and adds two tables without a key: an append-only log and a join table.
const productionSchemaSQL = `
	CREATE EXTENSION IF NOT EXISTS postgis; CREATE EXTENSION IF NOT EXISTS vector;
	ALTER TABLE freight.booking ADD pickup geography(Point) DEFAULT ST_MakePoint(360 * random() - 180, 140 * random() - 70),
		ADD embedding vector(8) DEFAULT ARRAY[random(), random(), random(), random(), random(), random(), random(), random()];
	CREATE INDEX ON freight.booking USING gist (pickup);
	CREATE TABLE freight.event_log (logged_at timestamptz NOT NULL, booking_number bigint NOT NULL, message text NOT NULL);
	CREATE TABLE freight.booking_tag (booking_number bigint NOT NULL, tag integer NOT NULL);
	CREATE INDEX ON freight.booking_tag (booking_number);`

// getTableSQL creates every table, and every index but those of the shipments.
//
// The customers' fillfactor keeps the row versions that pile up during a rebill on few pages. Without it the primary needs twice the CPU time.
func (d Dataset) getTableSQL() string {
	identity, partitioning := "number bigint NOT NULL", ""
	if d.UUIDKeys {
		identity = "id uuid NOT NULL DEFAULT gen_random_uuid(), " + identity
	}
	if d.PartitionCount > 0 {
		partitioning = "PARTITION BY HASH (" + d.getKeyColumn() + ")"
	}
	var sql strings.Builder
	fmt.Fprintf(&sql, `
		CREATE SCHEMA freight;
		CREATE TABLE freight.dataset (description text PRIMARY KEY);
		CREATE TABLE freight.lag_marker (number bigint PRIMARY KEY);
		CREATE TABLE freight.tariff (region integer PRIMARY KEY, version integer NOT NULL);
		CREATE TABLE freight.customer (id integer PRIMARY KEY, name text NOT NULL, booking_count bigint NOT NULL DEFAULT 0,
			balance_cents bigint NOT NULL DEFAULT 0, last_booking_number bigint, document bytea) WITH (fillfactor = 20);
		CREATE TABLE freight.shipment (%[1]s, customer_id integer NOT NULL, region integer NOT NULL, weight_kg integer NOT NULL,
			tariff_version integer NOT NULL, amount_cents bigint NOT NULL, shipped_at timestamptz NOT NULL, reference text NOT NULL, document bytea);
		CREATE TABLE freight.booking (%[1]s, customer_id integer NOT NULL, price_cents integer NOT NULL, booked_at timestamptz NOT NULL,
			route text NOT NULL, document bytea, PRIMARY KEY (%[2]s)) %[3]s;
		CREATE TABLE freight.tracking_event (%[1]s, occurred_at timestamptz NOT NULL, status text NOT NULL, PRIMARY KEY (%[2]s)) %[3]s;`,
		identity, d.getKeyColumn(), partitioning)
	for _, table := range []string{"booking", "tracking_event"} {
		for index := range d.PartitionCount {
			fmt.Fprintf(&sql, "CREATE TABLE freight.%[1]s_%[2]d PARTITION OF freight.%[1]s FOR VALUES WITH (MODULUS %[3]d, REMAINDER %[2]d);", table, index, d.PartitionCount)
		}
		if d.UUIDKeys {
			fmt.Fprintf(&sql, "CREATE INDEX ON freight.%s (number);", table)
		}
	}
	if d.ProductionSchema {
		sql.WriteString(productionSchemaSQL)
	}
	if d.Orders {
		sql.WriteString(orderSchemaSQL)
	}
	return sql.String()
}

func (d Dataset) getShipmentIndexSQL() string {
	sql := "ALTER TABLE freight.shipment ADD PRIMARY KEY (" + d.getKeyColumn() + "); CREATE INDEX ON freight.shipment (customer_id);"
	if d.UUIDKeys {
		sql += "CREATE INDEX ON freight.shipment (number);"
	}
	return sql
}

// GetSchemaSQL returns the statements that create the empty tables with all their indexes.
func (d Dataset) GetSchemaSQL() string { return d.getTableSQL() + d.getShipmentIndexSQL() }

// getDocumentSQL returns an expression for the document of the row that is numbered n.
func (d Dataset) getDocumentSQL() string {
	if d.DocumentBytes == 0 {
		return "NULL"
	}
	return fmt.Sprintf("(SELECT substr(string_agg(sha512(int8send(n) || int4send(block)), ''), 1, %d) FROM generate_series(0, %d) block)",
		d.DocumentBytes, d.DocumentBytes/64)
}

// Create creates and fills the tables. With isReplicated the shipments have their indexes from
// the start, so that running replicas receive the rows as ordinary changes.
func (d Dataset) Create(ctx context.Context, dsn string, seed uint64, isReplicated bool) error {
	if err := d.Validate(); err != nil {
		return err
	}
	beforeRows, afterRows := d.getTableSQL(), d.getShipmentIndexSQL()
	if isReplicated {
		beforeRows, afterRows = d.GetSchemaSQL(), ""
	}
	if err := Exec(ctx, dsn, beforeRows); err != nil {
		return fmt.Errorf("create the freight tables: %w", err)
	}

	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.NumCPU(), 8))
	group.Go(func() error {
		return Exec(groupCtx, dsn, fmt.Sprintf(`
			INSERT INTO freight.tariff SELECT region, 0 FROM generate_series(0, %d) region;
			INSERT INTO freight.customer (id, name, document) SELECT n, 'Customer ' || n, %s FROM generate_series(0, %d) n`,
			RegionCount-1, d.getDocumentSQL(), d.CustomerCount-1))
	})
	if d.Orders {
		group.Go(func() error {
			return errors.Join(Exec(groupCtx, dsn, fillProductsSQL, d.CustomerCount), Exec(groupCtx, dsn, "VACUUM (FREEZE, ANALYZE) freight.product"))
		})
	}
	for region := range RegionCount {
		first, end := d.getRegionRange(region)
		group.Go(func() error {
			return Exec(groupCtx, dsn, fmt.Sprintf(`
				INSERT INTO freight.shipment (number, customer_id, region, weight_kg, tariff_version, amount_cents, shipped_at, reference, document)
				SELECT n, hash %% %d, %d, 1 + hash / 1000000 %% 20000, 0, (1 + hash / 1000000 %% 20000) * %d,
					timestamptz '2025-01-01 UTC' + n * interval '1 second', to_hex(hash), %s
				FROM (SELECT n, hashint8extended(n, $1) & 9223372036854775807 AS hash FROM (SELECT generate_series($2::bigint, $3) AS n) numbers OFFSET 0) hashed`,
				d.CustomerCount, region, baseCentsPerKilogram, d.getDocumentSQL()), int64(seed), first, end-1)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("fill the freight tables: %w", err)
	}

	// The description is written last: it marks the dataset as complete.
	for _, sql := range []string{afterRows, "VACUUM (FREEZE, ANALYZE) freight.shipment, freight.customer, freight.tariff"} {
		if err := Exec(ctx, dsn, sql); err != nil {
			return fmt.Errorf("index and analyze the freight tables: %w", err)
		}
	}
	return Exec(ctx, dsn, "INSERT INTO freight.dataset VALUES ($1::json::text)", d)
}

// ReadDataset returns the dataset that Create made in a database, if there is one.
func ReadDataset(ctx context.Context, dsn string) (dataset Dataset, exists bool, err error) {
	if exists, err = QueryValue[bool](ctx, dsn, "SELECT to_regclass('freight.dataset') IS NOT NULL"); err != nil || !exists {
		return Dataset{}, false, err
	}
	dataset, err = QueryValue[Dataset](ctx, dsn, "SELECT description::json FROM freight.dataset")
	if errors.Is(err, pgx.ErrNoRows) {
		err = errors.New("the freight tables are incomplete: drop the schema freight")
	}
	return dataset, true, err
}
