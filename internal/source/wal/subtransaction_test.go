package wal

import (
	"math/rand/v2"
	"testing"
)

func TestSubtransactionIndexEqualsMap(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	index, expected := subtransactionIndex{groups: map[uint32]*member{}}, map[uint32]*transaction{}
	var tops [5]transaction
	// The ids wrap around.
	const firstXID, xidCount = 1<<32 - 1000, 2000
	for offset := range uint32(xidCount) {
		top := &tops[random.IntN(len(tops))]
		if random.IntN(40) > 0 {
			index.add(top, getGroup(firstXID+offset))
			expected[offset] = top
			continue
		}
		index.removeAll(top)
		for checked := range uint32(xidCount) {
			if expected[checked] == top {
				delete(expected, checked)
			}
			if index.findTop(firstXID+checked) != expected[checked] {
				t.Fatalf("id %d has the wrong top level", firstXID+checked)
			}
		}
	}
	for top := range tops {
		index.removeAll(&tops[top])
	}
	if len(index.groups) != 0 {
		t.Fatalf("%d groups remain after every transaction has ended", len(index.groups))
	}
}
