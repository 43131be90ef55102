package changelog

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
)

// appendRow appends an insert of about 100 bytes, with a serial key, random numbers and short texts.
func appendRow(changes []byte, random *rand.Rand, key uint64) []byte {
	var tuple change.Tuple
	for _, number := range []uint64{key, random.Uint64N(100_000), random.Uint64N(10_000_000), 850_000_000_000_000 + key*25} {
		tuple = tuple.AppendData(binary.BigEndian.AppendUint64(nil, number))
	}
	tuple = tuple.AppendData(fmt.Appendf(nil, "PORT-%03d", random.IntN(500))).AppendData(fmt.Appendf(nil, "PORT-%03d", random.IntN(500)))
	tuple = tuple.AppendData([]byte("confirmed")).AppendNull()
	return (&change.Change{Op: change.OpInsert, Table: 16400, Layout: 0x1234abcd, New: tuple}).AppendTo(changes)
}

// buildTransactions returns 32 MB of distinct changes, far more than the compressor's window.
func buildTransactions(rowCount int) [][]byte {
	random := rand.New(rand.NewPCG(1, 1))
	transactions := make([][]byte, 320_000/rowCount)
	for index := range transactions {
		for row := range rowCount {
			transactions[index] = appendRow(transactions[index], random, uint64(index*rowCount+row))
		}
	}
	return transactions
}

// BenchmarkAppend measures appends through to the synced log.
func BenchmarkAppend(b *testing.B) {
	for _, benchmark := range []struct {
		name     string
		kind     change.Kind
		rowCount int
	}{{"bookings", change.KindCommit, 3}, {"chunks", change.KindChunk, 4096}} {
		transactions := buildTransactions(benchmark.rowCount)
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
