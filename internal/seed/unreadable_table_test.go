package seed

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
)

// runSeedWithUnreadableTables requires a seed that logs the reason for each of those tables, and leaves it empty and unreadable.
func (f *fixture) runSeedWithUnreadableTables(t *testing.T, reasonsByTable map[string]string) *pgx.Conn {
	t.Helper()
	var logOutput strings.Builder
	f.config.Logger = slog.New(slog.NewTextHandler(&logOutput, nil))
	_, storeConn := f.runSeed(t)
	for table, reason := range reasonsByTable {
		if !regexp.MustCompile("table=public." + table + " .*" + reason).MatchString(logOutput.String()) {
			t.Errorf("the log lacks the reason %q for table %s: %s", reason, table, logOutput.String())
		}
		if pgtest.QueryValue[bool](t, storeConn,
			"SELECT state = 'ready' OR EXISTS (TABLE public."+table+") FROM slipstream.table_state WHERE store_oid = 'public."+table+"'::regclass") {
			t.Errorf("table %s is ready or has rows", table)
		}
	}
	return storeConn
}

func TestUnreadableTableDoesNotFailSeed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE ROLE tenant; CREATE SCHEMA hidden;
		CREATE FUNCTION hidden.negate(int) RETURNS int IMMUTABLE RETURN -$1;
		CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT hidden.negate($1)';
		CREATE FUNCTION get_offset() RETURNS int IMMUTABLE RETURN 1; REVOKE ALL ON FUNCTION get_offset FROM PUBLIC;
		CREATE FUNCTION raise_in_scan() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
			BEGIN IF current_user = 'tenant' THEN RAISE disk_full; END IF; RETURN 1; END $$;
		CREATE TABLE computed (id int PRIMARY KEY, doubled int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO computed VALUES (1);
		CREATE INDEX ON computed (get_key(id)); ALTER TABLE computed OWNER TO tenant;
		CREATE TABLE document (id int PRIMARY KEY, body xml); INSERT INTO document VALUES (1);
		CREATE INDEX ON document ((id + raise_in_scan())); ALTER TABLE document OWNER TO tenant;
		CREATE MATERIALIZED VIEW summary AS SELECT 1 AS id; CREATE INDEX ON summary ((id + get_offset())); ALTER TABLE summary OWNER TO tenant;
		CREATE TABLE compressed (id int PRIMARY KEY, bodies xml[]); ALTER TABLE compressed OWNER TO tenant;
		INSERT INTO compressed SELECT i, ARRAY[repeat('x', 1000000)::xml] FROM generate_series(1, 80) i`, map[string]string{"temp_file_limit": "1MB"})
	storeConn := f.runSeedWithUnreadableTables(t, map[string]string{
		"computed": "permission denied for schema hidden", "document": "disk_full", "summary": "permission denied for function get_offset",
	})
	if rowCount := pgtest.QueryValue[int](t, storeConn, "SELECT count(*) FROM public.compressed"); rowCount != 80 {
		t.Errorf("table compressed has %d rows, expected 80", rowCount)
	}
}
