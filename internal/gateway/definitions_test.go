package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestDefinitionsAreLoadedInBatchesAndAsBytes(t *testing.T) {
	t.Parallel()
	store := acquireStore(t)
	admin := store.Open(t)
	pgtest.Exec(t, admin, "CREATE DATABASE legacy TEMPLATE template0 ENCODING SQL_ASCII LOCALE 'C'")
	defer pgtest.Exec(t, admin, "DROP DATABASE legacy WITH (FORCE)")
	conn, err := pgx.Connect(t.Context(), store.DSN("legacy"))
	testsupport.RequireNoError(t, err)
	pgtest.Exec(t, conn, fmt.Sprintf(`CREATE SCHEMA slipstream; CREATE TABLE slipstream.table_state (store_oid oid, is_leaf boolean, state text);
		CREATE ROLE slipstream_superusers;
		CREATE FUNCTION slipstream.list_unavailable_objects(OUT kind text, OUT function_oid oid, OUT name text, OUT library text)
			LANGUAGE sql AS $$SELECT 'missing', 0::oid, 'absent', ''$$;
		DO $$ BEGIN FOR number IN 1..%d LOOP
			EXECUTE format('CREATE FUNCTION fee_%%s%%s() RETURNS text LANGUAGE sql SET app.label = %%2$L AS $f$SELECT ''xmin %%2$s''$f$', number, chr(252));
		END LOOP; END $$`, 2*definitionBatchSize+1))
	testsupport.RequireNoError(t, conn.Close(t.Context()))

	source := newCatalog(func() (StoreAddress, error) {
		return StoreAddress{SocketPath: store.SocketPath(), Database: "legacy", Superuser: "postgres"}, nil
	})
	defer source.close()
	cache := newDefinitionCache(source)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for range 2 {
		if _, err := cache.loadIndex(ended, 1); !errors.Is(err, context.Canceled) {
			t.Fatalf("a canceled load returned %v, expected it to end after one batch", err)
		}
	}
	index, err := cache.loadIndex(ended, 1)
	testsupport.RequireNoError(t, err)
	if index.getEffects(statement.AppendWords(nil, "fee_1"))&readsUnreplicatedData == 0 {
		t.Error("the index lacks the traits of a function of the first batch")
	}
}

func TestDefinitionsAreLoadedAfterTimeouts(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(fmt.Sprintf(`CREATE VIEW large AS SELECT '%s' AS padding, xmin AS version, set_config('slipstream.min_lsn', '0/1', true), pg_last_wal_receive_lsn() FROM counter`,
		strings.Repeat("x", 1<<20)))
	source := newCatalog(r.server.config.Store)
	defer source.close()
	cache := newDefinitionCache(source)
	cache.batchTimeout = time.Millisecond
	pgtest.WaitUntil(t, "the definitions are loaded", func() bool {
		_, err := cache.loadIndex(t.Context(), 1)
		return err == nil
	})
	const expected = readsUnreplicatedData | changesSettings | namesRequirement | readsReplicaState
	if found := cache.getIndex(1).getEffects(statement.AppendWords(nil, "large")); found&expected != expected {
		t.Errorf("the large view has the traits %b, expected at least %b", found, expected)
	}
}
