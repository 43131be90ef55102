package changelog

import (
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
)

// BenchmarkAppend measures appends through to the synced log.
func BenchmarkAppend(b *testing.B) {
	for _, benchmark := range []struct {
		name     string
		kind     change.Kind
		rowCount int
	}{{"bookings", change.KindCommit, 3}, {"chunks", change.KindChunk, 4096}} {
		transactions := logtest.BuildTransactions(benchmark.rowCount)
		b.Run(benchmark.name, func(b *testing.B) {
			log := newTestLog(b, 1, Options{RetentionBytes: 512 << 20})
			b.SetBytes(int64(len(transactions[0])))
			b.ReportAllocs()
			b.ResetTimer()
			for index := range b.N {
				record := change.Record{
					Kind: benchmark.kind, Position: logtest.StartPosition + change.Position(index+1)*400, Changes: transactions[index%len(transactions)],
					Stream: 1, FirstIndex: uint64(index * benchmark.rowCount), EndIndex: uint64((index + 1) * benchmark.rowCount),
				}
				if err := log.Append(&record); err != nil {
					b.Fatal(err)
				}
			}
			log.sync()
			b.StopTimer()
			status := log.GetStatus()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "records/s")
			b.ReportMetric(float64(b.N*benchmark.rowCount)/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64(status.RawBytes)/float64(status.Published.Offset), "compression")
		})
	}
}

// BenchmarkOpen measures recovery, which verifies the whole log, from the page cache.
func BenchmarkOpen(b *testing.B) {
	log, transactions := newTestLog(b, 1, Options{}), logtest.BuildTransactions(240)
	for index := 0; log.getPublishedOffset() < 256<<20; index++ {
		log.appendRecords(change.Record{Kind: change.KindCommit, Position: logtest.StartPosition + change.Position(index+1), Changes: transactions[index%len(transactions)]})
	}
	log.sync()
	b.SetBytes(log.GetStatus().DiskBytes)
	for b.Loop() {
		log.reopen()
	}
}
