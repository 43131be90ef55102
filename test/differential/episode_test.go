package differential

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const (
	rolePassword        = "differential"
	queriesPerRole      = 25
	transactionsInRound = 12
)

var roleNames = []string{"postgres", "role_1", "role_2", "role_3"}

// captureErrorPattern matches the errors that a primary without Slipstream cannot raise.
var captureErrorPattern = regexp.MustCompile("slipstream|publication|publishes")

const fixtureSQL = `
	CREATE ROLE role_1 LOGIN PASSWORD '` + rolePassword + `'; CREATE ROLE role_2 LOGIN PASSWORD '` + rolePassword + `'; CREATE ROLE role_3 LOGIN PASSWORD '` + rolePassword + `';
	CREATE SCHEMA sales; CREATE SCHEMA archive; GRANT USAGE ON SCHEMA sales, archive TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO role_1, role_2`

// episode is one seed's history on a primary with a standby, a relay and replicas.
type episode struct {
	*testing.T
	generator
	tally
	cluster *clustertest.Cluster
	standby *postgres.Server
	writer  *pgx.Conn
	// script has the statements that the primary accepted.
	script []string
	// faultRandom is separate from the generator's, so a seed has the same statements with and without faults.
	faultRandom *rand.Rand
	// expectedSeedCounts has, for each replica, the number of seeds of its present process.
	expectedSeedCounts []uint64
}

func startEpisode(t *testing.T, source string, seed uint64, replicaArguments ...string) *episode {
	c := clustertest.Start(t, clustertest.Options{
		Source: source, RelayCount: -1, ReplicaCount: -1, Fixture: fixtureSQL, PrimarySettings: map[string]string{"logical_decoding_work_mem": "64kB", "jit": "off"},
		ReplicaArguments: append(replicaArguments, "--seed-method", "logical"),
	})
	e := &episode{T: t, generator: generator{random: rand.New(rand.NewPCG(seed, 0))},
		tally: tally{refusalReasons: map[string]int{}}, cluster: c, writer: c.ConnectPrimary(t), faultRandom: rand.New(rand.NewPCG(seed, 1))}
	// The writer's own values keep the server's changing settings out of the generator's catalog queries.
	pgtest.Exec(t, e.writer, "SET quote_all_identifiers = off; SET statement_timeout = '1min'")
	settings := pgtest.QueryValue[map[string]string](t, e.writer, "SELECT json_object_agg(name, current_setting(name)) FROM pg_settings WHERE name = ANY ($1)", []string{
		"max_connections", "max_prepared_transactions", "max_wal_senders", "max_worker_processes", "max_locks_per_transaction", "shared_buffers", "jit",
	})
	var err error
	e.standby, err = postgres.Open(postgres.Config{Installation: c.Installation, Directory: t.TempDir(), Port: pgtest.FindFreePort(t), Settings: settings})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() {
		e.standby.Kill()
		_ = e.standby.Close()
		if t.Failed() {
			t.Logf("the primary ran:\n%s;", strings.Join(e.script, ";\n"))
		}
	})
	testsupport.RequireNoError(t, e.standby.InitializeStandby(t.Context(), c.PrimaryDSN, "", "--no-sync"))
	testsupport.RequireNoError(t, e.standby.Start(t.Context()))
	e.catalog = loadCatalog(t, e.writer)
	return e
}

func (e *episode) runStatement(template string) (isAccepted bool) {
	if isAccepted = e.tryStatement(template); isAccepted {
		e.catalog = loadCatalog(e.T, e.writer)
	}
	return isAccepted
}

// tryStatement runs the first of a template's expansions that the primary accepts, and reports whether there was one.
func (e *episode) tryStatement(template string) bool {
	for range 10 {
		sql := e.expandTemplate(template)
		isInTransaction := e.writer.PgConn().TxStatus() == 'T'
		if isInTransaction {
			pgtest.Exec(e.T, e.writer, "SAVEPOINT statement")
		}
		_, err := e.writer.PgConn().Exec(e.Context(), sql).ReadAll()
		if err == nil {
			if isInTransaction {
				pgtest.Exec(e.T, e.writer, "RELEASE statement")
			}
			e.script = append(e.script, sql)
			return true
		}
		if serverError, ok := errors.AsType[*pgconn.PgError](err); !ok || captureErrorPattern.MatchString(serverError.Message+serverError.Detail+serverError.Where) {
			e.Fatalf("Slipstream made a statement fail on the primary: %s: %v", sql, err)
		}
		if isInTransaction {
			pgtest.Exec(e.T, e.writer, "ROLLBACK TO statement; RELEASE statement")
		}
	}
	return false
}

func (e *episode) runControlStatement(sql string) {
	pgtest.Exec(e.T, e.writer, sql)
	e.script, e.catalog = append(e.script, sql), loadCatalog(e.T, e.writer)
}

// runRound runs single statements and transactions with savepoints, and sometimes changes a server setting.
func (e *episode) runRound() {
	for range transactionsInRound {
		if *hasFaults && len(e.cluster.Replicas) > 0 && e.faultRandom.IntN(6) == 0 {
			e.injectFault()
		}
		if e.random.IntN(3) > 0 {
			e.runStatement("{statement}")
			continue
		}
		e.runControlStatement("BEGIN ISOLATION LEVEL " + draw(&e.generator, []string{"READ COMMITTED", "REPEATABLE READ"}) + "; SAVEPOINT part")
		for range 2 + e.random.IntN(6) {
			e.runStatement("{statement}")
			if e.random.IntN(4) == 0 {
				e.runControlStatement(draw(&e.generator, []string{"SAVEPOINT part", "ROLLBACK TO part"}))
			}
		}
		e.runControlStatement(draw(&e.generator, []string{"COMMIT", "COMMIT", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}))
	}
	if e.random.IntN(3) == 0 {
		e.changeServerSetting()
	}
}

// injectFault kills a node, a store or both. It does not wait for the recovery.
func (e *episode) injectFault() {
	index := e.faultRandom.IntN(len(e.cluster.Replicas))
	node, killsNode, killsStore := e.cluster.Replicas[index], e.faultRandom.IntN(2) == 0, e.faultRandom.IntN(2) == 0
	if killsNode {
		e.expectedSeedCounts[index] = 0
	} else if !killsStore {
		node, killsNode = e.cluster.Relays[0], true
	}
	e.script = append(e.script, fmt.Sprintf("-- Kill of %s: %t; of its store: %t", node.Name, killsNode, killsStore))
	if killsNode {
		node.Kill()
	}
	if killsStore {
		testsupport.RequireNoError(e.T, node.KillStore())
	}
	if killsNode {
		testsupport.RequireNoError(e.T, node.Start())
	}
}

// changeServerSetting configures the standby as the primary, as its operator would. A reload has no position in the commit order, so it waits for each server.
func (e *episode) changeServerSetting() {
	setting := draw(&e.generator, settings[:slices.IndexFunc(settings, func(setting [2]string) bool { return setting[0] == "search_path" })])
	sql := fmt.Sprintf("ALTER SYSTEM SET %s = %s", setting[0], setting[1])
	e.script = append(e.script, sql, "SELECT pg_reload_conf()")
	for _, server := range []*postgres.Server{e.cluster.Primary, e.standby} {
		conn := clustertest.Connect(e.T, server.DSN("postgres"))
		const loadTimeSQL = "SELECT extract(epoch FROM pg_conf_load_time())::text"
		previous := pgtest.QueryValue[string](e.T, conn, loadTimeSQL)
		pgtest.Exec(e.T, conn, sql)
		pgtest.Exec(e.T, conn, "SELECT pg_reload_conf()")
		pgtest.WaitUntil(e.T, "the server has reloaded", func() bool { return pgtest.QueryValue[string](e.T, conn, loadTimeSQL) != previous })
	}
}

func (e *episode) addRelay() {
	_, err := e.cluster.AddRelay()
	testsupport.RequireNoError(e.T, err)
}

func (e *episode) addReplica() {
	e.script, e.expectedSeedCounts = append(e.script, "-- A replica attaches"), append(e.expectedSeedCounts, 1)
	_, err := e.cluster.AddReplica()
	testsupport.RequireNoError(e.T, err)
	e.cluster.AwaitReady(e.T)
}

func (e *episode) newReader(dsn, role string) *reader {
	config, err := pgconn.ParseConfig(dsn)
	testsupport.RequireNoError(e.T, err)
	if role != config.User {
		config.User, config.Password = role, rolePassword
	}
	return &reader{config: config}
}

func (e *episode) newStandbyReader(role string) *reader {
	standby := e.newReader(e.cluster.PrimaryDSN, role)
	standby.config.Port = uint16(e.standby.Port())
	return standby
}

func (e *episode) waitForServers() {
	e.waitForStandby()
	e.cluster.WaitUntilCaughtUp(e.T)
}

func (e *episode) waitForStandby() {
	position := pgtest.QueryValue[string](e.T, e.writer, "SELECT pg_current_wal_flush_lsn()::text")
	standby := clustertest.Connect(e.T, e.standby.DSN(cluster.Database))
	defer standby.Close(e.Context())
	pgtest.WaitUntil(e.T, "the standby has replayed "+position, func() bool {
		return pgtest.QueryValue[bool](e.T, standby, "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", position)
	})
}

// compareServers runs the same queries on the standby and on each replica, as each role, after the primary's last commit.
func (e *episode) compareServers() {
	e.script = append(e.script, "-- The servers are compared")
	e.waitForServers()
	for _, role := range roleNames {
		var queries []string
		for _, relation := range e.Relations {
			queries = append(queries, "TABLE "+relation.Name)
		}
		for range queriesPerRole {
			queries = append(queries, e.expandTemplate("{query}"))
		}
		e.compareQueries(role, queries)
	}
	e.compareMetadata("postgres")
	e.checkSeedCounts()
	if e.Failed() {
		e.FailNow()
	}
}

// checkSeedCounts reports each further seed once.
func (e *episode) checkSeedCounts() {
	for index := range e.cluster.Replicas {
		if status := e.cluster.GetReplicaStatus(e.T, index); status.SeedCount != e.expectedSeedCounts[index] {
			e.Errorf("replica %d has seeded %d times: %s", index, status.SeedCount, status.SeedReason)
			e.expectedSeedCounts[index] = status.SeedCount
		}
	}
}

func (e *episode) compareQueries(role string, queries []string) {
	standby := e.newStandbyReader(role)
	defer standby.close()
	var expected []answer
	for _, query := range queries {
		expected = append(expected, standby.runQueryWithRetries(e.Context(), query))
	}
	for _, node := range e.cluster.Replicas {
		replica := e.newReader(node.DSN(), role)
		for index, query := range queries {
			actual := replica.runQueryWithRetries(e.Context(), query)
			hasOneError := (expected[index].err == nil) != (actual.err == nil)
			if difference := e.addComparison(expected[index], actual); difference != "" && (!hasOneError || !e.isAnswerOfOtherPlan(role, query, actual)) {
				e.Errorf("%s differs for %s: %.1000s: %s", node.Name, role, query, difference)
				break
			}
		}
		replica.close()
	}
}

// isAnswerOfOtherPlan reports whether the standby gives exactly this answer with other scans. Statistics differ between
// the servers, and the plan decides on which rows a condition is evaluated, and so whether it fails.
func (e *episode) isAnswerOfOtherPlan(role, query string, actual answer) bool {
	return slices.ContainsFunc([]string{"-c enable_seqscan=off", "-c enable_indexscan=off -c enable_bitmapscan=off"}, func(options string) bool {
		standby := e.newStandbyReader(role)
		defer standby.close()
		standby.config.RuntimeParams["options"] = options
		other := standby.runQueryWithRetries(e.Context(), query)
		return fmt.Sprint(other.err) == fmt.Sprint(actual.err) && slices.Equal(other.lines, actual.lines)
	})
}
