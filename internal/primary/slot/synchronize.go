package slot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/primary"
)

const (
	syncInterval = time.Second
	// Advancing a logical slot writes to the standby's log, and decodes the WAL of the open transactions again.
	// So the next round follows after syncCostFactor times its duration, within these bounds.
	minLogicalSyncInterval = 5 * time.Second
	maxLogicalSyncInterval = 30 * time.Second
	syncCostFactor         = 10

	syncQueryTimeout = 10 * time.Second
	// logicalSlotTimeout bounds the creation of a logical slot, which waits for the open write transactions, and its advance.
	logicalSlotTimeout = 10 * time.Minute
	// temporarySlotTimeout is the time for which a temporary slot outlives the last successful round.
	temporarySlotTimeout = time.Minute
	// abandonedSlotTimeout exceeds the interval at which failover managers advance their copies of logical slots.
	abandonedSlotTimeout = 3 * time.Minute
)

// HostReport is the outcome of one round of Synchronize for one host.
type HostReport struct {
	Address   string
	IsPrimary bool
	// Err is why the relay might not continue after a promotion of the host, or nil.
	Err error
}

// Synchronize keeps a slot at the position of the primary's slot slotName on each standby that dsn lists, until ctx ends.
// The primary's slots are the only state: on a standby, any relay's slot is dropped once the primary lacks it.
// Each host has its own goroutine, which calls report after each round. With a single host it returns at once.
func Synchronize(ctx context.Context, dsn, slotName string, report func(HostReport)) error {
	config, err := primary.ParseDSN(dsn)
	if err != nil {
		return err
	}
	config.RuntimeParams["idle_session_timeout"] = fmt.Sprint(temporarySlotTimeout.Milliseconds())
	hosts := primary.SplitHosts(config)
	if len(hosts) == 1 {
		return nil
	}
	replicationSlot := &sharedSession{session: primary.NewSession(dsn)}
	defer replicationSlot.session.Close()
	var group sync.WaitGroup
	for _, h := range hosts {
		s := &slotSynchronizer{slotName: slotName, host: h, report: report, primary: replicationSlot, standby: primary.NewHostSession(h)}
		group.Go(func() { s.run(ctx) })
	}
	group.Wait()
	return nil
}

// sharedSession is a Session that is safe for concurrent use.
type sharedSession struct {
	mutex   sync.Mutex
	session *primary.Session
}

func (s *sharedSession) run(ctx context.Context, query func(context.Context, *pgx.Conn) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.session.Run(ctx, syncQueryTimeout, query)
}

// slotSynchronizer maintains the slots of one host while that is a standby.
type slotSynchronizer struct {
	slotName string
	host     primary.Host
	report   func(HostReport)
	primary  *sharedSession
	standby  *primary.Session
	// wasPrimary is set from when the host was seen as the primary until its stale slots are dropped.
	wasPrimary bool
	// laggingSince has the time at which a logical slot without the suffix was first seen behind its original at a position.
	laggingSince    map[slotPosition]time.Time
	advanceDuration time.Duration
}

type slotPosition struct {
	name     string
	position change.Position
}

func (s *slotSynchronizer) run(ctx context.Context) {
	defer s.standby.Close()
	successTime := time.Now()
	for interval := time.Duration(0); notify.Sleep(ctx, interval); {
		s.advanceDuration = 0
		result, err := s.runRound(ctx)
		if err == nil {
			successTime = time.Now()
		} else if result.Err = err; time.Since(successTime) > temporarySlotTimeout {
			s.standby.Close()
		}
		if result.Address = s.host.Address; ctx.Err() == nil {
			s.report(result)
		}
		if interval = syncInterval; s.advanceDuration > 0 {
			interval = min(max(syncCostFactor*s.advanceDuration, minLogicalSyncInterval), maxLogicalSyncInterval)
		}
	}
}

func (s *slotSynchronizer) runRound(ctx context.Context) (HostReport, error) {
	// The standby is read first, so that the original of each of its slots has been created when the primary is read.
	var standby, primary ServerSlots
	if err := s.standby.Run(ctx, syncQueryTimeout, standby.Read); err != nil {
		return HostReport{}, err
	}
	if !standby.IsStandby {
		s.wasPrimary = true
		return HostReport{IsPrimary: true}, s.dropStandbySlot(ctx, &standby)
	}
	if err := s.primary.run(ctx, primary.Read); err != nil {
		return HostReport{}, err
	}
	if standby.SystemID != primary.SystemID {
		return HostReport{}, ErrOtherSystem
	}
	own, obstacle := s.chooseOwnSlot(&standby, &primary)
	if err := s.updateSlots(ctx, &standby, &primary, own.Name); err != nil || obstacle != nil {
		return HostReport{Err: obstacle}, err
	}
	existing := standby.findValidSlot(own.Name)
	if existing == nil || existing.Database != own.Database {
		s.report(HostReport{Address: s.host.Address, Err: ErrPending})
		return HostReport{Err: ErrPending}, s.createSlot(ctx, own)
	}
	if existing.Position > own.Position {
		return HostReport{Err: ErrPending}, nil
	}
	return HostReport{}, nil
}

// ErrPending is the HostReport.Err until the primary's slot has reached the position at which the standby's was created.
var ErrPending = errors.New("the relay's slot on it is new, and covers neither the open transactions nor the last seconds yet")

// dropStandbySlot keeps the relay's slot with the suffix on a promoted host only until the source streams from its own slot there.
func (s *slotSynchronizer) dropStandbySlot(ctx context.Context, promoted *ServerSlots) error {
	name := s.slotName + StandbySuffix
	if promoted.findValidSlot(name) == nil {
		return nil
	}
	return s.standby.Run(ctx, syncQueryTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		tag, err := conn.Exec(ctx, "SELECT FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid WHERE slot_name = $1", s.slotName)
		if err != nil || tag.RowsAffected() == 0 {
			return cmp.Or(err, fmt.Errorf("replication slot %s is not in use", s.slotName))
		}
		return Drop(ctx, conn, name)
	})
}

// chooseOwnSlot returns the slot that the relay needs on the standby, with the position of the original, or why it can have none.
func (s *slotSynchronizer) chooseOwnSlot(standby, primary *ServerSlots) (relaySlot, error) {
	original := primary.findValidSlot(s.slotName)
	if original == nil {
		original = primary.findValidSlot(s.slotName + StandbySuffix)
	}
	if original == nil {
		return relaySlot{}, fmt.Errorf("the primary has no valid replication slot %s", s.slotName)
	}
	isLogical := original.Database != ""
	own := relaySlot{Name: s.slotName, Database: original.Database, Position: original.Position, IsTemporary: !standby.IsBounded}
	existing := standby.findValidSlot(s.slotName)
	hasLogicalSlot := isLogical && existing != nil && existing.Database == own.Database && !existing.IsTemporary
	if hasLogicalSlot && existing.IsSynchronized && standby.SynchronizesSlots {
		return own, nil
	}
	if err := standby.checkStandby(isLogical); err != nil {
		return relaySlot{}, err
	}
	// The slot that a former primary still has is ready sooner than a new one.
	isReused := hasLogicalSlot && !existing.IsSynchronized && !standby.SynchronizesSlots
	if (isLogical || own.IsTemporary) && !isReused {
		own.Name += StandbySuffix
	}
	return own, nil
}

// updateSlots drops the standby's stale slots, and advances the physical ones and the relay's own, ownName.
func (s *slotSynchronizer) updateSlots(ctx context.Context, standby, primary *ServerSlots, ownName string) error {
	laggingSince := map[slotPosition]time.Time{}
	var errs []error
	for _, slot := range standby.Slots {
		if slot.IsInUse || slot.IsSynchronized {
			continue
		}
		original, isLogical := primary.FindOriginal(slot), slot.Database != ""
		isStale := original == nil
		switch {
		case isStale || slot.Name == ownName:
		case slot.Name == s.slotName+StandbySuffix || slot.Name == s.slotName && !isLogical:
			isStale = true
		case isLogical && !strings.HasSuffix(slot.Name, StandbySuffix):
			// It remains from the host's time as the primary, unless a failover manager has copied it and advances it.
			key := slotPosition{slot.Name, slot.Position}
			since := cmp.Or(s.laggingSince[key], time.Now())
			if slot.Position < original.Position {
				laggingSince[key] = since
			}
			isStale = s.wasPrimary && slot.Name == s.slotName || standby.SynchronizesSlots || time.Since(since) > abandonedSlotTimeout
		}
		switch {
		case isStale:
			errs = append(errs, s.changeSlot(ctx, syncQueryTimeout, dropSlotCall, slot.Name))
		case slot.Position >= original.Position:
		case !isLogical:
			errs = append(errs, s.changeSlot(ctx, syncQueryTimeout, advanceSlotCall, slot.Name, original.Position.String()))
		case slot.Name == ownName:
			startTime := time.Now()
			errs = append(errs, s.changeSlot(ctx, logicalSlotTimeout, advanceSlotCall, slot.Name, original.Position.String()))
			s.advanceDuration = time.Since(startTime)
		}
	}
	err := errors.Join(errs...)
	s.laggingSince, s.wasPrimary = laggingSince, s.wasPrimary && err != nil
	return err
}

func (s *slotSynchronizer) changeSlot(ctx context.Context, timeout time.Duration, call string, arguments ...any) error {
	return s.standby.Run(ctx, timeout, func(ctx context.Context, conn *pgx.Conn) error {
		return changeStandbySlot(ctx, conn, call, arguments...)
	})
}

func (s *slotSynchronizer) createSlot(ctx context.Context, slot relaySlot) (err error) {
	if slot.Database != "" {
		err = s.createLogicalSlot(ctx, slot.Name)
	} else {
		err = s.standby.Run(ctx, syncQueryTimeout, func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "SELECT pg_create_physical_replication_slot($1, true, $2) WHERE pg_is_in_recovery()", slot.Name, slot.IsTemporary)
			return err
		})
	}
	if err != nil {
		return fmt.Errorf("create replication slot %s: %w", slot.Name, err)
	}
	return nil
}

// createLogicalSlot uses a replication connection. The SQL function would wait for replay with a snapshot that can block replay.
func (s *slotSynchronizer) createLogicalSlot(ctx context.Context, name string) error {
	defer s.startLoggingSnapshots(ctx)()
	ctx, cancel := context.WithTimeout(ctx, logicalSlotTimeout)
	defer cancel()
	config := s.host.Config.Copy()
	config.ValidateConnect = nil
	config.RuntimeParams["replication"], config.RuntimeParams["application_name"] = "database", primary.ReplicationApplicationName
	conn, err := primary.ConnectLogical(ctx, config)
	if err != nil {
		return err
	}
	defer primary.Close(conn)
	if conn.ParameterStatus("in_hot_standby") != "on" {
		return nil
	}
	return conn.Exec(ctx, "CREATE_REPLICATION_SLOT "+pgx.Identifier{name}.Sanitize()+" LOGICAL pgoutput (SNAPSHOT 'nothing')").Close()
}

// startLoggingSnapshots makes the primary log its running transactions, for which the creation of a logical slot on a standby waits.
func (s *slotSynchronizer) startLoggingSnapshots(ctx context.Context) (stop func()) {
	loopCtx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for delay := syncInterval / 10; notify.Sleep(loopCtx, delay); delay = min(2*delay, maxLogicalSyncInterval) {
			// Without the privilege for this, the primary logs them within 15 s.
			_ = s.primary.run(ctx, func(ctx context.Context, conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, "SELECT pg_log_standby_snapshot()")
				return err
			})
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}
