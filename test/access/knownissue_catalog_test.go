package access

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestKnownDifferencesInCatalogsAndGenericPlans(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `CREATE ROLE app CREATEDB; GRANT app TO pg_read_all_data; CREATE TABLE item (id serial PRIMARY KEY);
		CREATE TABLE event (tenant int, id int) PARTITION BY LIST (tenant);
		CREATE TABLE event_1 PARTITION OF event (PRIMARY KEY (id)) FOR VALUES IN (1); CREATE UNLOGGED TABLE event_2 PARTITION OF event FOR VALUES IN (2)`})
	reader := clustertest.Connect(t, c.Replicas[0].DSN())
	pgtest.Exec(t, reader, "SET slipstream.max_staleness = off; SET slipstream.wait_timeout = '5min'")
	for _, condition := range []string{
		"pg_get_serial_sequence('item', 'id') IS NOT NULL", "rolcreatedb FROM pg_roles WHERE rolname = 'app'", "pg_has_role('pg_read_all_data', 'app', 'MEMBER')",
	} {
		var checkErr error
		if !pgtest.QueryValue[bool](t, reader, "SELECT "+condition) {
			checkErr = fmt.Errorf("%s is false", condition)
		}
		testsupport.ExpectKnownIssue(t, "Three catalog facts differ from the primary's", "is false", checkErr)
	}
}
