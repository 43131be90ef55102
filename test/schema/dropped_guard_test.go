package schema

import (
	"context"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// A guard is a statistics object, and DROP STATISTICS does not exclude a session that is planning a statement on its table.
func TestGuardIsDroppedWhileStatementsArePlanned(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY, amount int); INSERT INTO item VALUES (1, 0)"})
	store, reader := c.ConnectStore(t, 0), connectReplica(t, c)
	stop := repeatInBackground(t, func(ctx context.Context) error {
		_, err := store.Exec(ctx, `DO $$ BEGIN FOR round IN 1..100 LOOP
			SET LOCAL synchronous_commit = off; CREATE STATISTICS public.guard ON (amount + 1) FROM public.item; COMMIT;
			SET LOCAL synchronous_commit = off; DROP STATISTICS public.guard; COMMIT; END LOOP; END $$`)
		return err
	})
	for range 1000 {
		if _, err := reader.Exec(t.Context(), "SELECT FROM item a, item b, item c"); err != nil && pgtest.GetSQLState(err) != "40001" {
			t.Fatalf("a read failed with %v, expected an answer or SQLSTATE 40001", err)
		}
	}
	stop()
}
