package server

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary"
	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

const (
	// maxSuspension is the time for which DDL can keep replicas from publishing, before a pause begins.
	maxSuspension = 500 * time.Millisecond
	// failedPauseDelay is the time between the starts of two pauses if the first has not let replicas publish.
	failedPauseDelay = 3 * capture.MaxCommandPause
)

// commandPauser interrupts a series of DDL that outpaces the audits. On pgoutput each command causes a mark, and replicas publish
// only after a capture that no further mark precedes. A pause lasts until the log has such a capture.
type commandPauser struct {
	config Config
	// markedXID is the latest commit that was marked for a catalog change, until the log has its capture. It is 0 otherwise.
	markedXID uint32
	dueTime   time.Time
	// endPause is nil unless a pause has begun.
	endPause context.CancelFunc
}

func (p *commandPauser) observeMark(ctx context.Context, xid uint32) {
	if p.markedXID == 0 {
		p.dueTime = time.Now().Add(maxSuspension)
	} else if time.Now().After(p.dueTime) {
		p.reset()
		p.dueTime = time.Now().Add(failedPauseDelay)
		ctx, p.endPause = context.WithTimeout(ctx, capture.MaxCommandPause)
		go p.holdPause(ctx)
	}
	p.markedXID = xid
}

func (p *commandPauser) holdPause(ctx context.Context) {
	session := primary.NewSession(p.config.PrimaryDSN)
	defer session.Close()
	if err := session.Run(ctx, capture.MaxCommandPause, func(ctx context.Context, conn *pgx.Conn) error {
		return capture.PauseCommands(ctx, conn)
	}); err != nil {
		p.config.Logger.Debug("cannot pause DDL", "error", err)
		return
	}
	<-ctx.Done()
}

func (p *commandPauser) observeCapture(payload []byte) {
	if p.markedXID != 0 && description.CapturesCommit(payload, capture.ScopeObjects, p.markedXID) {
		p.reset()
	}
}

func (p *commandPauser) reset() {
	if p.endPause != nil {
		p.endPause()
	}
	p.markedXID, p.endPause = 0, nil
}
