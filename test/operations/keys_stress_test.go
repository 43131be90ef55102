package operations

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/crashpoint"
	"slipstream/internal/operator"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
	"slipstream/internal/verify"
)

// keyedTable has the key column k. Where its type allows it, one key has several representations that compare as equal.
type keyedTable struct {
	name, keyColumn string
	// keyValue is the key for the integer #, in the representation that the boolean ? selects.
	keyValue string
	// suffix follows the column list. In it, @ stands for the table's name.
	suffix string
}

const (
	mixedCaseKey = "CASE WHEN ? THEN 'key' ELSE 'KEY' END || #"
	numericKey   = "round(#, ?::int)"
	// keyCount is the number of distinct keys of each table.
	keyCount = 1500
)

var keyedTables = []keyedTable{
	{"int_key", "int PRIMARY KEY", "#", ""},
	{"numeric_key", "numeric PRIMARY KEY", numericKey, ""},
	{"float_key", "float8 PRIMARY KEY", "CASE WHEN # = 1 THEN 'NaN' WHEN # = 0 AND ? THEN '-0' ELSE #::float8 END", ""},
	{"interval_key", "interval PRIMARY KEY", "# * CASE WHEN ? THEN interval '1 day' ELSE '24 hours' END", ""},
	{"padded_key", "bpchar PRIMARY KEY", "# || repeat(' ', ?::int)", ""},
	{"array_key", "numeric[] PRIMARY KEY", "ARRAY[" + numericKey + ", NULL]", ""},
	{"jsonb_key", "jsonb PRIMARY KEY", "to_jsonb(" + numericKey + ")", ""},
	{"range_key", "numrange PRIMARY KEY", "numrange(" + numericKey + ", NULL)", ""},
	{"composite_key", "pair PRIMARY KEY", "ROW(" + numericKey + ", NULL)::pair", ""},
	{"domain_key", "nested_domain PRIMARY KEY", mixedCaseKey, ""},
	{"column_collation", "text COLLATE ignore_case PRIMARY KEY", mixedCaseKey, ""},
	{"citext_key", "citext PRIMARY KEY", mixedCaseKey, ""},
	{"pattern_index", "text NOT NULL", "#::text", `; CREATE UNIQUE INDEX @_k ON @ (k COLLATE "C" text_pattern_ops DESC); ALTER TABLE @ REPLICA IDENTITY USING INDEX @_k`},
	{"two_columns", "numeric, part int DEFAULT 1, PRIMARY KEY (part, k)", numericKey, ""},
	{"two_indexes", "int NOT NULL, id serial PRIMARY KEY", "#", "; CREATE UNIQUE INDEX @_k ON @ (k); ALTER TABLE @ REPLICA IDENTITY USING INDEX @_k"},
	{"toasted_key", "text PRIMARY KEY", "repeat('k', 2100) || #", "; ALTER TABLE @ ALTER k SET STORAGE EXTERNAL"},
	{"full_identity", "numeric PRIMARY KEY", numericKey, "; ALTER TABLE @ REPLICA IDENTITY FULL"},
	{"keyless", "numeric", numericKey, "; CREATE UNIQUE INDEX ON @ (k) WHERE n >= 0; ALTER TABLE @ REPLICA IDENTITY FULL"},
	{"partitioned", "numeric PRIMARY KEY", numericKey, ` PARTITION BY HASH (k);
		CREATE TABLE @_0 PARTITION OF @ FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE @_1 PARTITION OF @ FOR VALUES WITH (MODULUS 2, REMAINDER 1)`},
}

// The statements of a keyed table. RANGE selects consecutive keys, and KEY(x) is a representation of the key for x.
var (
	keyedWrites = []string{
		"INSERT INTO @ (k, n, counter) SELECT KEY(n), n, 0 FROM generate_series(RANGE) n ON CONFLICT DO NOTHING",
		"INSERT INTO @ (k, n, counter, document) SELECT KEY(n), n, 0, CASE WHEN n % 50 = 0 THEN repeat(md5(n::text), 70) END FROM generate_series(RANGE) n ON CONFLICT DO NOTHING",
		"DELETE FROM @ WHERE n <@ int4range(RANGE)",
		"UPDATE @ SET counter = counter + 1 WHERE n <@ int4range(RANGE)",
		"UPDATE @ SET k = KEY(n) WHERE n <@ int4range(RANGE) AND document IS NULL",
		"UPDATE @ SET k = KEY(n + 7), n = n + 7 WHERE n <@ int4range(RANGE) AND n + 7 NOT IN (SELECT n FROM @)",
		"SAVEPOINT a; DELETE FROM @ WHERE n <@ int4range(RANGE); ROLLBACK TO a",
	}
	keyedMigrations = []string{
		"ALTER TABLE @ ADD extra int DEFAULT 1; UPDATE @ SET extra = 2 WHERE n <@ int4range(RANGE); COMMIT; ALTER TABLE @ DROP extra",
		"ALTER TABLE @ ALTER spare TYPE text USING md5(random()::text)",
		"TRUNCATE @; DELETE FROM ledger WHERE name = '@'",
		"VACUUM FULL @",
		"ALTER TABLE @ RENAME TO renamed; ALTER TABLE renamed RENAME TO @",
		"ALTER TABLE partitioned DETACH PARTITION partitioned_1; ALTER TABLE partitioned ATTACH PARTITION partitioned_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
		"TRUNCATE @; DELETE FROM ledger WHERE name = '@'; ALTER TABLE int_key SET UNLOGGED; ALTER TABLE int_key SET LOGGED",
		"CREATE INDEX @_n ON @ (n); COMMIT; DROP INDEX @_n",
		"BEGIN; UPDATE @ SET counter = counter + 1; INSERT INTO padding SELECT FROM generate_series(1, 9000); SELECT pg_sleep(0.3); COMMIT",
		"BEGIN; DELETE FROM @; INSERT INTO padding SELECT FROM generate_series(1, 9000); SELECT pg_sleep(0.3); ROLLBACK",
	}
)

// rowHashSQL covers the representation of the key. %[1]s is the row.
const rowHashSQL = `hashtext(concat(%[1]s.k, ',', %[1]s.n, ',', %[1]s.counter, ',', %[1]s.document) COLLATE "C")::bigint`

// buildKeyedFixture creates the tables, and triggers that keep the sum of each table's row hashes in ledger.
func buildKeyedFixture() string {
	fixture := `
		CREATE EXTENSION citext;
		DO $$ BEGIN
			CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		EXCEPTION WHEN feature_not_supported THEN CREATE COLLATION ignore_case FROM "C"; END $$;
		CREATE DOMAIN caseless AS text COLLATE ignore_case; CREATE DOMAIN nested_domain AS caseless;
		CREATE TYPE pair AS (a numeric, b text);
		CREATE TABLE padding (id bigserial PRIMARY KEY);
		CREATE TABLE ledger (name text, writer int, total bigint, PRIMARY KEY (name, writer));
		CREATE FUNCTION record_hashes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO ledger SELECT TG_TABLE_NAME, pg_backend_pid(), coalesce(sum(` + fmt.Sprintf(rowHashSQL, "r") + `), 0) * TG_ARGV[0]::int FROM changed r
			ON CONFLICT (name, writer) DO UPDATE SET total = ledger.total + excluded.total;
			RETURN NULL;
		END $$;`
	for _, table := range keyedTables {
		sql := fmt.Sprintf("CREATE TABLE @ (n int, counter int, document text, spare text, k %s)%s; ALTER TABLE @ ALTER document SET STORAGE EXTERNAL;", table.keyColumn, table.suffix)
		for index, trigger := range [][3]string{{"INSERT", "NEW", "1"}, {"UPDATE", "NEW", "1"}, {"UPDATE", "OLD", "-1"}, {"DELETE", "OLD", "-1"}} {
			sql += fmt.Sprintf("CREATE TRIGGER ledger_%d AFTER %s ON @ REFERENCING %s TABLE changed EXECUTE FUNCTION record_hashes('%s');", index, trigger[0], trigger[1], trigger[2])
		}
		fixture += strings.ReplaceAll(sql, "@", table.name)
	}
	return fixture
}

func chooseRandom[T any](candidates []T) T { return candidates[rand.IntN(len(candidates))] }

// expandStatement fills in the placeholders of keyedWrites and keyedMigrations.
func (table keyedTable) expandStatement(statement string) string {
	first := rand.IntN(keyCount)
	formatKey := func(number string) string {
		return strings.NewReplacer("#", "("+number+")", "?", "(random() < 0.5)").Replace(table.keyValue)
	}
	return strings.NewReplacer("<@", "<@", "@", table.name, "RANGE", fmt.Sprint(first, ",", first+1+rand.IntN(4<<rand.IntN(8))),
		"KEY(n)", formatKey("n"), "KEY(n + 7)", formatKey("n + 7")).Replace(statement)
}

// runIgnoringConflicts accepts the errors that concurrent writers of the same keys cause each other.
func runIgnoringConflicts(conn *pgx.Conn, sql string) error {
	_, err := conn.Exec(context.Background(), sql)
	if slices.Contains([]string{"23505", "40001", "40P01"}, pgtest.GetSQLState(err)) {
		_, err = conn.Exec(context.Background(), "ROLLBACK")
	}
	return err
}

// startLedgerChecks compares tables with the ledger on a replica, which may be down or refuse a read. It also
// checks that the position never decreases in a session, and that no read is staler than it demands.
func startLedgerChecks(t *testing.T, c *clustertest.Cluster, replica *cluster.Node) (running *repeater, checkCount *int) {
	ctx, primary, dsn := context.Background(), c.ConnectPrimary(t), replica.DSN()
	checkCount = new(int)
	return startRepeater(t, func() error {
		conn, err := pgx.Connect(ctx, dsn)
		if err != nil {
			time.Sleep(50 * time.Millisecond)
			return nil
		}
		defer conn.Close(ctx)
		previousPosition := "0/0"
		for range 20 {
			var writtenID int64
			if err := primary.QueryRow(ctx, "INSERT INTO padding DEFAULT VALUES RETURNING id").Scan(&writtenID); err != nil {
				return err
			}
			writeTime, name := time.Now(), chooseRandom(keyedTables).name
			// The short queries make the session busy enough to be pinned.
			for queryCount := 0; ; queryCount++ {
				const maxStaleness = 200 * time.Millisecond
				isRequired := time.Since(writeTime) > maxStaleness
				var isVisible, isOrdered bool
				if queryCount == 0 {
					_, _ = conn.Exec(ctx, fmt.Sprintf("SET slipstream.max_staleness = %d", maxStaleness.Milliseconds())) // The query reports a failure.
				}
				if conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM padding WHERE id = $1), slipstream.position() >= $2::text::pg_lsn, slipstream.position()::text",
					writtenID, previousPosition).Scan(&isVisible, &isOrdered, &previousPosition) != nil {
					return nil
				}
				if isRequired && !isVisible || !isOrdered {
					return fmt.Errorf("%s at %s: a write of %s ago is visible: %t; the position has not decreased: %t", replica.Name, previousPosition, time.Since(writeTime), isVisible, isOrdered)
				}
				if isVisible {
					break
				}
			}
			var difference int64
			if conn.QueryRow(ctx, fmt.Sprintf("SELECT (SELECT coalesce(sum(%s), 0) FROM %s r) - (SELECT coalesce(sum(total), 0) FROM ledger WHERE name = '%[2]s')",
				fmt.Sprintf(rowHashSQL, "r"), name)).Scan(&difference) != nil {
				continue
			}
			if *checkCount++; difference != 0 {
				return fmt.Errorf("table %s on %s differs from the ledger by %d", name, replica.Name, difference)
			}
		}
		return nil
	}), checkCount
}

// crashStore kills one backend, which ends the store. It does nothing while the store is down.
func crashStore(t *testing.T, replica *cluster.Node) {
	dsn, directory, err := replica.OpenStoreSocket()
	if err != nil {
		return
	}
	defer directory.Close()
	if conn, err := pgx.Connect(t.Context(), dsn); err == nil {
		_ = syscall.Kill(int(conn.PgConn().PID()), syscall.SIGKILL)
		_ = conn.Close(t.Context())
	}
}

// injectRandomFault disturbs replica 0 or a relay, or makes replica 1 seed from its peer.
func injectRandomFault(t *testing.T, c *clustertest.Cluster) {
	replica := c.Replicas[0]
	switch rand.IntN(9) {
	case 0, 1, 2: // The backlog forms large batches.
		testsupport.RequireNoError(t, replica.Signal(syscall.SIGSTOP))
		time.Sleep(rand.N(time.Second))
		testsupport.RequireNoError(t, replica.Signal(syscall.SIGCONT))
	case 3, 4, 5:
		replica.Kill()
		environment := replica.Environment
		point := chooseRandom([]crashpoint.Point{crashpoint.AfterEarlyInserts, crashpoint.AfterSlice, crashpoint.BeforePublish, crashpoint.AfterPrepare})
		replica.Environment = append(slices.Clone(environment), fmt.Sprintf("SLIPSTREAM_CRASH_POINT=%s:%d", point, 1+rand.IntN(8)))
		testsupport.RequireNoError(t, replica.Start())
		select {
		case <-replica.Exited():
		case <-time.After(4 * time.Second):
		}
		replica.Kill()
		replica.Environment = environment
		testsupport.RequireNoError(t, replica.Start())
	case 6:
		relay := chooseRandom(c.Relays)
		relay.Kill()
		time.Sleep(rand.N(time.Second))
		testsupport.RequireNoError(t, relay.Start())
	case 7:
		c.Replicas[1].Kill()
		pgtest.WaitUntil(t, "the store has stopped writing its directory", func() bool { return os.RemoveAll(c.Replicas[1].DataDirectory) == nil })
		testsupport.RequireNoError(t, c.Replicas[1].Start())
	case 8:
		crashStore(t, replica)
	}
}

// TestKeyTypesUnderStress runs for SLIPSTREAM_STRESS_DURATION. Writers reuse keys in other representations
// beside migrations, crashes, copies, seeds and verifications. No replica may diverge or show a state that is no prefix.
func TestKeyTypesUnderStress(t *testing.T) {
	duration := getStressDuration(t)
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{
			Source: source, Fixture: buildKeyedFixture(), RelayCount: 2, ReplicaCount: 2, StoreSettings: frequentVacuumSettings,
			PrimarySettings: map[string]string{"deadlock_timeout": "20ms"}, ReplicaArguments: []string{"--seed-method", "logical", "--parallel-batch-rows=1"},
		})
		var repeaters []*repeater
		for range 3 {
			conn := c.ConnectPrimary(t)
			repeaters = append(repeaters, startRepeater(t, func() error {
				table, sql := chooseRandom(keyedTables), "BEGIN;"
				for range 1 + rand.IntN(12) {
					sql += table.expandStatement(chooseRandom(keyedWrites)) + ";" + chooseRandom([]string{"", "COMMIT; BEGIN;"})
				}
				time.Sleep(rand.N(20 * time.Millisecond))
				return runIgnoringConflicts(conn, sql+"COMMIT")
			}))
		}
		migrations := c.ConnectPrimary(t)
		repeaters = append(repeaters, startRepeater(t, func() error {
			time.Sleep(rand.N(2 * time.Second))
			table := chooseRandom(keyedTables)
			return runIgnoringConflicts(migrations, table.expandStatement(chooseRandom(keyedMigrations)))
		}))
		var checkCounts []*int
		outcomes := [2]map[verify.Outcome]int{{}, {}}
		for index, replica := range c.Replicas {
			checks, checkCount := startLedgerChecks(t, c, replica)
			url := replica.AdminURL()
			repeaters, checkCounts = append(repeaters, checks, startRepeater(t, func() error {
				time.Sleep(rand.N(3 * time.Second))
				ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
				defer cancel()
				// Both calls fail while the replica is down.
				_ = admin.Call(ctx, http.MethodPost, url, operator.ResyncPath, operator.TablesRequest{Tables: []string{chooseRandom(keyedTables).name}}, nil)
				var response operator.VerifyResponse
				_ = admin.Call(ctx, http.MethodPost, url, operator.VerifyPath, operator.TablesRequest{}, &response)
				for _, table := range response.Tables {
					if outcomes[index][table.Outcome]++; table.Outcome == verify.OutcomeDifferent {
						return fmt.Errorf("verification of replica %d found %+v", index, table)
					}
				}
				return nil
			})), append(checkCounts, checkCount)
		}
		faultCount := 0
		for deadline := time.Now().Add(duration); time.Now().Before(deadline) && !t.Failed(); faultCount++ {
			injectRandomFault(t, c)
			time.Sleep(rand.N(3 * time.Second))
		}
		for _, running := range repeaters {
			running.isStopped.Store(true)
		}
		for _, running := range repeaters {
			running.stop()
		}
		t.Logf("%d scripts of one writer, %d migrations, %d faults, %d and %d ledger checks, verified tables %v",
			repeaters[0].count.Load(), repeaters[3].count.Load(), faultCount, *checkCounts[0], *checkCounts[1], outcomes)
		if *checkCounts[0]+*checkCounts[1] == 0 {
			t.Error("no replica has answered a ledger check")
		}
		c.CompareTables(t)
		for _, replica := range c.Replicas {
			log, err := os.ReadFile(replica.LogPath())
			testsupport.RequireNoError(t, err)
			for _, match := range regexp.MustCompile(`msg="the replica has to seed" reason=(.*)`).FindAllSubmatch(log, -1) {
				if string(match[1]) != `"the store is empty"` {
					t.Errorf("%s has seeded because %s", replica.Name, match[1])
				}
			}
		}
	})
}
