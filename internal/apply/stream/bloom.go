package stream

// Each level of a bloomFilter is bloomGrowth times as large as the one before. All together have at most 45 MB,
// and about 1% of false positives up to 16M elements. Beyond that the last level saturates.
const (
	minBloomWords, maxBloomWords = 1 << 10, 1 << 22
	bloomGrowth                  = 4
	elementsPerBloomWord         = 3
)

// bloomFilter is a scalable Bloom filter with four bits of one word for each element.
type bloomFilter struct {
	levels [][]uint64
	// lastCount is the number of elements in the last level.
	lastCount int
}

// locateHash returns an element's word in a level, and its bits in that word.
func locateHash(level []uint64, hash uint64) (word *uint64, mask uint64) {
	hash = (hash ^ hash>>30) * 0xBF58476D1CE4E5B9 // The finalizer of SplitMix64.
	hash = (hash ^ hash>>27) * 0x94D049BB133111EB
	hash ^= hash >> 31
	return &level[hash>>24&uint64(len(level)-1)], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f *bloomFilter) addHash(hash uint64) {
	if len(f.levels) == 0 {
		f.levels = [][]uint64{make([]uint64, minBloomWords)}
	}
	if size := len(f.levels[len(f.levels)-1]); f.lastCount >= elementsPerBloomWord*size && size < maxBloomWords {
		f.levels, f.lastCount = append(f.levels, make([]uint64, bloomGrowth*size)), 0
	}
	word, mask := locateHash(f.levels[len(f.levels)-1], hash)
	*word |= mask
	f.lastCount++
}

func (f *bloomFilter) mayContain(hash uint64) bool {
	for _, level := range f.levels {
		if word, mask := locateHash(level, hash); *word&mask == mask {
			return true
		}
	}
	return false
}
