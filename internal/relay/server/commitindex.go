package server

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"

	"slipstream/internal/change"
	"slipstream/internal/relay"
	"slipstream/internal/relay/wire"
)

// maxIndexedCommits bounds the index. Half of it always remains, which is 3 s at 40,000 commits a second.
const maxIndexedCommits = 1 << 18

// commitIndex has the transaction ids of the log's newest commits, which the log itself omits.
type commitIndex struct {
	mutex sync.Mutex
	// commits are those with changes after start, in order.
	start       change.Position
	commits     []indexedCommit
	openStreams map[uint32]bool
}

type indexedCommit struct {
	position change.Position
	xid      uint32
}

// reset begins anew at the end of the log.
func (x *commitIndex) reset(end change.Position) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.start, x.commits, x.openStreams = end, x.commits[:0], map[uint32]bool{}
}

// addRecord takes each record of the log after reset.
func (x *commitIndex) addRecord(record *change.Record) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	xid := uint32(record.Stream)
	switch record.Kind {
	case change.KindChunk:
		x.openStreams[xid] = true
	case change.KindStreamAbort, change.KindStreamCommit:
		delete(x.openStreams, xid)
	}
	switch {
	case record.Kind != change.KindCommit && record.Kind != change.KindStreamCommit:
	case xid == 0: // It came from another relay.
		x.start, x.commits = record.Position, x.commits[:0]
	default:
		if len(x.commits) == maxIndexedCommits {
			x.start = x.commits[maxIndexedCommits/2-1].position
			x.commits = slices.Delete(x.commits, 0, maxIndexedCommits/2)
		}
		x.commits = append(x.commits, indexedCommit{record.Position, xid})
	}
}

// findPosition returns the position whose state snapshot shows, or 0 if there is none or that is not certain.
// The index must have every commit that snapshot sees.
func (x *commitIndex) findPosition(snapshot *change.Snapshot) (change.Position, error) {
	running := map[uint32]bool{}
	for _, xid := range snapshot.Running {
		running[xid] = true
	}
	isVisible := func(xid uint32) bool { return int32(xid-snapshot.NextXID) < 0 && !running[xid] }

	x.mutex.Lock()
	defer x.mutex.Unlock()
	if snapshot.After < x.start {
		return 0, fmt.Errorf("the relay knows the transaction ids of the commits after %s, but not after %s", x.start, snapshot.After)
	}
	// These may have committed before snapshot.After without being visible, until a later commit record disproves it.
	uncertain := map[uint32]bool{}
	for _, xid := range snapshot.Active {
		if !isVisible(xid) && !x.openStreams[xid] {
			uncertain[xid] = true
		}
	}
	position, hasInvisible := snapshot.After, false
	first := sort.Search(len(x.commits), func(index int) bool { return x.commits[index].position > snapshot.After })
	for _, commit := range x.commits[first:] {
		switch {
		case !isVisible(commit.xid):
			hasInvisible = true
			delete(uncertain, commit.xid)
		case hasInvisible:
			return 0, nil
		default:
			position = commit.position
		}
	}
	if len(uncertain) > 0 {
		return 0, nil
	}
	return position, nil
}

// locateSnapshot answers wire.PurposeLocate.
func (f *logGeneration) locateSnapshot(ctx context.Context, hello *wire.Hello) (*wire.Reply, error) {
	if hello.Snapshot == nil {
		return nil, &wire.Refusal{Code: wire.RefusalDenied, Message: "the request has no snapshot"}
	}
	ctx, cancel := context.WithTimeout(ctx, relay.AdmissionTimeout)
	defer cancel()
	// The heartbeat commits after everything that the snapshot sees.
	if _, err := f.heartbeats.waitForProof(ctx); err != nil {
		return nil, fmt.Errorf("the relay has not caught up with the snapshot within %s", relay.AdmissionTimeout)
	}
	position, err := f.commits.findPosition(hello.Snapshot)
	if err != nil {
		return nil, err
	}
	lineage, _ := f.getLineage()
	if lineage.History != hello.History {
		return nil, fmt.Errorf("the snapshot has history %+v, but the relay has %+v", hello.History, lineage.History)
	}
	return &wire.Reply{Lineage: lineage, Position: position}, nil
}
