package setup

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

func TestPreflightNeedsNoTableLock(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE item (id int PRIMARY KEY)")
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	pgtest.Exec(t, conn, "BEGIN; LOCK item")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := Preflight(ctx, server.TCPDSN(), capture.KeylessReplicate, true)
	testsupport.RequireNoError(t, err)
}

func TestPreflightCountsTheSlotsOfRunningRelays(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"max_replication_slots": "2"})
	conn := server.Open(t)
	for _, slot := range []string{"slipstream_a", "slipstream_b"} {
		position := pgtest.QueryValue[string](t, conn, "SELECT lsn::text FROM pg_create_physical_replication_slot($1, true)", slot)
		sender, err := primary.ConnectReplication(t.Context(), server.TCPDSN(), false)
		testsupport.RequireNoError(t, err)
		t.Cleanup(func() { _ = sender.Conn().Close() })
		sender.Exec(context.Background(), "START_REPLICATION SLOT "+slot+" "+position)
	}
	pgtest.WaitUntil(t, "both slots are active", func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT bool_and(active) FROM pg_replication_slots")
	})
	report, err := Preflight(t.Context(), server.TCPDSN(), capture.KeylessReplicate, true)
	if err != nil || report.Err() == nil || !strings.Contains(report.Err().Error(), "all are in use") {
		t.Errorf("Preflight returned %+v, %v; expected a lack of slots", report, err)
	}
}

func runPreflight(t *testing.T, dsn string) Report {
	t.Helper()
	report, err := Preflight(t.Context(), dsn, capture.KeylessReplicate, true)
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
	assertProblems(t, report, SeverityWarning, "ALTER TABLE public.scratch SET LOGGED", "hstore", "large objects", "FOR ALL TABLES",
		"slipstream_00000000dead")
	report, err := Preflight(t.Context(), server.TCPDSN(), capture.KeylessRefuse, true)
	testsupport.RequireNoError(t, err)
	assertProblems(t, report, SeverityWarning, "ALTER TABLE public.keyless REPLICA IDENTITY FULL", "public.deferred")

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

func TestPreflightListsTablesThatAreBeingDropped(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn, inspector := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE keyless (id int)")
	pgtest.Exec(t, inspector, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1") // It stands for the snapshot of one long query.
	pgtest.Exec(t, conn, "DROP TABLE keyless")
	var report Report
	if err := checkTables(t.Context(), inspector, &report, capture.KeylessReplicate, true); err != nil || len(report.AlteredTables) != 1 {
		t.Errorf("checkTables returned %v and %+v, expected one altered table", err, report)
	}
}

func TestPreflightNamesTheStatementsThatCanFail(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"fsync": "on", "autovacuum": "off", "max_connections": "20", "max_locks_per_transaction": "30"})
	conn := server.Open(t)
	pgtest.Exec(t, conn, `CREATE TABLE document (head text, body text); CREATE TABLE single (id int, body text);
		CREATE TABLE keyed (id int PRIMARY KEY, head text, body text); CREATE TABLE small (head text, body text);
		UPDATE pg_class SET relpages = 1 << 17 WHERE oid IN (SELECT reltoastrelid FROM pg_class WHERE relname IN ('document', 'single', 'keyed'))`)
	report := runPreflight(t, server.TCPDSN())
	if assertProblems(t, report, SeverityWarning, "public.document has over 1 GB"); len(report.Problems) != 1 {
		t.Errorf("the problems are %+v, expected one", report.Problems)
	}
	pgtest.Exec(t, conn, `DO $$ BEGIN FOR n IN 1..60 LOOP EXECUTE format('CREATE TABLE item_%s ()', n); END LOOP; END $$`)
	assertProblems(t, runPreflight(t, server.TCPDSN()), SeverityWarning, "most of the 64 tables", "max_locks_per_transaction = 40")
	pgtest.Exec(t, conn, "UPDATE pg_extension SET extname = 'timescaledb'")
	assertProblems(t, runPreflight(t, server.TCPDSN()), SeverityWarning, "create_hypertable fails")
}
