package router

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

func testKnownCachedTypes(t *testing.T, f *fleet) {
	_, err := f.ConnectStore(t, 1).Exec(t.Context(), "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, 1000)") // It consumes OIDs.
	testsupport.RequireNoError(t, err)
	f.ExecPrimary(t, "CREATE TYPE pair AS (first int, second int)")
	f.WaitUntilCaughtUp(t)
	conn := clustertest.Connect(t, f.getDSN())
	pairType, err := conn.LoadType(t.Context(), "pair")
	testsupport.RequireNoError(t, err)
	conn.TypeMap().RegisterType(pairType)
	readPair := func() (value any) {
		testsupport.RequireNoError(t, conn.QueryRow(t.Context(), "SELECT (1, 2)::pair", pgx.QueryExecModeDescribeExec).Scan(&value))
		return value
	}
	expected := readPair()
	f.useOnly(t, 1)
	if actual := readPair(); !reflect.DeepEqual(actual, expected) {
		err = fmt.Errorf("the driver returned %#v, expected %v", actual, expected)
	}
	testsupport.ExpectKnownIssue(t, "A failover invalidates a driver's cached types", `returned "\(1,2\)", expected map`, err)
}
