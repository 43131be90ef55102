package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"go.uber.org/goleak"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/notify"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/relay"
	"slipstream/internal/source"
	"slipstream/internal/testsupport"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

func newTestLogger(t testing.TB) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// fakePrimary holds a generated record sequence that any number of fakeOrigins read.
type fakePrimary struct {
	signal    notify.Signal
	mutex     sync.Mutex
	generator *logtest.Generator
	records   []change.Record
	lineage   change.Lineage
}

func newFakePrimary(seed uint64) *fakePrimary {
	return &fakePrimary{generator: logtest.NewGenerator(seed), lineage: change.Lineage{History: logtest.History}}
}

// update calls modify under the lock, and returns the last commit's position.
func (p *fakePrimary) update(modify func()) change.Position {
	defer p.signal.Broadcast()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	modify()
	return p.generator.Position
}

func (p *fakePrimary) writeRandom(count int) change.Position {
	return p.update(func() {
		for range count {
			p.records = append(p.records, p.generator.NewRecord())
		}
	})
}

func (p *fakePrimary) writeCommits(count, size int) change.Position {
	return p.update(func() {
		payload := p.generator.NewPayload(size)
		for range count {
			p.records = append(p.records, p.generator.NewCommit(payload))
		}
	})
}

// forkTimeline drops the commits after position and starts a new timeline. No stream may be open.
func (p *fakePrimary) forkTimeline(position change.Position) {
	p.update(func() {
		p.records = slices.DeleteFunc(slices.Clone(p.records), func(r change.Record) bool { return r.Position > position })
		p.generator.Committed = slices.DeleteFunc(p.generator.Committed, func(c logtest.Transaction) bool { return c.Position > position })
		p.generator.Position = position
		p.lineage.Forks = append(p.lineage.Forks, change.Fork{Timeline: p.lineage.Timeline, Position: position})
		p.lineage.Timeline++
	})
}

// fakeOrigin is one slot on a fakePrimary. Its fields are guarded by the primary's mutex.
type fakeOrigin struct {
	urgentWriteCount atomic.Int64

	primary *fakePrimary
	// streamOffset makes the stream ids differ between logs.
	streamOffset change.StreamID
	confirmed    change.Position
	// A restore of the primary has invalidated each log that ends before restorePosition.
	restorePosition change.Position
	// isDown fails connections, isStalled withholds records, and isConfirmLost keeps the slot where it is.
	isDown, isStalled, isConfirmLost bool
	// generation is incremented to break the present connection.
	generation int
}

var errPrimaryDown = errors.New("the fake primary is down")

func (o *fakeOrigin) prepare(context.Context) error                { return nil }
func (o *fakeOrigin) confirmRun(context.Context, change.Run) error { return nil }

func (o *fakeOrigin) getCaptureGapEnd() change.Position { return 0 }
func (o *fakeOrigin) describe(*admin.RelayStatus)       {}

func (o *fakeOrigin) readLineage(context.Context) (lineage change.Lineage, err error) {
	o.primary.update(func() {
		if lineage = o.primary.lineage; o.isDown {
			err = errPrimaryDown
		}
	})
	return lineage, err
}

func (o *fakeOrigin) Initialize(context.Context) (history change.History, position change.Position, err error) {
	o.primary.update(func() {
		history, position = o.primary.lineage.History, o.primary.generator.Position
		o.confirmed = position
	})
	return history, position, nil
}

func (o *fakeOrigin) Confirm(durable change.Position) {
	o.primary.update(func() {
		if !o.isConfirmLost {
			o.confirmed = max(o.confirmed, durable)
		}
	})
}

func (o *fakeOrigin) Run(ctx context.Context, _ change.History, after change.Position, sink source.Sink) error {
	p := o.primary
	var pending []change.Record
	var next, generation int
	var history change.History
	var err error
	p.update(func() {
		if generation, history = o.generation, p.lineage.History; o.confirmed > after {
			err = change.ErrGap
		}
		if after < o.restorePosition {
			err = change.ErrRestored
		}
		for ; next < len(p.records) && p.records[next].Position <= after; next++ {
			switch record := p.records[next]; record.Kind {
			case change.KindChunk, change.KindRollback:
				pending = append(pending, record)
			case change.KindStreamCommit, change.KindStreamAbort:
				pending = slices.DeleteFunc(pending, func(other change.Record) bool { return other.Stream == record.Stream })
			}
		}
	})
	pending = slices.Insert(pending, 0, change.Record{Kind: change.KindReset, History: history})
	for err == nil {
		for _, record := range pending {
			record.Stream += o.streamOffset
			if err := sink.Append(&record); err != nil {
				return err
			}
		}
		if err := sink.Flush(); err != nil {
			return err
		}
		waitErr := p.signal.WaitUntil(ctx, &p.mutex, func() bool {
			if o.isDown || o.generation != generation || p.lineage.History != history {
				err = errPrimaryDown
				return true
			}
			if o.isStalled {
				return false
			}
			pending, next = p.records[next:], len(p.records)
			return len(pending) > 0
		})
		err = cmp.Or(waitErr, err)
	}
	return err
}

func (o *fakeOrigin) runBackground(ctx context.Context, f *logGeneration) {
	f.heartbeats.run(ctx, slog.New(slog.DiscardHandler), primaryPacing, func(_ context.Context, write heartbeat) (err error) {
		f.counters.heartbeats.Add(1)
		if write.isUrgent {
			o.urgentWriteCount.Add(1)
		}
		o.primary.update(func() {
			if o.isDown {
				err = errPrimaryDown
				return
			}
			o.primary.records = append(o.primary.records, o.primary.generator.NewHeartbeat(write.nonce))
		})
		return err
	})
}

// testRelay is a node on a fake origin, or on upstream relays, behind a proxy that outlives its restarts.
type testRelay struct {
	*proxy
	t      *testing.T
	config Config
	origin *fakeOrigin
	node   *node
	stop   func()
}

func startRelay(t *testing.T, primary *fakePrimary, config Config) *testRelay {
	config.DataDirectory, config.ListenAddress, config.AdminAddress = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0"
	r := &testRelay{proxy: startProxy(t), t: t, config: config}
	r.config.Logger = newTestLogger(t).With("node", r.address)
	r.origin = &fakeOrigin{primary: primary, streamOffset: change.StreamID(r.listener.Addr().(*net.TCPAddr).Port % 7)}
	r.start()
	t.Cleanup(func() { r.stop() })
	r.waitForState(admin.RelayStreaming)
	return r
}

func (r *testRelay) start() {
	n, err := newNode(r.config)
	testsupport.RequireNoError(r.t, err)
	if n.origin = r.origin; len(r.config.Upstreams) > 0 {
		n.origin = newUpstreamOrigin(n.config, n.admin.URL(), &n.server.latest)
	}
	r.node = n
	r.setTarget(n.server.listener.Addr().String())
	r.stop = runInBackground(r.t, func(ctx context.Context) error {
		defer n.close()
		defer r.setTarget("")
		return n.run(ctx)
	})
}

// runInBackground returns an idempotent function that ends run and waits for it.
func runInBackground(t testing.TB, run func(context.Context) error) func() {
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		if err := run(ctx); err != nil {
			t.Errorf("relay ended with %v", err)
		}
	}()
	return func() {
		cancel()
		<-finished
	}
}

func (r *testRelay) waitForState(state admin.RelayState) {
	r.t.Helper()
	pgtest.WaitUntil(r.t, "the relay is "+state, func() bool { return r.node.getStatus().State == state })
}

func (r *testRelay) waitUntilDurable(position change.Position) {
	r.t.Helper()
	pgtest.WaitUntil(r.t, "the relay has stored "+position.String(), func() bool { return r.node.getStatus().DurableLSN >= position })
}

// proxy forwards loopback connections, and can cut them or hold their bytes.
type proxy struct {
	address  string
	listener net.Listener

	signal   notify.Signal
	mutex    sync.Mutex
	target   string
	isPaused bool
	sockets  []net.Conn
}

func startProxy(t *testing.T) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	p := &proxy{address: listener.Addr().String(), listener: listener}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			p.mutex.Lock()
			if p.target == "" {
				client.Close()
			} else if server, err := net.Dial("tcp", p.target); err != nil {
				client.Close()
			} else {
				p.sockets = append(p.sockets, client, server)
				go p.forward(t.Context(), client, server)
				go p.forward(t.Context(), server, client)
			}
			p.mutex.Unlock()
		}
	}()
	t.Cleanup(func() {
		listener.Close()
		p.cutConnections()
	})
	return p
}

func (p *proxy) forward(ctx context.Context, destination io.WriteCloser, origin io.Reader) {
	defer destination.Close()
	buffer := make([]byte, 8<<10)
	for {
		count, readErr := origin.Read(buffer)
		if p.signal.WaitUntil(ctx, &p.mutex, func() bool { return !p.isPaused }) != nil {
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

func (p *proxy) setTarget(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.target = address
}

func (p *proxy) setPaused(isPaused bool) {
	p.mutex.Lock()
	p.isPaused = isPaused
	p.mutex.Unlock()
	p.signal.Broadcast()
}

func (p *proxy) cutConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, socket := range p.sockets {
		socket.Close()
	}
	p.sockets = nil
}

// testSubscriber checks the records of a subscription, and collects its proofs of freshness.
type testSubscriber struct {
	*relay.Subscription
	logtest.Reader
	t     *testing.T
	after change.Position

	proofSignal    notify.Signal
	proofMutex     sync.Mutex
	requestedToken uint64
	provenToken    uint64
	provenPosition change.Position
}

func subscribeTo(t *testing.T, after change.Position, relays ...*testRelay) *testSubscriber {
	var config relay.ClientConfig
	for _, relayNode := range relays {
		config.Addresses = append(config.Addresses, relayNode.address)
	}
	return subscribeWith(t, config, logtest.History, after)
}

func subscribeWith(t *testing.T, config relay.ClientConfig, history change.History, after change.Position) *testSubscriber {
	s := &testSubscriber{Reader: logtest.Reader{Position: after}, t: t, after: after}
	config.Logger = newTestLogger(t)
	config.OnFresh = func(token uint64, position change.Position) {
		s.proofMutex.Lock()
		s.provenToken, s.provenPosition = token, position
		s.proofMutex.Unlock()
		s.proofSignal.Broadcast()
	}
	s.Subscription = relay.Subscribe(config, history, after)
	t.Cleanup(s.Close)
	return s
}

func (s *testSubscriber) readUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		records, err := s.Next(ctx)
		if err != nil {
			return err
		}
		for _, record := range records {
			if err := s.Apply(record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *testSubscriber) readThrough(position change.Position) {
	s.t.Helper()
	testsupport.RequireNoError(s.t, s.readUntil(testsupport.NewContext(s.t), func() bool { return s.Position >= position }))
}

// checkThrough reads through position and compares everything read with the primary.
func (s *testSubscriber) checkThrough(primary *fakePrimary, position change.Position) {
	s.t.Helper()
	s.readThrough(position)
	var err error
	primary.update(func() { err = s.Compare(primary.generator.Committed, s.after) })
	testsupport.RequireNoError(s.t, err)
}

func (s *testSubscriber) requireFinalError(expected error) {
	s.t.Helper()
	if err := s.readUntil(testsupport.NewContext(s.t), func() bool { return false }); !errors.Is(err, expected) {
		s.t.Fatalf("subscription ended with %v, expected %v", err, expected)
	}
}

// requestProof requests a heartbeat and waits for its position.
func (s *testSubscriber) requestProof(ctx context.Context) (position change.Position, err error) {
	s.requestedToken++
	s.RequestHeartbeat(s.requestedToken, true)
	err = s.proofSignal.WaitUntil(ctx, &s.proofMutex, func() bool {
		position = s.provenPosition
		return s.provenToken == s.requestedToken
	})
	return position, err
}

func (s *testSubscriber) waitUntilConnectedTo(relayNode *testRelay) {
	s.t.Helper()
	pgtest.WaitUntil(s.t, "the subscriber uses "+relayNode.address, func() bool {
		status := s.GetStatus()
		return status.Connected && status.Address == relayNode.address
	})
}
