package setup

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/capture"
	"slipstream/internal/testsupport"
)

// The states of a table in these tests: its relreplident, whether it has the marker, and whether it is published.
const (
	automaticFull = "f marked published"
	ownFull       = "f published"
	keyed         = "d published"
	refused       = "d"
)

type identityFixture struct {
	*testing.T
	server  *pgtest.Server
	conn    *pgx.Conn
	version int
}

func newIdentityFixture(t *testing.T, fixture string) identityFixture {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"autovacuum": "off", "max_prepared_transactions": "2"})
	f := identityFixture{T: t, server: server, conn: server.Open(t)}
	f.version = pgtest.QueryValue[int](t, f.conn, "SELECT current_setting('server_version_num')::int / 10000")
	pgtest.Exec(t, f.conn, fixture)
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	f.runRelayPoll()
	return f
}

func (f identityFixture) runRelayPoll() {
	f.Helper()
	testsupport.RequireNoError(f, (&IdentityUpdater{Policy: capture.KeylessReplicate}).UpdateAll(f.Context(), f.server.TCPDSN()))
}

func (f identityFixture) checkState(table, expected, description string) {
	f.Helper()
	actual := pgtest.QueryValue[string](f, f.conn, `SELECT concat_ws(' ', relreplident,
		CASE WHEN col_description(oid, -1) <> '' THEN 'marked' END,
		(SELECT 'published' FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE prrelid = c.oid AND pubname ~ '^slipstream'))
		FROM pg_class c WHERE oid = $1::text::regclass`, table)
	if actual != expected {
		f.Errorf("%s: table %s is %q, expected %q", description, table, actual, expected)
	}
}

func TestCommandsKeepTheReplicaIdentityUsable(t *testing.T) {
	f := newIdentityFixture(t, "CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app")
	const keyless, withKey = "CREATE TABLE t (id int NOT NULL, a int); COMMIT; ", "CREATE TABLE t (id int PRIMARY KEY, a int); COMMIT; "
	for _, testCase := range []struct {
		script, expected string
		minVersion       int
	}{
		{script: keyless, expected: automaticFull},
		{script: "CREATE TABLE t AS SELECT 1 AS id, 1 AS a", expected: automaticFull},
		{script: "CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, a int)", expected: automaticFull},
		{script: "CREATE TABLE t (id int4range, r int4range, a int, PRIMARY KEY (id, r WITHOUT OVERLAPS))",
			expected: automaticFull, minVersion: 18},
		{script: "CREATE TABLE p (a int) PARTITION BY LIST (a); CREATE TABLE t PARTITION OF p DEFAULT; UPDATE p SET a = 1",
			expected: automaticFull},
		{script: "CREATE TABLE t (a int); SET CONSTRAINTS ALL IMMEDIATE; UPDATE t SET a = 1", expected: automaticFull},
		{script: "CREATE TABLE t (a int); PREPARE TRANSACTION 'p'; COMMIT; COMMIT PREPARED 'p'", expected: automaticFull},
		{script: "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (a int REFERENCES p INITIALLY DEFERRED); INSERT INTO t VALUES (1); " +
			"INSERT INTO p VALUES (1)", expected: automaticFull},
		{script: "CREATE TABLE t (id int, a int); ALTER TABLE t ADD PRIMARY KEY (id)", expected: keyed},
		{script: keyless + "ALTER TABLE t ADD PRIMARY KEY (id)", expected: keyed},
		{script: withKey + "ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET a = 1", expected: automaticFull},
		{script: withKey + "ALTER TABLE t DROP id; UPDATE t SET a = 1", expected: automaticFull},
		{script: "CREATE DOMAIN d AS int; CREATE TABLE t (id d PRIMARY KEY, a int); COMMIT; DROP DOMAIN d CASCADE", expected: automaticFull},
		{script: keyless + "ALTER TABLE t REPLICA IDENTITY DEFAULT; UPDATE t SET a = 1", expected: automaticFull},
		{script: keyless + "ALTER TABLE t ALTER id DROP NOT NULL", expected: automaticFull},
		{script: keyless + "ALTER TABLE t SET UNLOGGED", expected: refused},
		{script: keyless + "ALTER TABLE t SET UNLOGGED; COMMIT; ALTER TABLE t SET LOGGED", expected: automaticFull},
		{script: keyless + "ALTER TABLE t ADD r regclass; UPDATE t SET a = 1", expected: refused},
		{script: keyless + "ALTER TABLE t ADD g int GENERATED ALWAYS AS (a) VIRTUAL; UPDATE t SET a = 1", expected: automaticFull, minVersion: 18},
		{script: keyless + "ALTER TABLE t ADD g int GENERATED ALWAYS AS (a) STORED; UPDATE t SET a = 1", expected: automaticFull},
		{script: "CREATE TABLE t (a int, g int GENERATED ALWAYS AS (a) STORED PRIMARY KEY)", expected: automaticFull},
		{script: withKey + "ALTER TABLE t ADD g int GENERATED ALWAYS AS (a) STORED; ALTER TABLE t DROP id; UPDATE t SET a = 1",
			expected: automaticFull},
		{script: withKey + "ALTER TABLE t ADD g int GENERATED ALWAYS AS (a) STORED, REPLICA IDENTITY FULL; UPDATE t SET a = 1",
			expected: ownFull},
		{script: "CREATE TEMPORARY TABLE t (a int)", expected: refused},

		{script: "CREATE TABLE t (a int); ALTER TABLE t REPLICA IDENTITY FULL", expected: ownFull},
		{script: keyless + `alter table only app."t" replica identity full; COMMIT; ALTER TABLE t ADD PRIMARY KEY (id)`, expected: ownFull},
		{script: keyless + "DO $$ BEGIN EXECUTE 'ALTER TABLE t REPLICA IDENT' || 'ITY FULL'; END $$", expected: ownFull},
		{script: keyless + "CREATE TABLE p (t int); ALTER TABLE t ADD b int; ALTER TABLE p REPLICA IDENTITY FULL", expected: automaticFull},
		{script: keyless + "ALTER TABLE t REPLICA IDENTITY NOTHING; UPDATE t SET a = 1", expected: "n"},
		{script: keyless + "CREATE UNIQUE INDEX i ON t (id); ALTER TABLE t REPLICA IDENTITY USING INDEX i", expected: "i published"},
		{script: "SET LOCAL slipstream.identity_command = '(0,1)'; CREATE TABLE t (id int PRIMARY KEY, a int)", expected: keyed},
	} {
		for _, isolation := range []string{"read committed", "serializable"} {
			if f.version < testCase.minVersion {
				continue
			}
			pgtest.Exec(t, f.conn, "SET ROLE app; SET default_transaction_isolation = '"+isolation+"'")
			for transaction := range strings.SplitSeq(testCase.script, "COMMIT; ") {
				if _, err := f.conn.Exec(t.Context(), transaction); err != nil {
					t.Fatalf("%s, %s: %v", testCase.script, isolation, err)
				}
			}
			f.checkState("t", testCase.expected, testCase.script+", "+isolation)
			pgtest.Exec(t, f.conn, "UPDATE t SET a = 2; DELETE FROM t; COMMIT; DROP TABLE IF EXISTS t, p")
		}
	}
}

func TestRelaySetsTheIdentitiesThatCommandsCannot(t *testing.T) {
	f := newIdentityFixture(t, `CREATE TABLE earlier (a int);
		CREATE TABLE computed (a int, g int GENERATED ALWAYS AS (a) STORED); ALTER TABLE computed REPLICA IDENTITY FULL`)
	f.checkState("computed", ownFull, "after set-up")
	pgtest.Exec(t, f.conn, "UPDATE computed SET a = 1")
	f.checkState("earlier", automaticFull, "after set-up")
	pgtest.Exec(t, f.conn, "CREATE TABLE scanned AS SELECT 1 AS a; DECLARE open CURSOR FOR TABLE scanned")
	pgtest.Exec(t, f.conn, "CREATE TABLE frozen (a int); SET TRANSACTION READ ONLY")
	for _, table := range []string{"scanned", "frozen"} {
		f.checkState(table, refused, "after its commit")
	}

	// A request for the lock would wait behind this reader, and writers behind the request.
	reader := f.server.Open(t)
	pgtest.Exec(t, reader, "BEGIN; TABLE scanned")
	pgtest.Exec(t, f.conn, `CREATE SEQUENCE attempt_count;
		CREATE FUNCTION count_attempt() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('public.attempt_count'); END $$;
		CREATE EVENT TRIGGER count_attempt ON ddl_command_start WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION count_attempt();
		ALTER EVENT TRIGGER count_attempt ENABLE ALWAYS`)
	scannedOID := pgtest.QueryValue[uint32](t, f.conn, "SELECT 'scanned'::regclass::oid")
	if err := capture.UpdateReplicaIdentity(t.Context(), f.conn, scannedOID); !errors.Is(err, capture.ErrTableBusy) {
		t.Errorf("UpdateReplicaIdentity returned %v beside a reader, expected ErrTableBusy", err)
	}
	if pgtest.QueryValue[bool](t, f.conn, "SELECT is_called FROM attempt_count") {
		t.Error("the lock was requested beside a long transaction")
	}
	f.runRelayPoll()
	f.checkState("frozen", automaticFull, "beside a busy table")
	pgtest.Exec(t, reader, "COMMIT")
	f.runRelayPoll()
	f.checkState("scanned", automaticFull, "after the reader's end")
}

func TestReplicaIdentityBreaksNoPublicationOfTheUser(t *testing.T) {
	// Replicas cannot use these keys, but PostgreSQL can.
	f := newIdentityFixture(t, `CREATE TYPE mood AS ENUM ('sad'); CREATE CAST (mood AS text) WITH INOUT AS IMPLICIT;
		CREATE TABLE earlier (id mood PRIMARY KEY, a int, b int); CREATE TABLE later (LIKE earlier INCLUDING ALL);
		CREATE TABLE relied_on (a int); CREATE PUBLICATION mine FOR TABLE relied_on`)
	pgtest.Exec(t, f.conn, "UPDATE relied_on SET a = 1; ALTER TABLE relied_on ADD r regclass; UPDATE relied_on SET a = 1")
	f.checkState("relied_on", "f marked", "after it became ineligible")
	if f.version < 15 { // It has no column lists.
		return
	}
	f.checkState("later", automaticFull, "before the column list")
	pgtest.Exec(t, f.conn, "ALTER PUBLICATION mine ADD TABLE later (id, a); UPDATE later SET a = 1")
	f.runRelayPoll()
	f.checkState("later", refused, "with a column list")
	pgtest.Exec(t, f.conn, "CREATE SCHEMA listed CREATE TABLE t (a int); ALTER PUBLICATION mine SET TABLES IN SCHEMA listed")
	f.runRelayPoll()
	f.checkState("later", automaticFull, "without the column list")
	pgtest.Exec(t, f.conn, "ALTER TABLE listed.t ADD r regclass; UPDATE listed.t SET a = 1")
}

func TestPublicationOfABusyTableFailsNoUpdate(t *testing.T) {
	f := newIdentityFixture(t, `CREATE TYPE mood AS ENUM ('sad'); CREATE CAST (mood AS text) WITH INOUT AS IMPLICIT;
		CREATE TABLE busy (id mood PRIMARY KEY, a int, b int)`)
	if f.version < 15 {
		t.Skip("PostgreSQL 14 has no column lists")
	}
	const createSQL = "CREATE PUBLICATION mine FOR TABLE busy (id, a)"
	reader := f.server.Open(t)
	pgtest.Exec(t, reader, "BEGIN; TABLE busy")
	if _, err := f.conn.Exec(t.Context(), createSQL); err == nil || !strings.Contains(err.Error(), "table public.busy (SQLSTATE 55P03)") {
		t.Errorf("%s returned %v beside a reader, expected lock_not_available for public.busy", createSQL, err)
	}
	pgtest.Exec(t, f.conn, "UPDATE busy SET a = 1")
	pgtest.Exec(t, reader, "COMMIT")
	pgtest.Exec(t, f.conn, createSQL+"; UPDATE busy SET a = 1")
	f.checkState("busy", refused, "with a column list")
}

func TestTeardownResetsOnlyItsOwnIdentities(t *testing.T) {
	f := newIdentityFixture(t, `CREATE TABLE "a ""$1"" b" (a int); CREATE TABLE busy (a int); CREATE TABLE chosen (a int);
		ALTER TABLE chosen REPLICA IDENTITY FULL; CREATE TABLE relied_on (a int); CREATE PUBLICATION mine FOR TABLE relied_on`)
	reader := f.server.Open(t)
	pgtest.Exec(t, reader, "BEGIN; TABLE busy")
	report, err := Teardown(t.Context(), f.server.TCPDSN())
	if err == nil || !strings.Contains(err.Error(), "public.busy") || !report.DroppedSchema ||
		!slices.Equal(report.KeptIdentities, []string{"public.relied_on"}) || len(report.ResetIdentities) != 1 {
		t.Errorf("Teardown returned %+v, %v; expected an error only for public.busy", report, err)
	}
	pgtest.Exec(t, reader, "COMMIT")
	if report, err = Teardown(t.Context(), f.server.TCPDSN()); err != nil || !slices.Equal(report.ResetIdentities, []string{"public.busy"}) {
		t.Errorf("the second Teardown returned %+v, %v; expected public.busy", report, err)
	}
	for table, expected := range map[string]string{`"a ""$1"" b"`: "d", "busy": "d", "chosen": "f", "relied_on": "f"} {
		f.checkState(table, expected, "after teardown")
	}
}
