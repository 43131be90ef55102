package routing

import (
	"testing"
	"time"
)

// retrySequence follows one request through a fleet.
type retrySequence struct {
	session Session
	fleet   Fleet
	budget  Budget
}

func newRetrySequence(replicaCount int) *retrySequence {
	r := &retrySequence{session: NewSession(), fleet: newFleet(replicaCount)}
	r.session.BeginRequest()
	return r
}

var retryTime = time.Unix(1000, 0)

func (r *retrySequence) choose() ReplicaID {
	return r.session.Choose(r.fleet, retryTime, func() float64 { return 0.5 })
}

// countAttempts gives each attempt the same fault, until the session stops repeating it.
func (r *retrySequence) countAttempts(fault Fault, attempt Attempt) (count int) {
	for count = 1; r.choose() != 0 && r.session.Decide(fault, attempt, r.fleet, &r.budget, retryTime) == ActionReplay; {
		count++
	}
	return count
}

func TestEachReplicaIsAskedForAMissingTable(t *testing.T) {
	const replicaCount = 6
	if count := newRetrySequence(replicaCount).countAttempts(FaultMissing, Attempt{Duration: time.Second}); count != replicaCount {
		t.Errorf("%d attempts, expected %d", count, replicaCount)
	}
}

func TestOnlyTheFirstAndTheLastReplicaWaitForATable(t *testing.T) {
	const replicaCount = 6
	r := newRetrySequence(replicaCount)
	if count := r.countAttempts(FaultWaiting, Attempt{}); count != 1 {
		t.Fatalf("the first wait has led to %d attempts", count)
	}
	r.session.Decide(FaultMissing, Attempt{Duration: time.Second, HasWaited: true}, r.fleet, &r.budget, retryTime)
	if count := r.countAttempts(FaultWaiting, Attempt{}); count != replicaCount-1 {
		t.Errorf("%d further attempts, expected %d", count, replicaCount-1)
	}
}

func TestRequestReturnsToReplicaWhosePoolWasFull(t *testing.T) {
	for _, fault := range []Fault{FaultWaiting, FaultStale} {
		r := newRetrySequence(2)
		r.fleet[1].Staleness = time.Minute
		r.session.Exclude(r.choose())
		r.choose()
		if action := r.session.Decide(fault, Attempt{Duration: time.Second}, r.fleet, &r.budget, retryTime); action != ActionReplay || r.choose() != 1 {
			t.Errorf("after the fault %s: %s on replica %d, expected a replay on replica 1", fault, action, r.session.Replica)
		}
	}
}

func TestEachReplicaIsJudgedByItsOwnBound(t *testing.T) {
	r := newRetrySequence(2)
	r.fleet[0].Staleness, r.fleet[1].Staleness = time.Minute, time.Minute
	r.fleet[1].DefaultMaxStaleness = time.Hour
	if chosen := r.choose(); chosen != 2 {
		t.Errorf("got replica %d, expected the one whose default allows its staleness", chosen)
	}
}

func TestPartialMessageIsRepeatedOnce(t *testing.T) {
	if count := newRetrySequence(4).countAttempts(FaultPartialMessage, Attempt{}); count != 2 {
		t.Errorf("%d attempts, expected 2", count)
	}
}
