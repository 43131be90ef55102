package operations

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"syscall"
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
	"ALTER SCHEMA blue RENAME TO swapped; ALTER SCHEMA green RENAME TO blue; ALTER SCHEMA swapped RENAME TO green",
	"ALTER TABLE blue.event RENAME TO swapped; ALTER TABLE green.event SET SCHEMA blue; ALTER TABLE blue.swapped SET SCHEMA green; ALTER TABLE green.swapped RENAME TO event",
	"ALTER TABLE blue.event ALTER note TYPE text USING md5(random()::text)",
	"ALTER TABLE green.event ALTER note TYPE text USING md5(random()::text); TRUNCATE green.event",
	"ALTER TABLE green.event REPLICA IDENTITY NOTHING; COMMIT; ALTER TABLE green.event REPLICA IDENTITY DEFAULT",
	"TRUNCATE blue.event; ALTER TABLE blue.event SET UNLOGGED; ALTER TABLE blue.event SET LOGGED",
	"ALTER TABLE blue.event REPLICA IDENTITY FULL; COMMIT; DELETE FROM blue.event WHERE id % 2 = 0; COMMIT; ALTER TABLE blue.event REPLICA IDENTITY DEFAULT",
	"UPDATE side_a SET y = md5(y); SELECT pg_sleep(0.2)",
	"BEGIN; UPDATE side_b SET x = 'kept'; SAVEPOINT s; DELETE FROM side_b; ROLLBACK TO s; COMMIT",
}

// unreplicatedEventPattern matches the failure of a resync that meets the interference which unpublishes its table.
var unreplicatedEventPattern = regexp.MustCompile(`\.event .*its REPLICA IDENTITY is NOTHING`)

// getStressDuration skips the test unless SLIPSTREAM_STRESS_DURATION is set, such as to 2m.
func getStressDuration(t *testing.T) time.Duration {
	duration, err := time.ParseDuration(os.Getenv("SLIPSTREAM_STRESS_DURATION"))
	if err != nil {
		t.Skip("SLIPSTREAM_STRESS_DURATION is not set")
	}
	return duration
}

// frequentVacuumSettings make a store's autovacuum run during a test.
var frequentVacuumSettings = map[string]string{"autovacuum_naptime": "2s"}

// TestCopiesUnderStress runs for SLIPSTREAM_STRESS_DURATION.
func TestCopiesUnderStress(t *testing.T) {
	duration := getStressDuration(t)
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, ReplicaCount: 2, StoreSettings: frequentVacuumSettings, Fixture: accountFixture + `
			CREATE SCHEMA blue; CREATE SCHEMA green; CREATE SEQUENCE event_id;
			CREATE TABLE blue.event (id bigint DEFAULT nextval('event_id') CONSTRAINT blue_key PRIMARY KEY, note text);
			CREATE TABLE green.event (id bigint DEFAULT nextval('event_id') CONSTRAINT green_key PRIMARY KEY, note text);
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
				time.Sleep(rand.N(400 * time.Millisecond))
				_, err := migrations.Exec(context.Background(), interferences[rand.IntN(len(interferences))])
				return err
			}),
			startWrites(t, c, transferSQL),
			startWrites(t, c, "UPDATE side_a SET x = md5(x), m = (enum_range(m))[1 + random()::int] WHERE id = (SELECT (random() * 20000)::int)"),
			startRepeater(t, func() error { return checkInvariantDuringCopy(reader) }),
			startRepeater(t, func() error {
				time.Sleep(rand.N(time.Second))
				err := post(operator.ResyncPath, operator.TablesRequest{Tables: []string{chooseRandom([]string{"account", "entry", "side_a", "side_b", "blue.event", "green.event"})}}, nil)
				if err != nil && unreplicatedEventPattern.MatchString(err.Error()) {
					return nil
				}
				return err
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
			// These inserts commit before their batch. The pauses let the peer of a copy lag.
			startWrites(t, c, "INSERT INTO blue.event (note) SELECT 'inserted' FROM generate_series(1, 1000); SELECT pg_sleep(0.03)"),
			startRepeater(t, func() error {
				time.Sleep(rand.N(2 * time.Second))
				err := c.Replicas[1].Signal(syscall.SIGSTOP)
				time.Sleep(rand.N(300 * time.Millisecond))
				return errors.Join(err, c.Replicas[1].Signal(syscall.SIGCONT))
			}),
		}
		time.Sleep(duration)
		for _, running := range repeaters {
			running.stop()
		}
		t.Logf("%d interferences, %d resyncs, verified tables %v", repeaters[0].count.Load(), repeaters[4].count.Load(), outcomes)
		c.CompareTables(t)
		expectOneSeed(t, c)
		if status := c.GetReplicaStatus(t, 1); status.SeedCount > 1 {
			t.Errorf("the peer has seeded again: %s", status.SeedReason)
		}
	})
}
