package operations

import (
	"reflect"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/verify"
)

func TestVerifyComparesALargeTableOnManySnapshots(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaArguments: []string{"--copy-snapshot-age", "1ns", "--copy-range-bytes", "8KiB"},
		Fixture: "CREATE TABLE reading (label text, id int, day date, version int, body text, PRIMARY KEY (day, id, label)); ALTER TABLE reading ALTER body SET STORAGE EXTERNAL"})
	// The rows that move are narrow, because each 128 KiB of their dead versions adds a part, and so a snapshot. Half of them have an out-of-line value.
	c.ExecPrimary(t, `INSERT INTO reading SELECT rpad('x', CASE i % 1000 WHEN 0 THEN 1 ELSE 100 END), i, date '1999-12-31' + abs(i) % 3, 0,
		CASE i % 2000 WHEN 0 THEN rpad('x', 3000) END FROM generate_series(-8000, 7999) i; ANALYZE reading`)
	// The first statement moves rows between the parts, in both directions.
	writes := startWrites(t, c, `BEGIN; UPDATE reading SET day = date '1999-12-31' + (version + 1) % 3, version = version + 1 WHERE id % 1000 = 0;
		INSERT INTO reading VALUES ('', 0, 'infinity', 0); DELETE FROM reading WHERE day = 'infinity'; COMMIT; SELECT pg_sleep(0.01)`)
	writes.waitForMore(t, 1)
	c.WaitUntilCaughtUp(t)
	pgtest.Exec(t, connectStore(t, c, 0), `UPDATE reading SET version = -1 WHERE id = -7998; DELETE FROM reading WHERE id = 7997;
		INSERT INTO reading VALUES ('first', 1, '-infinity', 0), ('last', 1, '2100-01-01', 0)`)
	observer := c.ConnectPrimary(t)
	countSessions := func() int {
		return pgtest.QueryValue[int](t, observer, "SELECT sum(sessions)::int FROM pg_stat_database")
	}
	earlierSessionCount := countSessions()
	// The rows that move are counted only in the part in which each snapshot has them.
	result := runJSON[verifyReport](t, 1, "verify", "--admin-url", c.Replicas[0].AdminURL()).Replicas[0].Result.Tables[0]
	writes.stop()
	var kinds []verify.DifferenceKind
	for _, difference := range result.Differences {
		kinds = append(kinds, difference.Kind)
	}
	expected := []verify.DifferenceKind{verify.RowExtra, verify.RowExtra, verify.RowMissing, verify.RowChanged}
	if !reflect.DeepEqual(kinds, expected) || result.HasMoreDifferences || result.ReplicaRows != result.PrimaryRows+1 || result.PrimaryRows < 16000-16 || result.PrimaryRows > 16000+2*16 {
		t.Errorf("the result is %+v, expected the differences %v among 16,000 rows", result, expected)
	}
	if sessionCount := countSessions() - earlierSessionCount; sessionCount < 3*16 {
		t.Errorf("verify has opened %d sessions of the primary, expected 3 for each of 16 snapshots", sessionCount)
	}
}
