package apply

import (
	"context"
	"errors"
	"fmt"
	"time"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/crashpoint"
	"slipstream/internal/notify"
)

const dropRetryDelay = time.Second

// errStreamAborted shortens a Route task whose result will be discarded. A withdrawn stream can have hundreds of tables left.
var errStreamAborted = fmt.Errorf("%w: its stream is aborted", stream.ErrNoShadow)

// sessionPlanner is the stream.Planner of one Route task.
type sessionPlanner struct {
	useSession func(use func(context.Context, Session) error) error
	logFailure func(table change.TableID, err error)
}

func (e *Engine) newPlanner(ctx context.Context, task *runningTask) sessionPlanner {
	return sessionPlanner{
		useSession: func(use func(context.Context, Session) error) error {
			var isAborted bool
			if e.runLocked(func() { isAborted = task.Stream.GetPhase() == stream.Aborted }); isAborted {
				return errStreamAborted
			}
			return e.useSpareSession(ctx, task, func(session Session) error { return use(ctx, session) })
		},
		logFailure: func(table change.TableID, err error) {
			e.config.Logger.Info("the rows of a table have to wait for their commit", "stream", task.Stream.ID, "table_oid", table, "reason", err)
		},
	}
}

func (p sessionPlanner) PreviewSchemaChange(earlier stream.Preview, payload []byte) (preview stream.Preview, effects []change.TableEffect, _ error) {
	err := p.useSession(func(ctx context.Context, session Session) (err error) {
		preview, effects, err = session.PreviewSchemaChange(ctx, earlier, payload)
		return err
	})
	if errors.Is(err, errStreamAborted) {
		return earlier, nil, nil
	}
	return preview, effects, err
}

func (p sessionPlanner) CreateShadow(request stream.ShadowRequest) (shadow *rowset.Table, _ error) {
	err := p.useSession(func(ctx context.Context, session Session) (err error) {
		shadow, err = session.CreateShadow(ctx, request)
		return err
	})
	if errors.Is(err, stream.ErrNoShadow) && !errors.Is(err, errStreamAborted) {
		p.logFailure(request.Table, err)
	}
	crashpoint.Pass(crashpoint.AfterShadowCreation)
	return shadow, err
}

// dropShadows drops shadow tables that no decision needs any longer, in the background. The next recovery finds those that are left.
func (e *Engine) dropShadows(names []string) {
	if len(names) == 0 {
		return
	}
	e.startGoroutine(func(ctx context.Context) error {
		crashpoint.Pass(crashpoint.BeforeShadowDrop)
		for {
			err := e.config.Store.DropShadows(ctx, names)
			if err == nil || !notify.Sleep(ctx, dropRetryDelay) {
				return nil
			}
			e.config.Logger.Info("dropping shadow tables again", "error", err)
		}
	})
}

// endsLoad reports whether the changes of a plain commit have a load, whose rows only a stream can apply.
func (e *Engine) endsLoad(changes []byte) (isFound bool) {
	_ = change.VisitChanges(changes, func(next *change.Change) error { // The dispatcher has decoded them.
		isFound = isFound || next.Op == change.OpSchema && e.config.Store.IsLoadEnd(next.Payload)
		return nil
	})
	return isFound
}
