package router

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"
)

// openIdlePrimaryConnections fills a set with one connection for each element of hasSequenceReader, the longest idle first.
func openIdlePrimaryConnections(hasSequenceReader ...bool) (*connectionSet, []*connection) {
	set, shared, now := &connectionSet{limit: len(hasSequenceReader), isSticky: true}, &pool{}, time.Unix(0, 0)
	shared.sessionCount.Store(int64(set.limit))
	var connections []*connection
	for _, isReader := range hasSequenceReader {
		socket, peer := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, peer) }()
		opened := &connection{socket: socket, conn: socket, backend: &primaryBackend{hasSequenceReader: isReader}}
		set.acquire(&claim{pool: shared, mayOpen: true}, now)
		set.adopt(opened, shared, now)
		set.release(opened, now)
		connections = append(connections, opened)
	}
	return set, connections
}

func listOpenIndexes(connections []*connection) (indexes []int) {
	for index, c := range connections {
		if c.conn != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestUnusedPrimaryConnectionsAreClosed(t *testing.T) {
	set, connections := openIdlePrimaryConnections(true, false, false, false, false, false, false, false)
	if set.closeUnused(time.Unix(0, 0).Add(idleConnectionTimeout)); len(listOpenIndexes(connections)) != len(connections) {
		t.Error("a connection is closed before the timeout")
	}
	set.closeUnused(time.Unix(1, 0).Add(idleConnectionTimeout))
	if open := listOpenIndexes(connections); !slices.Equal(open, []int{0, 7}) {
		t.Errorf("the connections %v are open", open)
	}
}

func TestBackendOfSequenceReaderIsClosedLast(t *testing.T) {
	set, connections := openIdlePrimaryConnections(true, false, false)
	for _, expected := range [][]int{{0, 2}, {0}, nil} {
		if granted, isGranted := set.acquire(&claim{pool: &pool{}, state: &sessionState{}, mayOpen: true}, time.Unix(1, 0)); granted != nil || !isGranted {
			t.Fatal("the claim has got no slot")
		}
		if open := listOpenIndexes(connections); !slices.Equal(open, expected) {
			t.Errorf("the connections %v are open, expected %v", open, expected)
		}
	}
}
