package clients

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// BenchmarkReadYourWrites measures the latency of a min_lsn read that starts right after its write.
func BenchmarkReadYourWrites(b *testing.B) {
	cluster := clustertest.Start(b, clustertest.Options{Fixture: fixture})
	primary := cluster.ConnectPrimary(b)
	replica := clustertest.Connect(b, parseEndpoint(b, cluster.Replicas[0].DSN()).getURL())
	// A rolled-back write leaves the insert position past the last commit.
	for name, trailingSQL := range map[string]string{"at-commit": "", "past-commit": "BEGIN; INSERT INTO note VALUES ('', 0); ROLLBACK"} {
		number := 0
		b.Run(name, func(b *testing.B) {
			var latencies []time.Duration
			for b.Loop() {
				number++
				position := writeNote(b, primary, name, number)
				if trailingSQL != "" {
					pgtest.Exec(b, primary, trailingSQL)
					position = pgtest.QueryValue[string](b, primary, getPositionSQL)
				}
				batch, found := &pgx.Batch{}, 0
				batch.Queue(requirementSQL, position)
				batch.Queue(countNotesSQL+" AND number = $2", name, number).QueryRow(func(row pgx.Row) error { return row.Scan(&found) })
				startedAt := time.Now()
				if err := replica.SendBatch(b.Context(), batch).Close(); err != nil || found != 1 {
					b.Fatalf("read of write %d: got %d rows, %v", number, found, err)
				}
				latencies = append(latencies, time.Since(startedAt))
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
