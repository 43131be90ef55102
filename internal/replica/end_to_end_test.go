package replica_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func hasSQLState(err error, codes ...string) bool {
	serverErr, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.Contains(codes, serverErr.Code)
}

func TestShortRelationFileCausesASeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (0)"})
	node := c.Replicas[0]
	for round, testCase := range []struct {
		damage         func(path string) error
		expectedReason string
	}{
		{func(path string) error { return os.Truncate(path, 8192) }, `"item" has 8192 bytes`},
		{os.Remove, `"item" is missing`},
		{func(string) error { return nil }, ""},
	} {
		c.ExecPrimary(t, "INSERT INTO item SELECT $1::int * 10000 + n FROM generate_series(1, 10000) n", round)
		c.WaitUntilCaughtUp(t)
		path := pgtest.QueryValue[string](t, c.ConnectStore(t, 0), "SELECT pg_relation_filepath('public.item')")
		// The shutdown checkpoint may then recycle the WAL that follows the latest periodic record.
		pgtest.Exec(t, c.ConnectStore(t, 0), "SELECT pg_switch_wal()")
		requireNoError(t, node.Stop())
		requireNoError(t, testCase.damage(filepath.Join(node.StoreDirectory(), "data", path)))
		requireNoError(t, node.Start())
		c.AwaitReady(t)
		c.CompareTables(t)
		if reason := c.GetReplicaStatus(t, 0).SeedReason; !strings.Contains(reason, testCase.expectedReason) || (reason == "") != (testCase.expectedReason == "") {
			t.Errorf("round %d: the reason for seeding is %q, expected %q", round, reason, testCase.expectedReason)
		}
	}
}

func TestDamageToARunningStoreCausesASeed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 10000)"})
	node := c.Replicas[0]
	for _, testCase := range []struct {
		damage         func(file *os.File) error
		expectedReason string
	}{
		{func(file *os.File) error { _, err := file.WriteAt(make([]byte, 8192), 3*8192); return err }, `"item" has zeros in page 3`},
		{func(file *os.File) error { return file.Truncate(8192) }, `"item" has 8192 bytes`},
	} {
		path := pgtest.QueryValue[string](t, c.ConnectStore(t, 0), "SELECT pg_relation_filepath('public.item')")
		pgtest.WaitUntil(t, "the table's pages are recorded", func() bool {
			var record struct {
				Files map[string]map[string]any
			}
			content, _ := os.ReadFile(filepath.Join(node.StoreDirectory(), "..", "sizes.json"))
			return json.Unmarshal(content, &record) == nil && record.Files[path]["used_pages"] != nil
		})
		file, err := os.OpenFile(filepath.Join(node.StoreDirectory(), "data", path), os.O_WRONLY, 0)
		requireNoError(t, err)
		requireNoError(t, errors.Join(testCase.damage(file), file.Close()))
		pgtest.WaitUntil(t, "the replica seeds because "+testCase.expectedReason, func() bool {
			return strings.Contains(c.GetReplicaStatus(t, 0).SeedReason, testCase.expectedReason)
		})
		c.AwaitReady(t)
		c.CompareTables(t)
	}
}

// The goal for each delay is 5 s. The test logs them and asserts only the effect.
func TestRevocationOnThePrimaryEndsAccess(t *testing.T) {
	t.Parallel()
	testCases := []struct{ role, grant, revocation, expectedCode string }{
		{"table_grantee", "GRANT SELECT ON item TO %s", "REVOKE SELECT ON item FROM %s", "42501"},
		{"former_member", "GRANT readers TO %s", "REVOKE readers FROM %s", "42501"},
		{"locked", "GRANT readers TO %s", "ALTER ROLE %s NOLOGIN", "28000"},
		{"expired", "GRANT readers TO %s", "ALTER ROLE %s VALID UNTIL '2000-01-01'", "28000"},
		{"dropped", "GRANT readers TO %s", "DROP ROLE %s", "28000"},
		{"disconnected", "GRANT readers TO %s", "REVOKE connectors FROM %s", "28000"},
	}
	fixture := `CREATE TABLE item (id int PRIMARY KEY); CREATE ROLE readers; GRANT SELECT ON item TO readers; CREATE ROLE connectors;
		DO $$ BEGIN EXECUTE format('REVOKE CONNECT ON DATABASE %1$I FROM PUBLIC; GRANT CONNECT ON DATABASE %1$I TO connectors', current_database()); END $$;`
	for _, testCase := range testCases {
		fixture += fmt.Sprintf("CREATE ROLE %s LOGIN PASSWORD 'secret' IN ROLE connectors; %s;", testCase.role, fmt.Sprintf(testCase.grant, testCase.role))
	}
	c := clustertest.Start(t, clustertest.Options{Fixture: fixture})
	for _, testCase := range testCases {
		t.Run(testCase.role, func(t *testing.T) {
			address, err := url.Parse(c.Replicas[0].DSN() + "&options=-cslipstream.max_staleness%3Doff")
			requireNoError(t, err)
			address.User = url.UserPassword(testCase.role, "secret")
			conn := clustertest.Connect(t, address.String())
			pgtest.Exec(t, conn, "SELECT FROM item")

			startTime := time.Now()
			c.ExecPrimary(t, fmt.Sprintf(testCase.revocation, testCase.role))
			// A dropped role can lose its privileges before its session ends.
			pgtest.WaitUntil(t, "the open session fails with SQLSTATE "+testCase.expectedCode, func() bool {
				_, err = conn.Exec(t.Context(), "SELECT FROM item")
				return hasSQLState(err, testCase.expectedCode) || conn.IsClosed()
			})
			t.Logf("access ended after %s: %v", time.Since(startTime).Round(time.Millisecond), err)
			if conn.IsClosed() != (testCase.expectedCode == "28000") {
				t.Errorf("the session is closed: %t, after %v", conn.IsClosed(), err)
			}

			if conn, err = pgx.Connect(t.Context(), address.String()); err == nil {
				defer conn.Close(t.Context())
				_, err = conn.Exec(t.Context(), "SELECT FROM item")
			}
			if !hasSQLState(err, "28000", "28P01", "42501") {
				t.Errorf("a new session got %v, expected a refusal", err)
			}
		})
	}
}
