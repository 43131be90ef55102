package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/errorlog"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
)

// repairDelay is the time from an interruption, or from the last sign of a restore, until its repair. It covers the
// reconnections of a parallel pg_restore, and lets a script that alters several objects cause one seed.
const repairDelay = time.Second

// captureMonitor keeps a relay from streaming, and from writing on the primary, unless capture is known to work.
// The primary records each interruption (sql/primary_guard.sql in package capture), so the guard keeps no file.
type captureMonitor struct {
	primaryDSN    string
	logger        *slog.Logger
	setupFailures errorlog.Limiter
	// setups has the set-up that checkObjects has started, while isSetupRunning is set.
	setups         sync.WaitGroup
	isSetupRunning atomic.Bool

	// Only the goroutine of ingest uses these.
	state      primary.CaptureState
	repairTime time.Time

	mutex        sync.Mutex
	interruption error
	gapEnd       change.Position
	// intactTime is the start of the last query that has found no interruption.
	intactTime time.Time
	stopSource context.CancelCauseFunc
}

// repair takes the next step of a repair, if one is needed. It returns nil once capture works, and else what it waits for.
func (g *captureMonitor) repair(ctx context.Context) error {
	session := primary.NewSession(g.primaryDSN)
	defer session.Close()
	if err := session.Run(ctx, lineageTimeout, g.readState); err != nil || g.state.Interruption == nil {
		return err
	}
	interruption := g.state.Interruption
	if err := g.repairObjects(ctx, session); err != nil {
		return fmt.Errorf("%w; %w", interruption, err)
	}
	return session.Run(ctx, lineageTimeout, func(ctx context.Context, conn *pgx.Conn) error {
		if transaction, err := primary.CloseGap(ctx, conn); err != nil {
			return fmt.Errorf("%w; %w", interruption, err)
		} else if transaction != "" {
			return fmt.Errorf("%w; the relay has repaired it, and continues when %s has ended", interruption, transaction)
		}
		if err := g.readState(ctx, conn); err != nil {
			return err
		}
		return g.state.Interruption
	})
}

func (g *captureMonitor) readState(ctx context.Context, conn *pgx.Conn) (err error) {
	if g.state, err = primary.ReadCaptureState(ctx, conn); err != nil {
		return err
	}
	if g.state.Interruption == nil || !g.state.NeedsSetup {
		g.repairTime = time.Time{}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.interruption, g.gapEnd = g.state.Interruption, g.state.GapEnd
	return nil
}

func (o *primaryOrigin) getCaptureGapEnd() change.Position {
	o.capture.mutex.Lock()
	defer o.capture.mutex.Unlock()
	return o.capture.gapEnd
}

// getInterruptionAge returns an upper bound. A restore can have begun its first statement a little before capture was interrupted.
func (g *captureMonitor) getInterruptionAge() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return time.Since(g.intactTime.Add(-repairDelay))
}

func (g *captureMonitor) repairObjects(ctx context.Context, session *primary.Session) error {
	if !g.state.NeedsSetup {
		return nil
	}
	var restore string
	if err := session.Run(ctx, lineageTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
		restore, err = primary.FindUnfinishedRestore(ctx, conn, g.getInterruptionAge())
		return err
	}); err != nil {
		return err
	}
	if restore != "" || g.repairTime.IsZero() {
		g.repairTime = time.Now().Add(repairDelay)
	}
	switch {
	case restore != "":
		return fmt.Errorf("the relay repairs it when %s has finished", restore)
	case time.Now().Before(g.repairTime):
		return errors.New("the relay is about to repair it")
	}
	g.logger.Warn("repairing the objects of set-up", "reason", g.state.Interruption)
	return setup.RepeatSetup(ctx, g.primaryDSN)
}

// runSource calls run, which continues a log that ends at after, until runQuery notices an interruption.
// The error wraps change.ErrGap if the log ends before the end of the last one.
func (g *captureMonitor) runSource(ctx context.Context, after change.Position, run func(context.Context) error) error {
	if after < g.state.GapEnd {
		return fmt.Errorf("%w: %w until %s: %s", change.ErrGap, primary.ErrCaptureInterrupted, g.state.GapEnd, g.state.GapReason)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	g.mutex.Lock()
	if g.stopSource = cancel; g.interruption != nil {
		cancel(g.interruption)
	}
	g.mutex.Unlock()
	err := run(ctx)
	return cmp.Or(context.Cause(ctx), err)
}

// disconnectSource ends the present runSource with cause.
func (g *captureMonitor) disconnectSource(cause error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.stopSource(cause)
}

// runQuery is session.Run, except during an interruption. It stops the source if query reveals one, or a restored primary.
func (g *captureMonitor) runQuery(ctx context.Context, session *primary.Session, timeout time.Duration, query func(context.Context, *pgx.Conn) error) error {
	g.mutex.Lock()
	err := g.interruption
	g.mutex.Unlock()
	if err != nil {
		return err
	}
	if err = session.Run(ctx, timeout, query); errors.Is(err, primary.ErrCaptureInterrupted) || errors.Is(err, change.ErrRestored) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.interruption = err
		g.stopSource(err) // Heartbeats and polls begin after the first runSource.
	}
	return err
}

// checkObjects returns the interruption of capture, if there is one. After a harmless change of an object it repeats the set-up,
// which revokes other roles' privileges, finds the tables that await publication, and makes the next comparisons cheap again.
// With isSetupComplete it also does so after a restarted relay of the previous release has installed its own functions.
// The set-up can take longer than a poll may, so it runs in the background until setupCtx ends.
func (g *captureMonitor) checkObjects(ctx, setupCtx context.Context, conn *pgx.Conn, isSetupComplete bool) error {
	wasSetupRunning := g.isSetupRunning.Load()
	startTime := time.Now()
	state, err := primary.ReadCaptureState(ctx, conn)
	if err == nil && state.Interruption == nil {
		g.mutex.Lock()
		g.intactTime = startTime
		g.mutex.Unlock()
	}
	needsSetup := state.NeedsSetup || state.HasPreviousRelease && isSetupComplete
	if err != nil || state.Interruption != nil || !needsSetup || wasSetupRunning {
		return cmp.Or(err, state.Interruption)
	}
	if restore, err := primary.FindRestore(ctx, conn); err != nil || restore != "" {
		return err
	}
	g.isSetupRunning.Store(true)
	g.setups.Go(func() {
		defer g.isSetupRunning.Store(false)
		if err := setup.RefreshSetup(setupCtx, g.primaryDSN); err != nil && setupCtx.Err() == nil {
			g.setupFailures.Warn(g.logger, "cannot repeat the set-up after a harmless change of its objects", err)
		}
	})
	return nil
}
