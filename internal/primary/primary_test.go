package primary

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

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

func TestSessionLeavesABackendThatFailsEveryStatement(t *testing.T) {
	t.Parallel()
	session := NewSession(pgtest.StartPrimary(t, nil).TCPDSN())
	defer session.Close()
	run := func(sql string) error {
		return session.Run(t.Context(), time.Minute, func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, sql)
			return err
		})
	}
	testsupport.RequireNoError(t, run("SET test.is_broken = on"))
	const checkSQL = "DO $$ BEGIN IF current_setting('test.is_broken', true) = 'on' THEN RAISE internal_error; END IF; END $$"
	if err := run(checkSQL); !HasErrorCode(err, "XX000") {
		t.Fatalf("error %v, expected SQLSTATE XX000", err)
	}
	testsupport.RequireNoError(t, run(checkSQL))
}

func TestInvalidDSNDoesNotRevealThePassword(t *testing.T) {
	t.Parallel()
	for _, dsn := range []string{"postgres://user:se cret%@host:port/db", "password = secret port=x", "password='secret", "password=sec secret", "host=h password=secret sslmode=x"} {
		if _, err := ParseDSN(dsn); err == nil || strings.Contains(err.Error(), "cret") {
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
		if SelectsRelay(names) != expected {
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
