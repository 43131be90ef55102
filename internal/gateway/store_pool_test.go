package gateway

import (
	"context"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/postgres/serverlog"
)

// storePool keeps the servers of finished tests, because initdb takes longer than most tests.
var storePool struct {
	sync.Mutex
	idle     []*pgtest.Server
	cleanups []func()
}

func TestMain(m *testing.M) {
	m.Run()
	for _, cleanup := range slices.Backward(storePool.cleanups) {
		cleanup()
	}
}

// poolOwner makes the directory and the cleanups of pgtest.Start last until TestMain ends.
type poolOwner struct{ testing.TB }

func (poolOwner) Failed() bool { return false }

func (poolOwner) Cleanup(cleanup func()) {
	storePool.Lock()
	defer storePool.Unlock()
	storePool.cleanups = append(storePool.cleanups, cleanup)
}

func (o poolOwner) TempDir() string {
	directory, err := os.MkdirTemp("", "gateway-store-")
	if err != nil {
		o.Fatal(err)
	}
	o.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

// acquireStore returns a server with an empty database and no roles, for the exclusive use of t.
func acquireStore(t testing.TB) *pgtest.Server {
	t.Helper()
	server := takeIdleStore()
	if server == nil {
		server = pgtest.Start(poolOwner{t}, map[string]string{
			"max_prepared_transactions": "2", "max_connections": "400", "log_min_messages": "log",
			"log_min_error_statement": "panic", "log_line_prefix": serverlog.FixedSettings["log_line_prefix"],
		})
	} else {
		resetStore(t, server)
	}
	t.Cleanup(func() {
		if t.Failed() {
			log, _ := os.ReadFile(server.LogPath())
			t.Logf("end of the PostgreSQL log:\n%s", log[max(0, len(log)-3000):])
			return
		}
		storePool.Lock()
		defer storePool.Unlock()
		storePool.idle = append(storePool.idle, server)
	})
	return server
}

func takeIdleStore() (server *pgtest.Server) {
	storePool.Lock()
	defer storePool.Unlock()
	if len(storePool.idle) > 0 {
		server, storePool.idle = storePool.idle[0], storePool.idle[1:]
	}
	return server
}

func resetStore(t testing.TB, server *pgtest.Server) {
	t.Helper()
	conn, err := server.Connect(t.Context(), "template1", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(context.Background())
	database := pgx.Identifier{pgtest.Database}.Sanitize()
	pgtest.Exec(t, conn, "DROP DATABASE "+database+" WITH (FORCE)")
	pgtest.Exec(t, conn, "CREATE DATABASE "+database)
	pgtest.Exec(t, conn, `ALTER ROLE CURRENT_USER PASSWORD NULL;
		DO $$ DECLARE created regrole; BEGIN
			FOR created IN SELECT oid FROM pg_roles WHERE oid >= 16384 LOOP EXECUTE 'DROP ROLE ' || created; END LOOP;
		END $$`)
}
