package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func runPreflight(t *testing.T, dsn string) Report {
	t.Helper()
	report, err := Preflight(t.Context(), dsn)
	testsupport.RequireNoError(t, err)
	return report
}

// assertProblems checks that each expected text occurs in a problem with that severity.
func assertProblems(t *testing.T, report Report, severity Severity, expectedTexts ...string) {
	t.Helper()
	for _, text := range expectedTexts {
		if !slices.ContainsFunc(report.Problems, func(p Problem) bool {
			return p.Severity == severity && p.Fix != "" && strings.Contains(p.Message+"\n"+p.Fix, text)
		}) {
			t.Errorf("no %s mentions %q: %+v", severity, text, report.Problems)
		}
	}
}

func TestPreflightReportsSettings(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"synchronous_standby_names": "ANY 1 (standby, *)", "max_replication_slots": "1", "max_wal_senders": "1"})
	report := runPreflight(t, server.TCPDSN())
	assertProblems(t, report, SeverityError, "wal_level", "max_slot_wal_keep_size", "synchronous_standby_names", "max_replication_slots", "max_wal_senders")
	assertProblems(t, report, SeverityWarning, "fsync")
	if err := report.Err(); err == nil || !strings.Contains(err.Error(), "ALTER SYSTEM SET wal_level") || strings.Contains(err.Error(), "fsync") {
		t.Errorf("Err returned %v, expected the blocking problems with their fixes", err)
	}
}

func TestPreflightReportsCatalog(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"fsync": "on"})
	conn := server.Open(t)
	if report := runPreflight(t, server.TCPDSN()); len(report.Problems) > 0 || report.Database != pgtest.Database {
		t.Fatalf("a suitable primary has the report %+v", report)
	}
	pgtest.Exec(t, conn, "SELECT pg_create_physical_replication_slot('slipstream_00000000dead', true)")
	pgtest.Exec(t, conn, `
		CREATE TABLE keyless (id int); CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE); CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY);
		CREATE TABLE secured (id int PRIMARY KEY); ALTER TABLE secured ENABLE ROW LEVEL SECURITY;
		CREATE EXTENSION hstore; SELECT lo_create(0); CREATE PUBLICATION everything FOR ALL TABLES; CREATE ROLE ordinary LOGIN;
		CREATE ROLE app; ALTER TABLE keyless OWNER TO app;
		ALTER TABLE secured OWNER TO ordinary, FORCE ROW LEVEL SECURITY`)
	report := runPreflight(t, server.TCPDSN())
	testsupport.RequireNoError(t, report.Err())
	assertProblems(t, report, SeverityWarning, "ALTER TABLE public.keyless REPLICA IDENTITY FULL", "public.deferred",
		"ALTER TABLE public.scratch SET LOGGED", "hstore", "large objects", "FOR ALL TABLES", "slipstream_00000000dead")

	assertProblems(t, runPreflight(t, server.TCPDSN()+"&user=ordinary"), SeverityError,
		"SUPERUSER", "REPLICATION", "GRANT CREATE ON DATABASE", "GRANT app TO ordinary", "BYPASSRLS")
	assertProblems(t, runPreflight(t, server.TCPDSN()+"&user=ordinary"), SeverityWarning,
		"tables of the superuser postgres", "FORCE ROW LEVEL SECURITY", "pg_authid")

	pgtest.Exec(t, conn, "CREATE SCHEMA slipstream AUTHORIZATION ordinary; CREATE PUBLICATION slipstream")
	assertProblems(t, runPreflight(t, server.TCPDSN()), SeverityError, "belongs to role ordinary", "a publication named slipstream")
	if err := Setup(t.Context(), server.TCPDSN()); err == nil || !strings.Contains(err.Error(), "belongs to role ordinary") {
		t.Errorf("Setup returned %v, expected it to refuse another role's schema", err)
	}
	if report, err := Teardown(t.Context(), server.TCPDSN()); err != nil || report.DroppedSchema {
		t.Errorf("Teardown returned %+v, %v; expected it to keep another role's schema", report, err)
	}
}

const countObjectsSQL = `SELECT ARRAY[(SELECT count(*) FROM pg_class), (SELECT count(*) FROM pg_proc), (SELECT count(*) FROM pg_type),
	(SELECT count(*) FROM pg_namespace), (SELECT count(*) FROM pg_publication), (SELECT count(*) FROM pg_event_trigger),
	(SELECT count(*) FROM pg_replication_slots)]::text`

func TestSetupAndTeardown(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn, dsn := server.Open(t), server.TCPDSN()
	pgtest.Exec(t, conn, `CREATE TABLE items (id int PRIMARY KEY); CREATE ROLE ordinary;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC, ordinary; ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO ordinary`)
	objectCounts := pgtest.QueryValue[string](t, conn, countObjectsSQL)

	var group errgroup.Group
	for range 4 {
		group.Go(func() error { return Setup(t.Context(), dsn) })
	}
	testsupport.RequireNoError(t, group.Wait())
	pgtest.Exec(t, conn, SetupSQL())
	testsupport.RequireNoError(t, runPreflight(t, dsn).Err())
	if published := pgtest.QueryValue[string](t, conn, "SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_publication_tables"); published != "heartbeat items schema_change" {
		t.Errorf("published tables: %s", published)
	}
	if pgtest.QueryValue[bool](t, conn, `
		SELECT bool_or(has_table_privilege('ordinary', oid, 'INSERT, UPDATE, DELETE, TRUNCATE, TRIGGER') OR has_schema_privilege('ordinary', relnamespace, 'CREATE'))
		FROM pg_class WHERE relnamespace = 'slipstream'::regnamespace AND relkind = 'r'`) {
		t.Error("an ordinary role can write to the schema slipstream")
	}

	replication, err := ConnectReplication(t.Context(), dsn, false)
	testsupport.RequireNoError(t, err)
	defer Close(replication)
	_, err = pglogrepl.CreateReplicationSlot(t.Context(), replication, "slipstream_seed_1", "", pglogrepl.CreateReplicationSlotOptions{Temporary: true, Mode: pglogrepl.PhysicalReplication})
	testsupport.RequireNoError(t, err)
	pgtest.Exec(t, conn, "SELECT pg_create_logical_replication_slot('slipstream_00000000dead', 'pgoutput')")

	report, err := Teardown(t.Context(), dsn)
	testsupport.RequireNoError(t, err)
	if !report.DroppedSchema || !slices.Equal(report.DroppedSlots, []string{"slipstream_00000000dead", "slipstream_seed_1"}) || !slices.Equal(report.ActiveSlots, []string{"slipstream_seed_1"}) {
		t.Errorf("Teardown returned %+v", report)
	}
	if counts := pgtest.QueryValue[string](t, conn, countObjectsSQL); counts != objectCounts {
		t.Errorf("object counts %s after the teardown, expected %s", counts, objectCounts)
	}
	if report, err := Teardown(t.Context(), dsn); err != nil || report.DroppedSchema || len(report.DroppedSlots) > 0 {
		t.Errorf("the second Teardown returned %+v, %v", report, err)
	}
}

func TestTeardownKeepsTheSlotsOfOtherDatabases(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn, otherDSN := server.Open(t), server.TCPDSN()+"&dbname=other"
	pgtest.Exec(t, conn, "CREATE DATABASE other IS_TEMPLATE true")
	pgtest.Exec(t, conn, "UPDATE pg_database SET datconnlimit = -2, datistemplate = false WHERE datname = 'template1'")
	testsupport.RequireNoError(t, errors.Join(Setup(t.Context(), server.TCPDSN()), Setup(t.Context(), otherDSN)))
	other, err := Connect(t.Context(), otherDSN)
	testsupport.RequireNoError(t, err)
	defer Close(other)
	testsupport.RequireNoError(t, WriteHeartbeat(t.Context(), other, "00000000000a", change.Nonce{1}))
	pgtest.Exec(t, other, "SELECT pg_create_logical_replication_slot('slipstream_00000000000c', 'pgoutput')")
	pgtest.Exec(t, conn, "SELECT pg_create_physical_replication_slot(name) FROM unnest('{slipstream_00000000000a,slipstream_00000000000b,standby}'::name[]) name")

	report, err := Teardown(t.Context(), server.TCPDSN())
	if err != nil || !slices.Equal(report.DroppedSlots, []string{"slipstream_00000000000b"}) {
		t.Errorf("Teardown returned %+v, %v; expected only slipstream_00000000000b", report, err)
	}
}

func TestSetupTimesOutOnALockedTable(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE items (id int PRIMARY KEY)")
	pgtest.Exec(t, conn, "BEGIN; LOCK items")
	if err := Setup(t.Context(), server.TCPDSN()); !HasErrorCode(err, pgerrcode.LockNotAvailable) {
		t.Fatalf("Setup returned %v, expected a lock timeout", err)
	}
	// An open write transaction is no obstacle.
	pgtest.Exec(t, conn, "ROLLBACK; BEGIN; INSERT INTO items VALUES (1)")
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
}

func TestHeartbeatIsFlushedDespiteSessionDefaults(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"synchronous_commit": "off", "wal_writer_delay": "10s", "default_transaction_read_only": "on"})
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	conn, err := Connect(t.Context(), server.TCPDSN())
	testsupport.RequireNoError(t, err)
	defer Close(conn)
	for value := range byte(3) {
		before := pgtest.QueryValue[string](t, conn, "SELECT pg_current_wal_insert_lsn()::text")
		testsupport.RequireNoError(t, WriteHeartbeat(t.Context(), conn, "relay", change.Nonce{value}))
		if !pgtest.QueryValue[bool](t, conn, "SELECT pg_current_wal_flush_lsn() > $1::text::pg_lsn AND get_byte(uuid_send(nonce), 0) = $2 FROM slipstream.heartbeat", before, int(value)) {
			t.Errorf("heartbeat %d is not flushed", value)
		}
	}
}

func TestBothReplicationConnectionsReadTheSameHistory(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	expected := pgtest.QueryValue[string](t, server.Open(t),
		"SELECT format('{%s %s 1}', system_identifier, oid) FROM pg_control_system(), pg_database WHERE datname = current_database()")
	for _, logical := range []bool{true, false} {
		conn, err := ConnectReplication(t.Context(), server.TCPDSN(), logical)
		testsupport.RequireNoError(t, err)
		lineage, err := ReadHistory(t.Context(), conn)
		Close(conn)
		if err != nil || fmt.Sprint(lineage.History) != expected {
			t.Errorf("logical=%t: history %v, %v; expected %s", logical, lineage, err, expected)
		}
	}
}

func TestSessionReconnects(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	session := NewSession(server.TCPDSN())
	defer session.Close()
	for range 2 {
		var pid int
		testsupport.RequireNoError(t, session.Run(t.Context(), time.Minute, func(ctx context.Context, conn *pgx.Conn) error {
			return conn.QueryRow(ctx, "SELECT pg_backend_pid()").Scan(&pid)
		}))
		pgtest.Exec(t, server.Open(t), "SELECT pg_terminate_backend($1, 60000)", pid)
	}
}

func TestInvalidDSNDoesNotRevealThePassword(t *testing.T) {
	t.Parallel()
	for _, dsn := range []string{"postgres://user:se cret%@host:port/db", "password = secret port=x", "password='secret", "password=sec secret", "host=h password=secret sslmode=x"} {
		if _, err := parseDSN(dsn); err == nil || strings.Contains(err.Error(), "cret") {
			t.Errorf("parseDSN(%q) returned %v", dsn, err)
		}
	}
}

func TestSelectsRelay(t *testing.T) {
	t.Parallel()
	for names, expected := range map[string]bool{
		"": false, "a, b": false, `FIRST 1 ("a*", slipstream)`: false,
		"*": true, "ANY 2(a,*)": true, `"*"`: true, `a,"Slipstream_Replication"`: true,
	} {
		if selectsRelay(names) != expected {
			t.Errorf("selectsRelay(%q) = %t", names, !expected)
		}
	}
}

func FuzzParseTimelineHistory(f *testing.F) {
	f.Add("1\t0/3000158\tno recovery target specified\n\n# comment\n2\t1/A0\tbefore 2000-01-01\n")
	f.Fuzz(func(t *testing.T, content string) {
		forks, err := parseTimelineHistory(content)
		if err != nil {
			return
		}
		var formatted strings.Builder
		for _, fork := range forks {
			fmt.Fprintf(&formatted, "%d\t%s\treason\n", fork.Timeline, fork.Position)
		}
		if again, err := parseTimelineHistory(formatted.String()); err != nil || !slices.Equal(again, forks) {
			t.Errorf("forks %v became %v, %v", forks, again, err)
		}
	})
}
