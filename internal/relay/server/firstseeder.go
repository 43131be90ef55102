package server

import (
	"slices"
	"sync"
)

// seederQueue has the gateway address of each open hold, oldest first. While a following relay has no serving replica,
// only the first of them seeds from beyond it, so that the store crosses the link between the relays once.
type seederQueue struct {
	mutex     sync.Mutex
	addresses []string
}

// add returns the first address unless that is address, and the function that ends this hold.
// An address keeps its position while any of its holds is open.
func (q *seederQueue) add(address string) (firstAddress string, remove func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.addresses, address)
	if index < 0 {
		index = len(q.addresses)
	}
	if q.addresses = slices.Insert(q.addresses, index, address); index > 0 {
		firstAddress = q.addresses[0]
	}
	return firstAddress, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		index := slices.Index(q.addresses, address)
		q.addresses = slices.Delete(q.addresses, index, index+1)
	}
}
