package gateway

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestComputedResetOfTheIsolationLevelSendsNoNotice(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION report(command text) RETURNS void LANGUAGE plpgsql
		AS $$ BEGIN EXECUTE reverse(command); RAISE NOTICE '%', (TABLE counter); END $$`)
	r.exec("UPDATE counter SET value = 2") // It is not published.
	config, err := pgconn.ParseConfig(r.getDSN(noWaitKeywords))
	testsupport.RequireNoError(t, err)
	var notices string
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { notices += notice.Message }
	for command, expectedNotices := range map[string]string{
		"SET LOCAL transaction_isolation TO DEFAULT":                               "",
		`SET"transaction_isolation"=DEFAULT`:                                       "",
		"SET transaction_isolation /*" + strings.Repeat(" x", 2000) + "*/=DEFAULT": "",
		"RESET TRANSACTION /**/ ISOLATION LEVEL":                                   "",
		`RESET U&"transaction_\0069solation"`:                                      "",
		"SET LOCAL app.isolation TO DEFAULT":                                       "1",
		"RESET default_transaction_isolation":                                      "1",
		"SHOW transaction_isolation":                                               "1",
	} {
		conn, err := pgconn.ConnectConfig(t.Context(), config)
		testsupport.RequireNoError(t, err)
		notices = ""
		reversed := pgtest.QueryValue[string](t, r.admin, "SELECT reverse($1)", command)
		err = conn.ExecParams(t.Context(), "SELECT report($1)", [][]byte{[]byte(reversed)}, nil, nil, nil).Read().Err
		if notices != expectedNotices || (err == nil) != (expectedNotices != "") {
			t.Errorf("%.60s: got the notices %q and the error %v, expected the notices %q", command, notices, err, expectedNotices)
		}
		testsupport.RequireNoError(t, conn.Close(t.Context()))
	}
}
