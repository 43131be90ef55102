package clone

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/errorlog"
	"slipstream/internal/notify"
	"slipstream/internal/postgres"
	"slipstream/internal/rangeset"
	"slipstream/internal/store"
)

const (
	slotPrefix = "slipstream_clone_"
	// slotExpiry is the time for which a source keeps WAL for a receiver that is gone, and the most that a receiver waits for its source.
	slotExpiry = 10 * time.Minute
	// maxSlotCount leaves replication slots for other uses.
	maxSlotCount    = 4
	slotCheckPeriod = time.Second
)

// Guard detects the damage that page checksums do not. Its errors wrap store.ErrDamaged.
type Guard interface {
	// RecordSizes finds files that were removed or truncated.
	RecordSizes(context.Context, *pgx.Conn) error
	// CheckZeroPages finds the pages among those of a relation's main fork that are zero although they had content.
	CheckZeroPages(ctx context.Context, conn *pgx.Conn, relationPath string, pages rangeset.Set[int64]) error
}

// SourceStore is a store while apply runs on it.
type SourceStore struct {
	Server   *postgres.Server
	Database string
	Guard    Guard
	// Describe returns the store's Profile without WALSegmentBytes, or why it cannot be cloned at present.
	Describe func(context.Context, *pgx.Conn) (Profile, error)
	// WaitUntilCommitted returns when the store has committed a position of the primary.
	WaitUntilCommitted func(context.Context, change.Position) error
	// IsLagging reports whether apply needs the resources that a clone uses.
	IsLagging func() bool
	// IsCheckpointCostly reports whether an immediate checkpoint would saturate the disk for long.
	IsCheckpointCostly func() bool
	// GetMaxWALBytes returns the most WAL that the store may keep for a clone.
	GetMaxWALBytes func() int64
}

// Source serves one clone of a store at a time. The zero value needs GetToken and Logger.
type Source struct {
	GetToken func() string
	// IsSeeding, if set, reports that the store is being replaced, so that no receiver waits for it.
	IsSeeding func() bool
	// IsAwaitable, if set, reports that the seed has not failed before, and waits for no other replica's.
	IsAwaitable func() bool
	Logger      *slog.Logger

	failures errorlog.Limiter

	mutex sync.Mutex
	// run is set during Run, and session while a clone is open.
	run     *sourceRun
	session *session
	// slotUseTimes has the latest time at which each slot was seen in use, or first seen.
	slotUseTimes map[string]time.Time
}

// sourceRun is a call of Source.Run.
type sourceRun struct {
	SourceStore
	ctx  context.Context
	fail context.CancelCauseFunc
	// links counts the connections that use the store.
	links sync.WaitGroup
}

// Run admits clones, and drops the slots of abandoned ones through conn, until ctx ends. It fails if a clone finds damage.
func (s *Source) Run(ctx context.Context, conn *pgx.Conn, served SourceStore) error {
	run := &sourceRun{SourceStore: served}
	run.ctx, run.fail = context.WithCancelCause(ctx)
	s.setRun(run)
	err := notify.RepeatPeriodically(run.ctx, slotCheckPeriod, func() error { return s.dropSlots(ctx, conn, served.GetMaxWALBytes()) })
	s.setRun(nil)
	run.fail(err)
	run.links.Wait()
	return context.Cause(run.ctx)
}

func (s *Source) setRun(run *sourceRun) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.run = run
}

// GetReceiver returns the host that is cloning the store, or "".
func (s *Source) GetReceiver() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session == nil {
		return ""
	}
	return s.session.receiver
}

// dropSlots drops the slots that keep more than maxWALBytes, have expired, or exceed maxSlotCount.
func (s *Source) dropSlots(ctx context.Context, conn *pgx.Conn, maxWALBytes int64) error {
	type slot struct {
		Name          string
		RetainedBytes int64
	}
	rows, _ := conn.Query(ctx, `SELECT slot_name::text, coalesce(pg_current_wal_lsn() - restart_lsn, 0::numeric)::bigint
		FROM pg_replication_slots WHERE starts_with(slot_name::text, $1::text) ORDER BY 2`, slotPrefix) // CollectRows returns the error.
	slots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[slot])
	var obsolete []string
	useTimes := map[string]time.Time{}
	s.mutex.Lock()
	for index, listed := range slots {
		useTime, isKnown := s.slotUseTimes[listed.Name]
		if !isKnown || s.session != nil && s.session.slotName == listed.Name {
			useTime = time.Now()
		}
		if useTimes[listed.Name] = useTime; listed.RetainedBytes > maxWALBytes || time.Since(useTime) > slotExpiry || index >= maxSlotCount {
			obsolete = append(obsolete, listed.Name)
		}
	}
	s.slotUseTimes = useTimes
	s.mutex.Unlock()
	for _, name := range obsolete {
		s.Logger.Info("the store no longer keeps WAL for an unfinished clone", "slot", name)
		err = errors.Join(err, dropSlot(ctx, conn, name))
	}
	return err
}

func dropSlot(ctx context.Context, conn *pgx.Conn, name string) error {
	_, err := conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1::name", name)
	return err
}

// Serve answers the receiver on conn, whose startup message has the value method for OptionName. It calls
// interrupt, from any goroutine, to end the calls on conn.
func (s *Source) Serve(ctx context.Context, conn net.Conn, method string, interrupt func()) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, interrupt)
	accepted, err := acceptLink(conn, method, s.GetToken())
	if err != nil {
		s.failures.Warn(s.Logger, "denied a clone", fmt.Errorf("%s: %w", conn.RemoteAddr(), err))
		return
	}
	first, err := accepted.receiveRequest()
	if err != nil {
		return
	}
	s.mutex.Lock()
	run, current := s.run, s.session
	if run != nil {
		run.links.Add(1)
		defer run.links.Done()
		defer context.AfterFunc(run.ctx, cancel)()
	}
	s.mutex.Unlock()
	switch {
	case run == nil && s.IsSeeding != nil && s.IsSeeding():
		err = &refusal{Code: refusedForGood, Message: "it is seeding", IsAwaitable: s.IsAwaitable != nil && s.IsAwaitable()}
	case run == nil:
		err = errors.New("it is not applying changes")
	case first.Operation == describe && first.CloneID != "" && current != nil && current.cloneID != first.CloneID:
		err = newRefusal(refusedAsBusy, "it serves another clone")
	case first.Operation == describe:
		err = store.UseDatabase(ctx, run.Server, run.Database, func(conn *pgx.Conn) error {
			return (&session{sourceRun: run, source: s, conn: conn}).serveControl(ctx, accepted, first)
		})
	case first.Operation == read && current != nil && current.cloneID == first.CloneID:
		defer context.AfterFunc(current.ctx, cancel)()
		err = current.serveBlocks(accepted, first)
	default:
		err = errors.New("the clone has ended")
	}
	if err == nil {
		return
	}
	refused := asRefusal(err)
	if store.IsDamaged(err) {
		refused.Code = refusedForGood
		defer run.fail(err)
	}
	_ = accepted.send(response{Refusal: refused}, keepAlivePeriod) // The receiver may be gone.
}

func (l *link) receiveRequest() (received request, _ error) {
	_ = l.conn.SetReadDeadline(time.Now().Add(sessionTimeout))
	err := l.decoder.Decode(&received)
	return received, err
}

// reserve makes opened the source's session. It replaces an earlier session of the same clone.
func (s *Source) reserve(opened *session) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session != nil && s.session.cloneID != opened.cloneID {
		return newRefusal(refusedAsBusy, "it serves another clone")
	} else if s.session != nil {
		s.session.cancel()
	}
	s.session = opened
	return nil
}

func (s *Source) release(closed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session == closed {
		s.session = nil
	}
}
