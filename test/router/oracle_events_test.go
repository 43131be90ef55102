package router

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
)

func generateReconnection(random *rand.Rand) func(*episode, *sessionPair) error {
	isSkipped := random.IntN(4) > 0 // Sessions must live long enough to gather state.
	return func(e *episode, pair *sessionPair) error {
		if isSkipped {
			return nil
		}
		err := e.finishTransaction(pair)
		e.reconnect(pair)
		return err
	}
}

// migrations are valid in any order. None creates an object that hides another: PostgreSQL's plans notice that only by chance.
var migrations = []string{
	"ALTER TABLE IF EXISTS shape ADD IF NOT EXISTS extra int", "ALTER TABLE IF EXISTS shape DROP IF EXISTS extra",
	"ALTER TABLE IF EXISTS shape ALTER amount TYPE float8", "ALTER TABLE IF EXISTS shape ALTER amount TYPE int8",
	"ALTER TABLE IF EXISTS shape ALTER id TYPE int8", "ALTER TABLE IF EXISTS shape RENAME TO renamed_shape",
	"ALTER TABLE IF EXISTS renamed_shape RENAME TO shape", "ALTER TABLE IF EXISTS renamed_shape RENAME TO shape",
	"DO $$BEGIN IF to_regclass('shape') IS NOT NULL THEN REVOKE ALL ON shape FROM PUBLIC; END IF; END$$",
	"DO $$BEGIN IF to_regclass('shape') IS NOT NULL THEN GRANT ALL ON shape TO PUBLIC; END IF; END$$",
}

func generateMigration(random *rand.Rand) func(*episode, *sessionPair) error {
	sql := pickElement(random, migrations...)
	return func(e *episode, _ *sessionPair) error {
		err := e.finishTransactions()
		if err == nil {
			e.changeDatabase(sql)
		}
		return err
	}
}

// generateLock lets a session read and write other tables while one that its prepared statements may use is locked.
func generateLock(*rand.Rand) func(*episode, *sessionPair) error {
	return func(e *episode, pair *sessionPair) error {
		if err := e.finishTransactions(); err != nil {
			return err
		}
		e.record("superuser: BEGIN; LOCK shape")
		for _, conn := range e.administrators {
			pgtest.Exec(e.t, conn, "BEGIN; LOCK shape")
			defer pgtest.Exec(e.t, conn, "ROLLBACK")
		}
		defer e.record("superuser: ROLLBACK")
		if err := e.compareQuery(pair, replaceOwner(baseWrites[0], pair.index)); err != nil {
			return err
		}
		return e.compareQuery(pair, "SELECT count(*) FROM item")
	}
}

// lookups are pairs of queries. The second one gets the first one's $value or $table, which each server chooses itself.
var lookups = [][2]string{
	{"SELECT ctid FROM ledger WHERE owner = $owner", "UPDATE ledger SET value = value + 1 WHERE ctid = '$value' RETURNING owner"},
	{"SELECT tableoid FROM item LIMIT 1", "SELECT relname FROM pg_class WHERE oid = $value"},
	{"SELECT 'log_effect'::regproc::oid", "SELECT proname FROM pg_proc WHERE oid = $value"},
	{"SELECT oid FROM pg_class WHERE relname = 'item_name'", "SELECT pg_get_viewdef($value)"},
	{"SELECT id FROM item LIMIT 1", "SELECT attname FROM pg_attribute WHERE attrelid = $table AND attnum = 1"},
}

func generateLookup(random *rand.Rand) func(*episode, *sessionPair) error {
	queries := pickElement(random, lookups...)
	return func(e *episode, pair *sessionPair) error {
		if err := e.finishTransaction(pair); err != nil {
			return err
		}
		e.record("%d: %s, and then %s", pair.index, queries[0], queries[1])
		runQueries := func(c *client) transcript {
			c.sendQuery(replaceOwner(queries[0], pair.index))
			first := c.receiveTranscript()
			c.sendQuery(strings.NewReplacer("$value", first.firstValue, "$table", fmt.Sprint(first.firstTableOID)).Replace(queries[1]))
			return c.receiveTranscript()
		}
		return e.compareTranscripts(pair, runQueries(pair.routed), runQueries(pair.direct))
	}
}

// generateCancellation cancels a running statement. A session's transaction stays open, so that a later event can move it.
func generateCancellation(random *rand.Rand) func(*episode, *sessionPair) error {
	isWrite := random.IntN(2) == 0
	return func(e *episode, pair *sessionPair) error {
		if pair.status == 'E' {
			return nil
		}
		sql := "SELECT pg_sleep(600)"
		if isWrite && e.hasPrimary {
			sql = replaceOwner(baseWrites[0], pair.index) + "; " + sql
		}
		e.record("%d: %s, and a cancel request", pair.index, sql)
		observers := []*pgx.Conn{e.administrators[0]}
		for index := range e.Replicas {
			observers = append(observers, e.ConnectStore(e.t, index))
			defer observers[index+1].Close(e.t.Context())
		}
		cancelQuery := func(c *client, observers ...*pgx.Conn) transcript {
			c.sendQuery(sql)
			pgtest.WaitUntil(e.t, "the statement is running", func() bool {
				return slices.ContainsFunc(observers, func(conn *pgx.Conn) bool {
					return pgtest.QueryValue[bool](e.t, conn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND usename = 'app')")
				})
			})
			c.cancel()
			return c.receiveTranscript()
		}
		return e.compareTranscripts(pair, cancelQuery(pair.routed, observers...), cancelQuery(pair.direct, e.administrators[1]))
	}
}

// generateReplicaLoss ends the router's connections to a replica, also those of open transactions.
func generateReplicaLoss(random *rand.Rand) func(*episode, *sessionPair) error {
	remainingIndex := random.IntN(2)
	return func(e *episode, _ *sessionPair) error {
		e.unpinSessions()
		e.record("loss of replica %d", 1-remainingIndex)
		e.useOnly(e.t, remainingIndex)
		return nil
	}
}

// generateRelayPause makes a replica lag during the next steps.
func generateRelayPause(random *rand.Rand) func(*episode, *sessionPair) error {
	const pauseTime = 100 * time.Millisecond
	index := random.IntN(2)
	return func(e *episode, _ *sessionPair) error {
		e.record("pause of replica %d's relay", index)
		e.relayLinks[index].cut()
		time.AfterFunc(pauseTime, e.relayLinks[index].heal)
		return nil
	}
}

// generateTermination ends the primary's backends while they are all in the router's pool.
func generateTermination(*rand.Rand) func(*episode, *sessionPair) error {
	return func(e *episode, _ *sessionPair) error {
		if !e.hasPrimary {
			return nil
		}
		if err := e.finishTransactions(); err != nil {
			return err
		}
		e.unpinSessions()
		e.record("termination of the primary's backends")
		for deadline := time.Now().Add(*responseTimeout); e.GetRouterStatus(e.t, 0).Primary.ActiveConnections > 0; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				return errors.New("an idle session without pinning state holds a connection to the primary")
			}
		}
		pgtest.Exec(e.t, e.administrators[0], "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'app'")
		return nil
	}
}
