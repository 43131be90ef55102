package gateway

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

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
	if _, err := client.conn.Prepare(t.Context(), "", "banana", nil); pgtest.GetSQLState(err) != codeSyntaxError {
		t.Errorf("the Parse of an unknown command returned %v, expected a syntax error", err)
	}
}

func TestDirectTLSNegotiation(t *testing.T) {
	t.Parallel()
	certificate, key := testsupport.NewCertificate(t)
	certificateFile, keyFile := testsupport.WriteFile(t, "server.crt", certificate), testsupport.WriteFile(t, "server.key", key)
	r := startReplica(t, func(config *Config) { config.TLSCertFile, config.TLSKeyFile = certificateFile, keyFile })
	client := r.connect(longWaitKeywords, "sslnegotiation=direct sslmode=verify-full sslrootcert="+certificateFile)
	client.expect("SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()", "t I")
}
