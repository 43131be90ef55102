package router

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// BenchmarkReadYourWrites times point reads and writes, alone and beside other connections of the role that write 1,000 times a second.
func BenchmarkReadYourWrites(b *testing.B) {
	const writerCount, writeInterval = 4, 4 * time.Millisecond
	const update = "UPDATE item SET name = $2 WHERE id = $1"
	scopes := []string{"session", "pool"}
	c := clustertest.Start(b, clustertest.Options{Fixture: fixture, ReplicaCount: 2, RouterCount: len(scopes), RoutesWrites: true,
		ConfigureNode: func(config *cluster.NodeConfig) {
			if config.Role == cluster.RoleRouter {
				config.Arguments = []string{"--read-your-writes", scopes[config.Index]}
			}
		}})
	for _, hasLoad := range []bool{false, true} {
		for index, scope := range scopes {
			ctx, stopWriters := context.WithCancel(b.Context())
			var writers sync.WaitGroup
			for id := 2; hasLoad && id < 2+writerCount; id++ {
				conn := clustertest.Connect(b, c.Routers[index].DSN())
				writers.Go(func() {
					for tick := time.Tick(writeInterval); ctx.Err() == nil; <-tick {
						if _, err := conn.Exec(b.Context(), update, id, "load"); err != nil {
							b.Error(err)
						}
					}
				})
			}
			for _, hasOwnWrite := range []bool{true, false} {
				b.Run(fmt.Sprintf("load=%t/%s/own_write=%t", hasLoad, scope, hasOwnWrite), func(b *testing.B) {
					conn, durations := clustertest.Connect(b, c.Routers[index].DSN()), map[string][]time.Duration{}
					for count := 0; b.Loop(); count++ {
						time.Sleep(time.Duration(count%20) * time.Millisecond) // Writes arrive at any phase of the replica's batches.
						written, startedAt := fmt.Sprint(time.Now().UnixNano()), time.Now()
						if hasOwnWrite {
							_, err := conn.Exec(b.Context(), update, 1, written)
							testsupport.RequireNoError(b, err)
							durations["write"], startedAt = append(durations["write"], time.Since(startedAt)), time.Now()
						}
						name := pgtest.QueryValue[string](b, conn, "SELECT name FROM item WHERE id = 1 AND (current_setting('slipstream_gateway.is_routed', true) IS NOT NULL)")
						if durations["read"] = append(durations["read"], time.Since(startedAt)); hasOwnWrite && name != written {
							b.Fatalf("read %q after writing %q", name, written)
						}
					}
					for kind, samples := range durations {
						slices.Sort(samples)
						for _, percentile := range []int{50, 99} {
							b.ReportMetric(samples[len(samples)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", kind, percentile))
						}
					}
				})
			}
			stopWriters()
			writers.Wait()
		}
	}
}
