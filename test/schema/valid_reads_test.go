package schema

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestValidReadsAreNotRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE TYPE state AS ENUM ('open'); CREATE TABLE price (id int PRIMARY KEY, amount int);
		CREATE FUNCTION list_prices() RETURNS SETOF price LANGUAGE sql STABLE AS 'SELECT * FROM public.price';
		CREATE VIEW listed AS SELECT id, amount FROM list_prices(); ALTER TABLE price RENAME amount TO net; ALTER TABLE price ADD amount int`})
	reader := clustertest.Connect(t, c.Replicas[0].DSN())
	pgtest.Exec(t, reader, "SET slipstream.max_staleness = off; SET slipstream.wait_timeout = '5min'")
	pgtest.Exec(t, reader, "TABLE listed")

	pgtest.Exec(t, reader, "BEGIN; TABLE price")
	pgtest.Exec(t, c.ConnectPrimary(t), "ALTER TYPE state RENAME VALUE 'open' TO 'new'")
	c.WaitUntilCaughtUp(t)
	pgtest.Exec(t, reader, "TABLE price")
}
