package router

import (
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"slipstream/internal/pgwire/routerlink"
)

func TestIdleSessionTakesTheLatestConnectionWithItsState(t *testing.T) {
	buildState := func(settings ...routerlink.Setting) (state sessionState) {
		state.apply(&routerlink.Report{HasSettings: true, Settings: routerlink.EncodeSettings(settings)})
		return state
	}
	for _, test := range []struct {
		isSticky, isPrivate bool
		settings            []routerlink.Setting
		idleTime            time.Duration
		expectedIndex       int
	}{
		{idleTime: maxAffinityTime / 2},
		{idleTime: maxAffinityTime, expectedIndex: 1},
		{idleTime: maxAffinityTime, isSticky: true},
		{idleTime: maxAffinityTime, isPrivate: true},
		{idleTime: maxAffinityTime, settings: []routerlink.Setting{{Name: "slipstream.min_lsn", Value: "0/1"}}},
	} {
		set, shared, now := &connectionSet{limit: 3, isSticky: test.isSticky}, &pool{}, time.Unix(0, 0)
		shared.sessionCount.Store(3)
		owner := &session{state: buildState(test.settings...)}
		connections := []*connection{{state: owner.state, owner: owner}, {state: owner.state}, {state: buildState(routerlink.Setting{Name: "a"})}}
		for _, opened := range connections {
			if test.isSticky {
				opened.backend = &primaryBackend{}
			}
		}
		if test.isPrivate {
			connections[0].privateState = &owner.state
		}
		for _, opened := range connections {
			set.acquire(&claim{pool: shared, mayOpen: true}, now)
			set.adopt(opened, shared, now)
			set.release(opened, now)
		}
		granted, _ := set.acquire(&claim{pool: shared, state: &owner.state, preferred: connections[0], mayOpen: true}, now.Add(test.idleTime))
		if index := slices.Index(connections, granted); index != test.expectedIndex {
			t.Errorf("%+v: got connection %d", test, index)
		}
	}
}

// TestPoolModel runs random clients of several pools against one connectionSet. An opening takes some steps, and can fail.
func TestPoolModel(t *testing.T) {
	type client struct {
		claim               claim
		state               sessionState
		isQueued, isOpening bool
		connection          *connection
	}
	for seed := range uint64(300) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(0, 0)
		set, pools, clients := &connectionSet{limit: 1 + random.IntN(8)}, []*pool{{}, {}, {}}, make([]client, 16)
		for index := range clients {
			c := &clients[index]
			settings := [][]routerlink.Setting{nil, {{Name: "a"}}, {{Name: "app.b", IsPlaceholder: true}}}[random.IntN(3)]
			c.state.apply(&routerlink.Report{HasSettings: true, Settings: routerlink.EncodeSettings(settings)})
			c.claim.pool = pools[random.IntN(len(pools))]
			c.claim.pool.sessionCount.Add(1)
		}
		accept := func(c *client, granted *connection) {
			if c.isQueued, c.isOpening = false, granted == nil && !c.isOpening; c.isOpening {
				return
			} else if granted == nil {
				socket, _ := net.Pipe()
				granted = &connection{socket: socket, conn: socket}
				set.adopt(granted, c.claim.pool, now)
			} else if c.claim.state == nil || granted.conn == nil || granted.partition.pool != c.claim.pool ||
				!c.state.canReplace(&granted.state) ||
				granted.privateState != nil && granted.privateState != &c.state ||
				slices.ContainsFunc(clients, func(other client) bool { return other.connection == granted }) {
				t.Fatalf("seed %d: a client has got a connection that is closed, in use, or not meant for it", seed)
			}
			if granted.state, c.connection = c.state, granted; random.IntN(10) == 0 {
				granted.privateState = &c.state
			}
		}
		for range 600 {
			now = now.Add(time.Duration(random.IntN(40)) * time.Millisecond)
			switch c, isRare := &clients[random.IntN(len(clients))], random.IntN(6) == 0; {
			case c.isQueued && isRare:
				set.withdraw(&c.claim)
				c.isQueued = false
			case c.isQueued:
			case c.isOpening && isRare:
				set.releaseSlot(c.claim.pool)
				c.isOpening = false
			case c.isOpening:
				accept(c, nil)
			case c.connection != nil && isRare:
				set.discard(c.connection)
				c.connection = nil
			case c.connection != nil:
				set.release(c.connection, now)
				c.claim.preferred, c.connection = c.connection, nil
			default:
				if c.claim = (claim{pool: c.claim.pool, preferred: c.claim.preferred, mayOpen: true}); !isRare {
					c.claim.state = &c.state
				}
				granted, isGranted := set.acquire(&c.claim, now)
				if c.isQueued = true; isGranted {
					accept(c, granted)
				}
			}
			heldCount, openingCount := 0, 0
			for index := range clients {
				c := &clients[index]
				if c.isQueued && len(c.claim.granted) > 0 {
					accept(c, <-c.claim.granted)
				}
				if c.connection != nil {
					heldCount++
				} else if c.isOpening {
					openingCount++
				} else if own := set.partitions[c.claim.pool]; c.isQueued && own != nil && slices.ContainsFunc(own.idle, c.claim.canUse) {
					t.Fatalf("seed %d: a client waits although it can use an idle connection", seed)
				}
			}
			if set.waiters.Len() == 0 && len(set.reusers) > 0 {
				t.Fatalf("seed %d: %d pools have a queue without a waiter", seed, len(set.reusers))
			}
			if set.slotCount > set.limit || set.slotCount != heldCount+openingCount+set.idle.Len() || len(set.active) != heldCount ||
				set.openingCount != openingCount || set.waiters.Len() > 0 && heldCount+openingCount < set.limit && (set.slotCount < set.limit || openingCount < minOpeningLimit) {
				t.Fatalf("seed %d: %d slots of %d, %d held, %d active, %d being opened (counted: %d), %d idle, %d waiters",
					seed, set.slotCount, set.limit, heldCount, len(set.active), openingCount, set.openingCount, set.idle.Len(), set.waiters.Len())
			}
		}
	}
}

// Clients of three pools send 2,000 requests of 5 ms a second. A new connection takes 200 ms, and the replica pauses once for 1 s.
func TestPoolsDoNotKeepReplacingEachOthersConnections(t *testing.T) {
	type request struct {
		claim
		connection *connection
		isOpening  bool
		endTime    time.Time
	}
	set, pools, random := &connectionSet{limit: 50}, []*pool{{}, {}, {}}, rand.New(rand.NewPCG(1, 0))
	for _, p := range pools {
		p.sessionCount.Store(2000)
	}
	var requests []*request
	var openedCount int
	for tick := range 10_000 {
		now := time.UnixMilli(int64(tick))
		start := func(r *request, granted *connection) {
			if r.connection, r.isOpening, r.endTime = granted, granted == nil, now.Add(5*time.Millisecond); r.isOpening {
				r.endTime = now.Add(200 * time.Millisecond)
				openedCount++
			}
		}
		for range 2 {
			r := &request{claim: claim{pool: pools[random.IntN(len(pools))], state: &sessionState{}, mayOpen: true}}
			if granted, isGranted := set.acquire(&r.claim, now); isGranted {
				start(r, granted)
			}
			requests = append(requests, r)
		}
		requests = slices.DeleteFunc(requests, func(r *request) (isFinished bool) {
			switch {
			case len(r.granted) > 0:
				start(r, <-r.granted)
			case r.endTime.IsZero() || now.Before(r.endTime) || tick/1000 == 2:
			case r.isOpening:
				socket, _ := net.Pipe()
				start(r, &connection{socket: socket, conn: socket})
				set.adopt(r.connection, r.pool, now)
			default:
				set.release(r.connection, now)
				return true
			}
			return false
		})
	}
	if len(requests) > set.limit || openedCount > 3*set.limit {
		t.Errorf("7 s after the pause %d requests are unfinished, and %d connections have been opened", len(requests), openedCount)
	}
}

// While slow openings forbid a replacement, a queue of other pools' clients must not hide a waiter from its own pool's connection.
func TestWaiterBehindBlockedReplacementsGetsAConnectionOfItsPool(t *testing.T) {
	set, own, other, now := &connectionSet{limit: minOpeningLimit + 1}, &pool{}, &pool{}, time.Unix(0, 0)
	own.sessionCount.Store(2)
	other.sessionCount.Store(2 * maxSearchLength)
	borrowed := &connection{}
	set.acquire(&claim{pool: own, mayOpen: true}, now)
	set.adopt(borrowed, own, now)
	for range other.sessionCount.Load() {
		set.acquire(&claim{pool: other, state: &sessionState{}, mayOpen: true}, now)
	}
	waiter := &claim{pool: own, state: &sessionState{}, mayOpen: true}
	set.acquire(waiter, now)
	if set.release(borrowed, now); len(waiter.granted) == 0 || <-waiter.granted != borrowed {
		t.Errorf("the waiter has not got the released connection of its pool; %d connections are idle", set.idle.Len())
	}
}

func TestReplicaWithBlockedReplacementsOffersOnlyReuse(t *testing.T) {
	set, idlePool, otherPool, now := &connectionSet{limit: minOpeningLimit + 1}, &pool{}, &pool{}, time.Unix(0, 0)
	idlePool.sessionCount.Store(1)
	idle := &connection{}
	set.acquire(&claim{pool: idlePool, mayOpen: true}, now)
	set.adopt(idle, idlePool, now)
	set.release(idle, now)
	for range minOpeningLimit {
		set.acquire(&claim{pool: otherPool, mayOpen: true}, now)
	}
	if set.canGrant(otherPool, true) || set.canGrant(idlePool, false) || !set.canGrant(idlePool, true) {
		t.Error("canGrant must be true only for a claim that can reuse the idle connection")
	}
	if set.adopt(&connection{}, otherPool, now); !set.canGrant(otherPool, true) {
		t.Error("canGrant is false although the idle connection may be replaced")
	}
}
