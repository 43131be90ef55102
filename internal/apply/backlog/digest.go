package backlog

import (
	"hash/crc32"

	"slipstream/internal/change"
	"slipstream/internal/rangeset"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Digest identifies a sequence of changes, however it is divided into chunks.
type Digest struct {
	ChangeCount uint64
	// The two polynomials are coprime, so together they are a checksum of 64 bits.
	Castagnoli, IEEE uint32
}

// AddChunk appends those changes of a chunk with indexes that are not in voided.
func (d *Digest) AddChunk(encoded []byte, indexes rangeset.Range[uint64], voided rangeset.Set[uint64]) error {
	surviving, err := removeVoided(encoded, indexes, voided)
	d.ChangeCount += voided.CountMissing(indexes)
	d.Castagnoli, d.IEEE = crc32.Update(d.Castagnoli, castagnoliTable, surviving), crc32.Update(d.IEEE, crc32.IEEETable, surviving)
	return err
}

// removeVoided returns encoded itself if voided has none of its indexes.
func removeVoided(encoded []byte, indexes rangeset.Range[uint64], voided rangeset.Set[uint64]) (surviving []byte, _ error) {
	if voided = voided.Intersect(indexes); len(voided) == 0 {
		return encoded, nil
	}
	var decoded change.Change
	for index := indexes.Start; len(encoded) > 0; index++ {
		rest, err := decoded.Decode(encoded)
		if err != nil {
			return nil, err
		}
		if !voided.Contains(index) {
			surviving = append(surviving, encoded[:len(encoded)-len(rest)]...)
		}
		encoded = rest
	}
	return surviving, nil
}
