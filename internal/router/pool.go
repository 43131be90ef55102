package router

import (
	"container/list"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

const (
	idleConnectionTimeout = time.Minute
	// maxOvertakeTime is how long later waiters of a released connection's pool go before one that would have to replace it.
	maxOvertakeTime = 100 * time.Millisecond
	// maxAffinityTime is the idle time from which a session takes the latest released connection with its state in place of its previous one.
	// That concentrates the requests on few backends, which keep their snapshots and CPU caches (journal/decisions/router/read-cost.md).
	maxAffinityTime = 500 * time.Microsecond
	// A connection is closed for another pool's sake only while fewer than 1/openingShare of the slots, or minOpeningLimit, are being opened.
	// A slot serves nobody meanwhile, which makes more clients wait and replace (journal/bugs/router/connection-churn.md).
	openingShare    = 8
	minOpeningLimit = 4
	// maxSearchLength bounds the idle connections and the waiters that one operation inspects.
	maxSearchLength = 64
)

// pool is the clients whose logins differ only in the address and the port, which each Attach states. They share connections.
type pool struct {
	// key is empty if no other client may join.
	key        string
	parameters map[string]string
	ticket     []byte
	// credentials is nil if its clients cannot use the primary.
	credentials *routerlink.Credentials
	// grant is that of its first client.
	grant routerlink.Grant
	// sessionCount is written under the server's mutex.
	sessionCount atomic.Int64
}

// newPool describes the pool of an authenticated client.
func newPool(parameters map[string]string, client pgwire.Peer, grant routerlink.Grant) *pool {
	created := &pool{parameters: parameters, ticket: grant.Ticket, credentials: grant.Credentials, grant: grant}
	if grant.HasLoginTriggers {
		return created
	}
	parts := []string{client.TLSVersion, client.TLSCipher, grant.DefaultsHash, grant.HostRulesHash,
		pgwire.EncodeUint32(uint32(len(grant.Ticket))), string(grant.Ticket), strconv.FormatBool(grant.Credentials != nil),
		strings.Join(listConfiguredNames(grant), ",")}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		parts = append(parts, name, parameters[name])
	}
	created.key = strings.Join(parts, pgwire.Terminator)
	return created
}

// joinPool adds a session to the existing pool with the key of joined, or else to joined itself, and returns that pool.
func (s *server) joinPool(joined *pool) *pool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.pools[joined.key]; existing != nil {
		joined = existing
	} else if joined.key != "" {
		s.pools[joined.key] = joined
	}
	joined.sessionCount.Add(1)
	return joined
}

// joinAddressPool follows routerlink.CodeOtherHostRule. From then on the session uses only connections that have logged in with its address.
func (s *session) joinAddressPool() {
	shared := s.pool
	s.pool = s.server.joinPool(&pool{key: s.peer.Address.String() + pgwire.Terminator + shared.key,
		parameters: shared.parameters, ticket: shared.ticket, credentials: shared.credentials, grant: shared.grant})
	s.server.leavePool(shared)
}

// leavePool keeps the pool's connections to each replica within its sessions, so that they count against no limit in vain.
func (s *server) leavePool(left *pool) {
	s.mutex.Lock()
	if left.sessionCount.Add(-1) == 0 && s.pools[left.key] == left {
		delete(s.pools, left.key)
	}
	s.mutex.Unlock()
	for _, r := range s.fleet.view.Load().replicas {
		r.connections.trimPool(left)
	}
}

// connectionSet is the connections to one replica. A slot is the right to have one.
//
// Invariant: slotCount <= limit unless setLimit has lowered that, and no waiter could replace an idle connection unless mayReplace is false.
type connectionSet struct {
	mutex            sync.Mutex
	limit, slotCount int
	// openingCount counts the slots that have no connection yet.
	openingCount int
	// isSticky is set for the primary, where no gateway observes what a backend retains. A connection then serves only the session
	// that has opened it. Another session gets its slot, and only when none is free.
	isSticky   bool
	partitions map[*pool]*partition
	// idle holds each *connection that is not borrowed, the longest idle first, and waiters each *claim in the order of arrival.
	idle, waiters list.List
	// reusers has each pool's waiters other than logins, in the same order.
	reusers map[*pool]*list.List
	active  map[*connection]struct{}
	// parked has the borrowed connections that are not active.
	parked map[*connection]bool
	// activeTime is the integral of the number of active connections, up to countedAt.
	activeTime time.Duration
	countedAt  time.Time
}

// partition is one pool's share of a connectionSet.
type partition struct {
	pool *pool
	// connectionCount includes the connections that are being opened. idle has the latest released one last.
	connectionCount int
	idle            []*connection
}

// claim is a session's request for a connection. It is granted an idle connection, or else a slot in which to open one.
type claim struct {
	pool *pool
	// state is nil at a login, which needs a new connection so that the replica applies all its checks.
	state     *sessionState
	preferred *connection
	// mayOpen is not set if the replica has refused a new connection.
	mayOpen bool

	queuedAt time.Time
	// element is in waiters, and reuserElement in reusers.
	element, reuserElement *list.Element
	// granted receives the connection, or nil for a slot.
	granted chan *connection
}

func (c *claim) canUse(idle *connection) bool {
	if idle.backend != nil {
		return idle == c.preferred
	}
	if c.state == nil || idle.partition.pool != c.pool || !c.state.canReplace(&idle.state) {
		return false
	}
	return idle.privateState == c.state || idle.privateState == nil && c.state.acceptsSchemas(idle.compiledSchemas)
}

// hasAffinity reports whether the previous connection costs less than a later released one. A session with a private connection
// would make that one private too, so that its users need a new one. A gateway confirms min_lsn with the primary again for each new session.
func (c *claim) hasAffinity(now time.Time) bool {
	return now.Sub(c.preferred.releasedAt) < maxAffinityTime || c.preferred.privateState != nil || c.state.hasMinPosition
}

// acquire grants c, or queues it and returns false. A queued claim is ended by a receive from granted, or by withdraw.
func (s *connectionSet) acquire(c *claim, now time.Time) (granted *connection, isGranted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var reusable *connection
	own := s.partitions[c.pool]
	preferred := c.preferred
	isPreferable := preferred != nil && own != nil && preferred.partition == own && preferred.idleElement != nil && c.canUse(preferred) &&
		(s.isSticky || preferred.state.hash == c.state.hash)
	if isPreferable && (s.isSticky || c.hasAffinity(now)) {
		return s.borrow(preferred, now), true
	}
	if own != nil && !s.isSticky {
		for _, idle := range slices.Backward(own.idle[max(0, len(own.idle)-maxSearchLength):]) {
			if !c.canUse(idle) {
				continue
			}
			if reusable = idle; idle.state.hash == c.state.hash {
				return s.borrow(idle, now), true
			}
		}
	}
	if isPreferable {
		return s.borrow(preferred, now), true
	}
	// Changing a connection's state costs less than a new one, but takes it from a session that would change it back.
	isPoolFull := own != nil && int64(own.connectionCount) >= c.pool.sessionCount.Load()
	switch {
	case reusable != nil && (isPoolFull || s.slotCount >= s.limit || !c.mayOpen):
		return s.borrow(reusable, now), true
	case !c.mayOpen:
	case isPoolFull && len(own.idle) > 0 && !s.isSticky:
		s.removeIdle(own.idle[0])
	}
	if c.mayOpen && s.findSlot() {
		s.takeSlot(c.pool)
		return nil, true
	}
	s.enqueue(c, now)
	return nil, false
}

// borrowIfIdle reports whether c was in the pool.
func (s *connectionSet) borrowIfIdle(c *connection, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return c.idleElement != nil && s.borrow(c, now) != nil
}

// withdraw ends a queued claim, and returns what it may have been granted meanwhile.
func (s *connectionSet) withdraw(c *claim) {
	s.mutex.Lock()
	isQueued := c.element != nil
	if isQueued {
		s.dequeue(c)
	}
	s.mutex.Unlock()
	if isQueued {
		return
	}
	if granted := <-c.granted; granted != nil {
		s.release(granted, time.Now())
	} else {
		s.releaseSlot(c.pool)
	}
}

// adopt makes a new connection the active one of a granted slot.
func (s *connectionSet) adopt(opened *connection, p *pool, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	opened.partition = s.partitions[p]
	s.setActive(opened, true, now)
	s.openingCount--
	s.grantSlots()
}

// releaseSlot returns a granted slot in which no connection was opened.
func (s *connectionSet) releaseSlot(p *pool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeSlot(s.partitions[p])
	s.openingCount--
	s.grantSlots()
}

// release returns a borrowed connection whose gateway is idle.
func (s *connectionSet) release(c *connection, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.isDetached {
		c.close()
		return
	}
	var replacing *claim
	element := s.waiters.Front()
	for range min(s.waiters.Len(), maxSearchLength) {
		waiter := element.Value.(*claim)
		if waiter.canUse(c) {
			s.grant(waiter, c)
			return
		}
		if element = element.Next(); waiter.mayOpen && replacing == nil && s.mayReplace() {
			if replacing = waiter; now.Sub(waiter.queuedAt) > maxOvertakeTime {
				break
			}
		}
	}
	// Waiters that may not replace c can fill the search, and must not leave it idle before a later one that can use it.
	if replacing == nil {
		if waiter := s.findReuser(c); waiter != nil {
			s.grant(waiter, c)
			return
		}
	}
	s.setActive(c, false, now)
	c.releasedAt, c.idleElement, c.partition.idle = now, s.idle.PushBack(c), append(c.partition.idle, c)
	if replacing != nil || s.slotCount > s.limit || int64(c.partition.connectionCount) > c.partition.pool.sessionCount.Load() {
		s.removeIdle(c)
		s.grantSlots()
	}
}

// discard closes a borrowed connection.
func (s *connectionSet) discard(c *connection) {
	c.close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeBorrowed(c)
}

// setParked takes a pinned connection out of the load while its session is idle, or puts it back.
func (s *connectionSet) setParked(c *connection, isParked bool, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c.isDetached {
		return
	}
	if s.setActive(c, !isParked, now); !isParked {
		delete(s.parked, c)
		return
	}
	if s.parked == nil {
		s.parked = map[*connection]bool{}
	}
	s.parked[c] = true
}

func (s *connectionSet) setLimit(limit int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit = limit
	s.grantSlots()
}

func (s *connectionSet) trimPool(p *pool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for own := s.partitions[p]; own != nil && len(own.idle) > 0 && int64(own.connectionCount) > p.sessionCount.Load(); {
		s.removeIdle(own.idle[0])
	}
	s.grantSlots()
}

// closeOldestIdle reports whether there was an idle connection.
func (s *connectionSet) closeOldestIdle() (hasClosed bool) {
	s.closeIdle(func(*connection) (isFirst bool) {
		isFirst, hasClosed = !hasClosed, true
		return isFirst
	})
	return hasClosed
}

// closeIdle calls shouldClose under the mutex.
func (s *connectionSet) closeIdle(shouldClose func(*connection) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for element := s.idle.Front(); element != nil; {
		idle := element.Value.(*connection)
		if element = element.Next(); shouldClose(idle) {
			s.removeIdle(idle)
		}
	}
	s.grantSlots()
}

// wakeActive ends the reads of the selected connections, whose sessions then look at the replica's health.
func (s *connectionSet) wakeActive(isSelected func(*connection) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.active {
		if isSelected(c) {
			_ = c.socket.SetReadDeadline(time.Unix(1, 0))
		}
	}
}

func selectAll(*connection) bool { return true }

// closeActive ends the requests on the selected connections.
func (s *connectionSet) closeActive(isSelected func(*connection) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.active {
		if isSelected(c) {
			c.close()
		}
	}
}

func (s *connectionSet) hasConnections(p *pool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.partitions[p] != nil
}

// hasCapacity reports whether a claim would be granted without waiting for a transaction.
func (s *connectionSet) hasCapacity() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.slotCount < s.limit || s.idle.Len() > 0
}

// canGrant reports whether a claim for p would probably not be queued. mayReuse is false for a login.
func (s *connectionSet) canGrant(p *pool, mayReuse bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	own := s.partitions[p]
	return s.slotCount < s.limit || s.idle.Len() > 0 && s.mayReplace() || mayReuse && own != nil && len(own.idle) > 0
}

func (s *connectionSet) hasWaiters() bool {
	_, _, waiterCount := s.getCounts()
	return waiterCount > 0
}

func (s *connectionSet) countActive() int {
	_, activeCount, waiterCount := s.getCounts()
	return activeCount + waiterCount
}

func (s *connectionSet) getCounts() (slotCount, activeCount, waiterCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.slotCount, len(s.active), s.waiters.Len()
}

// takeActiveTime returns the time that connections have been active or awaited since the previous call.
func (s *connectionSet) takeActiveTime(now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.countActiveTime(now)
	activeTime := s.activeTime
	s.activeTime = 0
	return activeTime
}

// The remaining methods require the mutex.

func (s *connectionSet) countActiveTime(now time.Time) {
	if now.After(s.countedAt) {
		if count := len(s.active) + s.waiters.Len(); count > 0 && !s.countedAt.IsZero() {
			s.activeTime += time.Duration(count) * now.Sub(s.countedAt)
		}
		s.countedAt = now
	}
}

func (s *connectionSet) setActive(c *connection, isActive bool, now time.Time) {
	if s.countActiveTime(now); !isActive {
		delete(s.active, c)
		return
	}
	if s.active == nil {
		s.active = map[*connection]struct{}{}
	}
	s.active[c] = struct{}{}
}

func (s *connectionSet) borrow(c *connection, now time.Time) *connection {
	s.unlinkIdle(c)
	s.setActive(c, true, now)
	return c
}

// removeBorrowed frees the slot of c, unless that has been done.
func (s *connectionSet) removeBorrowed(c *connection) {
	if c.isDetached {
		return
	}
	c.isDetached = true
	s.setActive(c, false, time.Now())
	delete(s.parked, c)
	s.freeSlot(c.partition)
	s.grantSlots()
}

func (s *connectionSet) unlinkIdle(c *connection) {
	s.idle.Remove(c.idleElement)
	index := slices.Index(c.partition.idle, c)
	c.idleElement, c.partition.idle = nil, slices.Delete(c.partition.idle, index, index+1)
}

func (s *connectionSet) removeIdle(c *connection) {
	s.unlinkIdle(c)
	c.closeIdle()
	s.freeSlot(c.partition)
	c.conn, c.reader, c.state, c.owner = nil, pgwire.MessageReader{}, sessionState{}, nil // An idle session can still refer to c.
	c.statements = nil
}

func (s *connectionSet) mayReplace() bool {
	return s.openingCount < max(minOpeningLimit, s.limit/openingShare)
}

// findSlot reports whether a slot is free, after closing idle connections if it may.
func (s *connectionSet) findSlot() bool {
	for s.slotCount >= s.limit && s.idle.Len() > 0 && s.mayReplace() {
		s.removeIdle(s.findVictim())
	}
	return s.slotCount < s.limit
}

func (s *connectionSet) takeSlot(p *pool) {
	if s.partitions == nil {
		s.partitions = map[*pool]*partition{}
	}
	if s.partitions[p] == nil {
		s.partitions[p] = &partition{pool: p}
	}
	s.partitions[p].connectionCount++
	s.slotCount++
	s.openingCount++
}

func (s *connectionSet) freeSlot(own *partition) {
	s.slotCount--
	if own.connectionCount--; own.connectionCount == 0 {
		delete(s.partitions, own.pool)
	}
}

func (s *connectionSet) grantSlots() {
	for element := s.waiters.Front(); element != nil; {
		waiter := element.Value.(*claim)
		if element = element.Next(); waiter.mayOpen {
			if !s.findSlot() {
				return
			}
			s.takeSlot(waiter.pool)
			s.grant(waiter, nil)
		}
	}
}

func (s *connectionSet) grant(waiter *claim, c *connection) {
	s.dequeue(waiter)
	waiter.granted <- c
}

func (s *connectionSet) enqueue(c *claim, now time.Time) {
	if c.queuedAt, c.granted, c.element = now, make(chan *connection, 1), s.waiters.PushBack(c); c.state == nil {
		return
	}
	if s.reusers == nil {
		s.reusers = map[*pool]*list.List{}
	}
	if s.reusers[c.pool] == nil {
		s.reusers[c.pool] = list.New()
	}
	c.reuserElement = s.reusers[c.pool].PushBack(c)
}

func (s *connectionSet) dequeue(c *claim) {
	if s.waiters.Remove(c.element); c.reuserElement != nil {
		if s.reusers[c.pool].Remove(c.reuserElement); s.reusers[c.pool].Len() == 0 {
			delete(s.reusers, c.pool)
		}
	}
	c.element, c.reuserElement = nil, nil
}

// findReuser returns the first waiter that can use c, or nil.
func (s *connectionSet) findReuser(c *connection) *claim {
	if own := s.reusers[c.partition.pool]; own != nil {
		element := own.Front()
		for range min(own.Len(), maxSearchLength) {
			if waiter := element.Value.(*claim); waiter.canUse(c) {
				return waiter
			}
			element = element.Next()
		}
	}
	return nil
}
