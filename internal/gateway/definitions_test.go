package gateway

import (
	"context"
	"errors"
	"fmt"
	"testing"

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
	pgtest.Exec(t, conn, fmt.Sprintf(`CREATE SCHEMA slipstream;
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
	if index.getTraits(statement.AppendWords(nil, "fee_1"))&readsUnreplicatedData == 0 {
		t.Error("the index lacks the traits of a function of the first batch")
	}
}
