package seeding

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/seed"
	"slipstream/internal/seed/scan"
	"slipstream/internal/store"
)

// The peer's store commits a truncation after the seed's snapshot, and its replica publishes nothing, as during a series of DDL on pgoutput.
func TestSeedDoesNotTakeAPeersUnpublishedTruncationForAnEmptyTable(t *testing.T) {
	t.Parallel()
	c := testCluster{clustertest.Start(t, clustertest.Options{Fixture: "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item SELECT generate_series(1, 100)"}), t}
	target, err := postgres.Open(postgres.Config{
		Installation: c.Installation, Directory: t.TempDir(), Superuser: store.Superuser, Settings: clustertest.GetSmallSettings(map[string]string{"fsync": "off"}),
	})
	c.require(err)
	t.Cleanup(func() { target.Kill(); _ = target.Close() })
	c.require(errors.Join(target.Initialize(t.Context()), target.OverrideSettings(seed.ListServerSettings()), target.Start(t.Context())))

	peerStore := c.ConnectStore(t, 0)
	truncateOnPeer := sync.OnceFunc(func() {
		c.require(c.Relays[0].Signal(syscall.SIGSTOP))
		// The rest of the log reaches the peer, and is published, within the interval of a few heartbeats.
		peer := clustertest.Connect(t, c.Replicas[0].DSN())
		pgtest.WaitUntil(t, "the peer is stale", func() bool {
			_, err := peer.Exec(t.Context(), "SET LOCAL slipstream.max_staleness = '500ms'; SET LOCAL slipstream.wait_timeout = '1ms'; SELECT 1")
			return pgtest.GetSQLState(err) == "72000"
		})
		pgtest.Exec(t, peerStore, "BEGIN READ WRITE; SELECT slipstream.truncate_table('public.item'::regclass), slipstream.guard_change('public.item'::regclass); COMMIT")
	})
	var hasReadPeer bool
	config := seed.Config{
		PrimaryDSN: c.PrimaryDSN, DataDirectory: target.DataDirectory(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		ListPeers: func(context.Context) []string { return []string{c.Replicas[0].ListenAddress} },
		ConnectStore: func(ctx context.Context, database string) (*pgx.Conn, error) {
			return store.ConnectSuperuser(ctx, target, database, nil)
		},
		AdmitSnapshot: func(snapshot *scan.Snapshot) error {
			if isPeer := snapshot.PrimaryStartTime.IsZero(); isPeer {
				hasReadPeer = true
				truncateOnPeer()
			}
			return nil
		},
	}
	var result seed.Result
	pgtest.WaitUntil(t, "a seed has begun with the peer", func() bool {
		result, err = seed.Run(t.Context(), config)
		c.require(err)
		return hasReadPeer
	})
	conn, err := config.ConnectStore(t.Context(), result.Database)
	c.require(err)
	defer conn.Close(t.Context())
	if count := pgtest.QueryValue[int](t, conn, "SELECT count(*) FROM public.item"); count != 100 {
		t.Errorf("the seeded table has %d rows, expected 100", count)
	}
}
