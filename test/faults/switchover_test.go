package faults_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/lab/workload"
	"slipstream/internal/notify"
	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

var (
	switchoverRate         = flag.Float64("switchover-rate", 200, "bookings per second in TestRepeatedSwitchovers")
	switchoverRowCount     = flag.Int64("switchover-rows", 20_000, "rows of the transaction that is open at each switchover")
	switchoverReplicaCount = flag.Int("switchover-replicas", 2, "replicas, of which the first is behind a following relay")
	switchoverLoadDuration = flag.Duration("switchover-load-duration", 0, "load before and after each switchover; if set, the servers get the settings of a benchmark")
)

// switchoverCluster has two relays whose DSN lists a primary, its standby and a host that never answers, and a relay that follows them.
type switchoverCluster struct {
	*clustertest.Cluster
	primary, standby *pgtest.Server
	workload         *workload.Workload
}

func startSwitchoverCluster(t *testing.T, source string) *switchoverCluster {
	settings, storeSettings := map[string]string{"hot_standby_feedback": "on"}, map[string]string{}
	if *switchoverLoadDuration > 0 {
		storeSettings = postgres.DeriveMemorySettings(*switchoverReplicaCount + 2)
		storeSettings["wal_buffers"] = "64MB"
		maps.Copy(settings, storeSettings)
		maps.Copy(settings, map[string]string{"max_wal_size": "8GB", "max_slot_wal_keep_size": "16GB", "wal_init_zero": "off"})
	}
	c := &switchoverCluster{primary: pgtest.StartPrimary(t, settings)}
	if version := c.primary.Installation().MajorVersion; source == "pgoutput" && version < 16 {
		t.Skipf("PostgreSQL %d has no logical slots on standbys", version)
	}
	dataset := workload.Dataset{ShipmentCount: *switchoverRowCount, CustomerCount: max(1000, int(2.5**switchoverRate))}
	testsupport.RequireNoError(t, dataset.Create(t.Context(), c.primary.TCPDSN(), 1, false))
	c.workload, c.standby = workload.New(dataset, 0.6, 1), c.primary.StartStandby(t, settings)
	silentHost, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { silentHost.Close() })

	var relayAddresses []string
	c.Cluster = clustertest.Start(t, clustertest.Options{
		Source: source, PrimaryDSN: c.primary.TCPDSN(), RelayCount: 3, ReplicaCount: *switchoverReplicaCount, StoreSettings: storeSettings,
		ConfigureNode: func(config *cluster.NodeConfig) {
			config.PrimaryDSN = pgtest.FormatDSN(silentHost.Addr().(*net.TCPAddr).Port, c.primary.Port(), c.standby.Port())
			switch {
			case config.Role == cluster.RoleRelay:
				if relayAddresses = append(relayAddresses, config.ListenAddress); config.Index == 2 {
					config.RelayAddresses = relayAddresses[:2]
				}
			case config.Index == 0:
				config.RelayAddresses = relayAddresses[2:]
			default:
				config.RelayAddresses = relayAddresses[:2]
			}
		},
	})
	return c
}

func (c *switchoverCluster) waitUntilStandbyIsReady(t *testing.T) {
	expected := admin.StandbyStatus{Address: fmt.Sprintf("127.0.0.1:%d", c.standby.Port()), Ready: true}
	standby := c.standby.Open(t)
	pgtest.WaitUntil(t, "the standby has one slot for each relay", func() bool {
		return slices.Contains(c.GetRelayStatus(t, 0).Standbys, expected) && slices.Contains(c.GetRelayStatus(t, 1).Standbys, expected) &&
			pgtest.QueryValue[int](t, standby, "SELECT count(*) FROM pg_replication_slots") == 2
	})
}

// startBookings returns a function that stops them and returns the achieved rate. A shutdown of the primary ends them too.
func (c *switchoverCluster) startBookings(t *testing.T) (stop func() float64) {
	ctx, cancel := context.WithCancel(t.Context())
	var committed atomic.Int64
	duration, dsn := make(chan time.Duration, 1), c.primary.DSN(pgtest.Database)
	go func() {
		startTime := time.Now()
		_ = c.workload.RunBookings(ctx, dsn, workload.Bookings{Rate: *switchoverRate, Committed: &committed})
		duration <- time.Since(startTime)
	}()
	pgtest.WaitUntil(t, "a booking has committed", func() bool { return committed.Load() > 0 })
	return func() float64 {
		cancel()
		seconds := (<-duration).Seconds()
		return float64(committed.Load()) / seconds
	}
}

// measureRecovery reads from each replica with the default max_staleness of 2 s, for at least the load's duration.
// It returns the time from promotionTime until the last replica has stopped refusing reads and shows a commit of the new primary.
func (c *switchoverCluster) measureRecovery(t *testing.T, promotionTime time.Time) time.Duration {
	position := pgtest.QueryValue[string](t, c.primary.Open(t), "SELECT pg_current_wal_insert_lsn()::text")
	ctx, cancel := context.WithTimeout(t.Context(), *switchoverLoadDuration+clustertest.Timeout)
	defer cancel()
	durations := make([]time.Duration, len(c.Replicas))
	var readers errgroup.Group
	for index, replica := range c.Replicas {
		readers.Go(func() (err error) {
			for isCurrent := false; !isCurrent || time.Since(promotionTime) < *switchoverLoadDuration; {
				if !notify.Sleep(ctx, 50*time.Millisecond) {
					return fmt.Errorf("%s has not recovered: %w", replica.Name, err)
				}
				wasCurrent := isCurrent
				isCurrent, err = workload.QueryValue[bool](ctx, replica.DSN(), "SELECT slipstream.position() >= $1::text::pg_lsn", position)
				if !wasCurrent {
					durations[index] = time.Since(promotionTime)
				}
			}
			return nil
		})
	}
	testsupport.RequireNoError(t, readers.Wait())
	return slices.Max(durations)
}

// Each switchover aborts a large transaction that replicas are applying. The second one is a switch back, during which a relay is down.
func TestRepeatedSwitchoversNeedNoSeed(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startSwitchoverCluster(t, source)
		stopBookings := c.startBookings(t)
		time.Sleep(*switchoverLoadDuration)
		for round := range 3 {
			c.waitUntilStandbyIsReady(t)
			pgtest.Exec(t, c.primary.Open(t), "BEGIN; UPDATE freight.shipment SET amount_cents = -1")
			if round == 1 {
				c.Relays[0].Kill()
			}
			c.primary.Stop()
			rate := stopBookings()
			c.standby.Promote(t)
			promotionTime := time.Now()
			c.primary, c.standby, c.PrimaryDSN = c.standby, c.primary, c.standby.TCPDSN()
			stopBookings = c.startBookings(t)
			t.Logf("switchover=%d booking_rate=%.0f recovery_s=%.2f", round+1, rate, c.measureRecovery(t, promotionTime).Seconds())
			c.standby.StartAsStandbyOf(t, c.primary)
			if round == 1 {
				// Only a slot keeps the WAL that this relay needs through these checkpoints.
				c.waitUntilOtherSlotAdvances(t)
				testsupport.RequireNoError(t, c.Relays[0].Start())
			}
			c.AwaitReady(t)
			for index, relay := range c.Relays {
				if status := c.GetRelayStatus(t, index); status.LogRestarts != 0 {
					t.Fatalf("%s started a new log: %s", relay.Name, status.LogRestartReason)
				}
			}
		}
		stopBookings()
		c.CompareTables(t)
		for index, replica := range c.Replicas {
			if status := c.GetReplicaStatus(t, index); status.SeedCount != 1 {
				t.Errorf("%s seeded %d times: %s", replica.Name, status.SeedCount, status.SeedReason)
			}
		}
	})
}

// waitUntilOtherSlotAdvances makes the primary remove its present WAL, unless the slot of the first relay retains it.
func (c *switchoverCluster) waitUntilOtherSlotAdvances(t *testing.T) {
	conn := c.primary.Open(t)
	pgtest.Exec(t, conn, "SELECT pg_switch_wal()")
	position := pgtest.QueryValue[string](t, conn, "SELECT pg_current_wal_insert_lsn()::text")
	pgtest.WaitUntil(t, "the second relay's slot has passed "+position, func() bool {
		hasPassed := pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE active AND restart_lsn > $1::text::pg_lsn)", position)
		pgtest.Exec(t, conn, "CHECKPOINT; SELECT pg_sleep(0.2)")
		return hasPassed
	})
}
