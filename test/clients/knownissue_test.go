package clients

import (
	"fmt"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestKnownIssuesOfHandlersAndPreparedWrites(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: `
		CREATE TABLE item (id int PRIMARY KEY); CREATE UNLOGGED TABLE city AS SELECT text 'Łódź' AS name;
		CREATE FUNCTION count_cities() RETURNS bigint LANGUAGE plpgsql AS $$
			BEGIN PERFORM FROM city WHERE name = 'Łódź'; RETURN found::int; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
		CREATE FUNCTION count_files() RETURNS bigint LANGUAGE plpgsql AS $$
			BEGIN PERFORM pg_read_file('PG_VERSION'); RETURN 1; EXCEPTION WHEN OTHERS THEN RETURN 0; END $$`})
	conn := c.ConnectReplica(t, 0)
	pgtest.Exec(t, conn, "SET slipstream.max_staleness = off; SET client_encoding = WIN1252")
	for _, query := range []string{"SELECT count_cities()", "SELECT count_files()"} {
		var count int
		var checkErr error
		if conn.QueryRow(t.Context(), query).Scan(&count) == nil && count != 1 {
			checkErr = fmt.Errorf("%s returned %d, expected 1 or an error", query, count)
		}
		testsupport.ExpectKnownIssue(t, "An exception handler hides some refusals", "returned 0", checkErr)
	}

	const issue = "Prepared writes differ from a standby's"
	_, err := conn.Prepare(t.Context(), "truncation", "TRUNCATE item")
	testsupport.RequireNoError(t, err)
	var checkErr error
	if _, err = conn.Exec(t.Context(), "DO $$ BEGIN EXECUTE 'EXECUTE truncation'; END $$"); pgtest.GetSQLState(err) != "25006" {
		checkErr = fmt.Errorf("the nested EXECUTE gave SQLSTATE %q, expected 25006", pgtest.GetSQLState(err))
	}
	testsupport.ExpectKnownIssue(t, issue, `SQLSTATE ""`, checkErr)
}
