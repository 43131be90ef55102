package gateway

import (
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestWriteIsPreparedButNotExecuted(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect(longWaitKeywords)
	for _, sql := range []string{"INSERT INTO counter VALUES ($1)", "UPDATE counter SET value = $1 RETURNING value", "DELETE FROM counter", "TRUNCATE counter", "NOTIFY a"} {
		description, err := client.conn.Prepare(t.Context(), "write", sql, nil)
		if err != nil || len(description.ParamOIDs) != strings.Count(sql, "$") || len(description.Fields) != strings.Count(sql, "RETURNING") {
			t.Fatalf("prepare %s: got %+v and error %v", sql, description, err)
		}
		client.send(&pgproto3.Bind{PreparedStatement: "write", Parameters: make([][]byte, len(description.ParamOIDs))}, &pgproto3.Execute{}, &pgproto3.Sync{})
		client.expectResponse(sql, "!25006 I")
		client.expect("EXECUTE write"+strings.Repeat("(2)", len(description.ParamOIDs)), "!25006 I")
		client.expect("DEALLOCATE write; "+readCounter, "1 I")
	}
	if _, err := client.conn.Prepare(t.Context(), "", "banana", nil); pgtest.GetSQLState(err) != pgerrcode.SyntaxError {
		t.Errorf("the Parse of an unknown command returned %v, expected a syntax error", err)
	}
}

func TestFunctionCannotExecuteAPreparedWrite(t *testing.T) {
	t.Parallel()
	client := startReplica(t).connect(longWaitKeywords)
	for _, sql := range []string{"DELETE FROM counter", "TRUNCATE counter", "COPY counter FROM STDIN", "NOTIFY a", "ANALYZE", "LOCK counter", "PREPARE TRANSACTION 'a'"} {
		client.expectGroup("I", &pgproto3.Close{ObjectType: 'S', Name: "write"}, &pgproto3.Parse{Name: "write", Query: sql})
		client.expectInBothProtocols("DO $$ BEGIN EXECUTE 'EXECUTE write'; END $$ -- "+sql, "!25006 I")
	}
	for _, typeOID := range []uint32{0, pgtype.UnknownOID, pgtype.Int4OID} {
		client.expectGroup("I", &pgproto3.Close{ObjectType: 'S', Name: "write"},
			&pgproto3.Parse{Name: "write", Query: "CREATE TABLE copied AS SELECT $1::int", ParameterOIDs: []uint32{typeOID}})
		client.expectInBothProtocols("DO $$ BEGIN EXECUTE 'EXECUTE write(1)'; END $$", "!25006 I")
	}
}

func TestPreparedWriteKeepsNoLock(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	client := r.connect(longWaitKeywords)
	for _, sql := range []string{"INSERT INTO counter VALUES ($1)", "WITH deleted AS (DELETE FROM counter RETURNING *) TABLE deleted"} {
		for method, prepare := range map[string]func(){
			"Parse": func() {
				client.expectGroup("T", &pgproto3.Parse{Name: "write", Query: sql}, &pgproto3.Describe{ObjectType: 'S', Name: "write"})
			},
			"simple PREPARE":   func() { client.expect("PREPARE write AS "+sql, "T") },
			"extended PREPARE": func() { client.expectPipeline([]string{"PREPARE write AS " + sql}, "T") },
		} {
			client.expect("BEGIN; SET LOCAL work_mem = 77; DECLARE c CURSOR FOR TABLE counter", "T")
			prepare()
			if pgtest.QueryValue[bool](t, r.admin, "SELECT EXISTS (SELECT FROM pg_locks WHERE pid = $1 AND mode = 'RowExclusiveLock')", client.conn.PID()) {
				t.Errorf("%s of %s left a lock that blocks CREATE INDEX", method, sql)
			}
			client.expect("FETCH c; SHOW work_mem; EXECUTE write"+strings.Repeat("(2)", strings.Count(sql, "$")), "1 77kB !25006 E")
			client.expect("ROLLBACK; DEALLOCATE write", "I")
		}
	}
	client.expect("BEGIN; SELECT; SAVEPOINT a; PREPARE write AS DELETE FROM missing", "!42P01 E")
	client.expect("ROLLBACK TO a", "T")
	client.expectGroup("!42P01 E", &pgproto3.Parse{Name: "write", Query: "DELETE FROM missing"})
	client.expect("ROLLBACK TO a; TABLE counter; COMMIT", "1 I")
}

func TestDirectTLSNegotiation(t *testing.T) {
	t.Parallel()
	certificate, key := testsupport.NewCertificate(t)
	certificateFile, keyFile := testsupport.WriteFile(t, "server.crt", certificate), testsupport.WriteFile(t, "server.key", key)
	r := startReplica(t, func(config *Config) { config.TLSCertFile, config.TLSKeyFile = certificateFile, keyFile })
	client := r.connect(longWaitKeywords, "sslnegotiation=direct sslmode=verify-full sslrootcert="+certificateFile)
	client.expect("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()", "t I")
}

func TestReadOnlyModeBehavesAsOnAStandby(t *testing.T) {
	t.Parallel()
	client := startReplica(t).connect(longWaitKeywords)
	const assignment = "SELECT set_config('transaction_read_only', 'on', true)"
	client.expectInBothProtocols(assignment+" ; TABLE counter ; "+assignment+" FROM counter", "on 1 on I")
	for value, expected := range map[string]string{"TRUE": "on I", "1": "on I", "off": "!25001 I", "": "!25001 I"} {
		client.expectWithArguments("SELECT set_config($1, $2, false)", []string{"Transaction_Read_Only", value}, expected)
	}
	client.expectInBothProtocols("SELECT set_config('transaction_read_only', NULL, true)", "!25001 I")
	client.expectInBothProtocols("SELECT pg_notify('a', 'b')", "!25006 I")
	client.expectInBothProtocols("DO $$ BEGIN PERFORM pg_notify('a', 'b');EXCEPTION WHEN read_only_sql_transaction THEN NULL;END $$", "I")
}
