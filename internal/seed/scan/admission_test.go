package scan

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestAdmissionLocksIncludeThoseOfRunningScans(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"max_prepared_transactions": "1"})
	observer := server.Open(t)
	requireKeys := func(expected ...int32) {
		t.Helper()
		if keys := pgtest.QueryValue[[]int32](t, observer, listAdmissionLocksSQL, AdvisoryLockClass, MaxPrimaryScans); !slices.Equal(keys, expected) {
			t.Errorf("the keys are %v, expected %v", keys, expected)
		}
	}

	// A transaction keeps its first copy of the activity, which lacks the holder.
	pgtest.Exec(t, observer, "BEGIN; SELECT FROM pg_stat_activity")
	holder := server.Open(t)
	pgtest.Exec(t, holder, "SELECT pg_advisory_lock($1, 0)", AdvisoryLockClass)
	requireKeys(0, 1, 2, 3)
	pgtest.Exec(t, observer, "COMMIT; CREATE ROLE ordinary LOGIN")

	ordinary, err := pgx.Connect(t.Context(), server.TCPDSN()+"&user=ordinary")
	testsupport.RequireNoError(t, err)
	defer ordinary.Close(t.Context())
	pgtest.Exec(t, ordinary, "BEGIN")
	pgtest.Exec(t, ordinary, "SELECT pg_advisory_xact_lock($1, n) FROM generate_series(1, 9) n", AdvisoryLockClass)
	requireKeys(0, 10, 11, 12)
	pgtest.Exec(t, ordinary, "PREPARE TRANSACTION 'holder'")
	requireKeys(0, 10, 11, 12)

	pgtest.Exec(t, holder, "SELECT pg_advisory_lock($1, 10)", AdvisoryLockClass)
	pgtest.Exec(t, ordinary, "ROLLBACK PREPARED 'holder'")
	requireKeys(0, 10, 1, 2)
}
