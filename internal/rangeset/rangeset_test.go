package rangeset

import (
	"math/bits"
	"math/rand/v2"
	"testing"
)

func TestSetMatchesABitmap(t *testing.T) {
	const valueCount = 32
	random := rand.New(rand.NewPCG(1, 2))
	toBitmap := func(set ...Range[uint64]) (bitmap uint64) {
		for _, element := range set {
			bitmap |= 1<<element.End - 1<<element.Start
		}
		return bitmap
	}
	assertSet := func(operation string, set Set[uint64], expected uint64) {
		for index, element := range set {
			if element.End <= element.Start || index > 0 && element.Start <= set[index-1].End {
				t.Fatalf("%s: %v has an empty or an adjacent range", operation, set)
			}
		}
		if toBitmap(set...) != expected {
			t.Fatalf("%s: %v; expected the bitmap %b", operation, set, expected)
		}
	}
	drawRange := func(maxLength uint64) Range[uint64] {
		start := random.Uint64N(valueCount)
		return NewRange(start, min(valueCount, start+random.Uint64N(maxLength+1)))
	}
	for range 500 {
		var set Set[uint64]
		var expected uint64
		for range 12 {
			added, bounds := drawRange(4), drawRange(valueCount)
			set.Add(added)
			expected |= toBitmap(added)
			missing := toBitmap(bounds) &^ expected
			assertSet("Add", set, expected)
			assertSet("Intersect", set.Intersect(bounds), toBitmap(bounds)&expected)
			assertSet("Complement", set.Complement(bounds), missing)
			getFirst := func(all Set[uint64]) uint64 { return toBitmap(all[:min(len(all), 1)]...) }
			if toBitmap(set.FindFirst(bounds)) != getFirst(set.Intersect(bounds)) || toBitmap(set.FindFirstMissing(bounds)) != getFirst(set.Complement(bounds)) {
				t.Fatalf("FindFirst or FindFirstMissing is wrong for %v in %v", bounds, set)
			}
			if set.CountMissing(bounds) != uint64(bits.OnesCount64(missing)) || set.Contains(bounds.Start) != (expected>>bounds.Start&1 == 1) {
				t.Fatalf("CountMissing or Contains is wrong for %v in %v", bounds, set)
			}
		}
	}
}
