package operations

import (
	"context"
	"math/rand/v2"
	"net/http"
	"os"
	"testing"
	"time"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/operator"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/verify"
)

// interferences are what can invalidate a copy or a verification. Each keeps the invariant.
var interferences = []string{
	"ALTER TABLE side_a RENAME TO swapped; ALTER TABLE side_b RENAME TO side_a; ALTER TABLE swapped RENAME TO side_b",
	"ALTER TABLE side_a RENAME x TO swapped; ALTER TABLE side_a RENAME y TO x; ALTER TABLE side_a RENAME swapped TO y",
	"ALTER TYPE mood RENAME VALUE 'sad' TO 'swapped'; ALTER TYPE mood RENAME VALUE 'glad' TO 'sad'; ALTER TYPE mood RENAME VALUE 'swapped' TO 'glad'",
	"ALTER TABLE side_a ALTER x TYPE text USING md5(random()::text)",
	"TRUNCATE side_b; INSERT INTO side_b SELECT i, 'sad', 'x', 'y' FROM generate_series(1, 20000) i",
	"VACUUM FULL side_a",
	"UPDATE side_a SET y = md5(y); SELECT pg_sleep(0.2)",
	"BEGIN; UPDATE side_b SET x = 'kept'; SAVEPOINT s; DELETE FROM side_b; ROLLBACK TO s; COMMIT",
}

// TestCopiesUnderStress runs for SLIPSTREAM_STRESS_DURATION, such as 2m.
func TestCopiesUnderStress(t *testing.T) {
	duration, err := time.ParseDuration(os.Getenv("SLIPSTREAM_STRESS_DURATION"))
	if err != nil {
		t.Skip("SLIPSTREAM_STRESS_DURATION is not set")
	}
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: accountFixture + `
			CREATE TYPE mood AS ENUM ('sad', 'glad');
			CREATE TABLE side_a (id int PRIMARY KEY, m mood, x text, y text); INSERT INTO side_a SELECT i, 'sad', 'a', 'b' FROM generate_series(1, 20000) i;
			CREATE TABLE side_b (LIKE side_a INCLUDING ALL); INSERT INTO side_b SELECT * FROM side_a`})
		migrations, reader := c.ConnectPrimary(t), c.ConnectReplica(t, 0)
		pgtest.Exec(t, reader, "SET slipstream.max_staleness = off")
		post := func(path string, request operator.TablesRequest, response any) error {
			ctx, cancel := context.WithTimeout(context.Background(), clustertest.Timeout)
			defer cancel()
			return admin.Call(ctx, http.MethodPost, c.Replicas[0].AdminURL(), path, request, response)
		}
		outcomes := map[verify.Outcome]int{}
		repeaters := []*repeater{
			startRepeater(t, func() error {
				time.Sleep(rand.N(800 * time.Millisecond))
				_, err := migrations.Exec(context.Background(), interferences[rand.IntN(len(interferences))])
				return err
			}),
			startWrites(t, c, transferSQL),
			startWrites(t, c, "UPDATE side_a SET x = md5(x), m = (enum_range(m))[1 + random()::int] WHERE id = (SELECT (random() * 20000)::int)"),
			startRepeater(t, func() error { return checkInvariantDuringCopy(reader) }),
			startRepeater(t, func() error {
				time.Sleep(rand.N(time.Second))
				return post(operator.ResyncPath, operator.TablesRequest{Tables: []string{[]string{"account", "entry", "side_a", "side_b"}[rand.IntN(4)]}}, nil)
			}),
			startRepeater(t, func() error {
				var response operator.VerifyResponse
				err := post(operator.VerifyPath, operator.TablesRequest{}, &response)
				for _, table := range response.Tables {
					if outcomes[table.Outcome]++; table.Outcome == verify.OutcomeDifferent {
						t.Errorf("verification found %+v", table)
					}
				}
				return err
			}),
		}
		time.Sleep(duration)
		for _, running := range repeaters {
			running.stop()
		}
		t.Logf("%d interferences, %d resyncs, verified tables %v", repeaters[0].count.Load(), repeaters[4].count.Load(), outcomes)
		c.CompareTables(t)
		expectOneSeed(t, c)
	})
}
