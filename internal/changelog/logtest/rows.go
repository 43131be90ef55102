package logtest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"slipstream/internal/change"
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

// BuildTransactions returns groups of rowCount encoded rows. Together they are 32 MB, far more than the compressor's window.
func BuildTransactions(rowCount int) [][]byte {
	random := rand.New(rand.NewPCG(1, 1))
	transactions := make([][]byte, 320_000/rowCount)
	for index := range transactions {
		for row := range rowCount {
			transactions[index] = appendRow(transactions[index], random, uint64(index*rowCount+row))
		}
	}
	return transactions
}
