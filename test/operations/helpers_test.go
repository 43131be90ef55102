// Package operations tests the operator's commands and the files in deploy/ against real processes.
package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

const deployDirectory = "../../deploy"

const accountFixture = `
	CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL, note text);
	INSERT INTO account SELECT i, 0, md5(i::text) FROM generate_series(1, 20000) i;
	CREATE TABLE entry (id bigserial PRIMARY KEY, amount int NOT NULL);`

// transferSQL keeps the sum of the balances equal to the sum of the entries.
const transferSQL = `
	WITH inserted AS (INSERT INTO entry (amount) VALUES (1 + random() * 9) RETURNING amount)
	UPDATE account SET balance = balance + amount FROM inserted WHERE id = (SELECT 1 + (random() * 50)::int)`

type commandResult struct {
	status         int
	stdout, stderr string
}

func runSlipstream(t *testing.T, arguments ...string) commandResult {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, clustertest.BuildExecutable(t), arguments...)
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return commandResult{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// requirePrograms skips the test unless every program is installed.
func requirePrograms(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			t.Skip(err)
		}
	}
}

// expectOutput runs a command and checks its exit status, and that its output has each of the texts.
func expectOutput(t *testing.T, arguments []string, status int, texts ...string) {
	t.Helper()
	result := runSlipstream(t, arguments...)
	for _, text := range append(texts, "") {
		if result.status != status || !strings.Contains(result.stdout+result.stderr, text) {
			t.Fatalf("%s: status %d, expected %d and %q in:\n%s%s", arguments, result.status, status, text, result.stdout, result.stderr)
		}
	}
}

func runJSON[T any](t *testing.T, status int, arguments ...string) (output T) {
	t.Helper()
	result := runSlipstream(t, append(arguments, "--json")...)
	if err := json.Unmarshal([]byte(result.stdout), &output); err != nil || result.status != status {
		t.Fatalf("%s: status %d, expected %d (%v):\n%s%s", arguments, result.status, status, err, result.stdout, result.stderr)
	}
	return output
}

// repeater calls a function until it is stopped, and fails the test at its first error.
type repeater struct {
	count     atomic.Int64
	isStopped atomic.Bool
	running   sync.WaitGroup
}

func startRepeater(t *testing.T, run func() error) *repeater {
	r := &repeater{}
	r.running.Go(func() {
		for ; !r.isStopped.Load(); r.count.Add(1) {
			if err := run(); err != nil {
				t.Errorf("after %d repetitions: %v", r.count.Load(), err)
				r.isStopped.Store(true)
			}
		}
	})
	t.Cleanup(r.stop)
	return r
}

func (r *repeater) stop() {
	r.isStopped.Store(true)
	r.running.Wait()
}

func (r *repeater) waitForMore(t *testing.T, count int64) {
	t.Helper()
	target := r.count.Load() + count
	pgtest.WaitUntil(t, "the load continues", func() bool { return r.count.Load() >= target || r.isStopped.Load() })
}

// startWrites repeats sql on the primary.
func startWrites(t *testing.T, c *clustertest.Cluster, sql string) *repeater {
	conn := c.ConnectPrimary(t)
	pgtest.Exec(t, conn, "SET synchronous_commit = off")
	return startRepeater(t, func() error {
		_, err := conn.Exec(context.Background(), sql+"; SELECT pg_sleep(0.001)")
		return err
	})
}

func checkInvariant(conn *pgx.Conn) error {
	var difference int64
	err := conn.QueryRow(context.Background(),
		"SELECT (SELECT sum(balance) FROM account WHERE id <= 51) - (SELECT coalesce(sum(amount), 0) FROM entry)").Scan(&difference)
	if err == nil && difference != 0 {
		err = fmt.Errorf("the balances and the entries differ by %d", difference)
	}
	return err
}

// checkInvariantDuringCopy also accepts the refusals of a table that is being copied or was replaced.
func checkInvariantDuringCopy(conn *pgx.Conn) error {
	if err := checkInvariant(conn); pgtest.GetSQLState(err) != "55000" && pgtest.GetSQLState(err) != "40001" {
		return err
	}
	return nil
}

// connectStore connects to a replica's store, past the gateway, to damage it.
func connectStore(t *testing.T, c *clustertest.Cluster, index int) *pgx.Conn {
	t.Helper()
	conn := c.ConnectStore(t, index)
	pgtest.Exec(t, conn, "SET session_replication_role = replica; SET default_transaction_read_only = off")
	return conn
}

func readDeployFile(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(deployDirectory, name))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}
