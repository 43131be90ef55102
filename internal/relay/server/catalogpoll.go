package server

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/schema"
)

const (
	// The time between two audits of the catalogs is auditCostFactor times the duration of one, within these bounds.
	minAuditInterval = time.Second
	maxAuditInterval = time.Minute
	auditCostFactor  = 100
	auditTimeout     = 5 * time.Minute
)

// catalogPoller captures the catalog changes that fire no event trigger, and allows a heartbeat only once they are captured.
type catalogPoller struct {
	config Config
	// secretsSession belongs to the goroutine that decodes.
	secretsSession *primary.Session
	// isAccessCurrent is set while the latest exhaustive capture of roles and settings has succeeded.
	isAccessCurrent atomic.Bool

	auditSignal notify.Signal
	mutex       sync.Mutex
	hasAudited  bool
	auditErr    error
}

func newCatalogPoller(config Config) *catalogPoller {
	return &catalogPoller{config: config, secretsSession: primary.NewSession(config.PrimaryDSN)}
}

// reset makes the next heartbeat wait for a new capture and a new audit.
func (p *catalogPoller) reset() {
	p.isAccessCurrent.Store(false)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasAudited, p.auditErr = false, nil
}

// addSecrets is source.Config.CompletePayload.
func (p *catalogPoller) addSecrets(ctx context.Context, payload []byte) (completed []byte, err error) {
	if !schema.LacksSecrets(payload) {
		return payload, nil
	}
	err = p.secretsSession.Run(ctx, pollTimeout, func(ctx context.Context, conn *pgx.Conn) (err error) {
		completed, err = schema.AddSecrets(ctx, conn, payload)
		return err
	})
	return completed, err
}

func (p *catalogPoller) pollAccess(ctx context.Context, conn *pgx.Conn) error {
	err := schema.CaptureAccess(ctx, conn, true)
	p.isAccessCurrent.Store(err == nil)
	return err
}

// captureBeforeHeartbeat returns nil if a heartbeat may be written.
func (p *catalogPoller) captureBeforeHeartbeat(ctx context.Context, conn *pgx.Conn) error {
	var err error
	if p.isAccessCurrent.Load() {
		err = schema.CaptureAccess(ctx, conn, false)
	} else {
		err = p.pollAccess(ctx, conn)
	}
	if err != nil {
		return err
	}
	if waitErr := p.auditSignal.WaitUntil(ctx, &p.mutex, func() bool {
		err = p.auditErr
		return p.hasAudited
	}); waitErr != nil {
		return fmt.Errorf("wait for the audit of the catalogs: %w", waitErr)
	}
	return err
}

// runAudits audits the catalogs until ctx ends.
func (p *catalogPoller) runAudits(ctx context.Context) {
	session := primary.NewPeriodicSession(p.config.PrimaryDSN)
	defer session.Close()
	for ctx.Err() == nil {
		startTime := time.Now()
		err := session.Run(ctx, auditTimeout, schema.AuditCatalogs)
		p.mutex.Lock()
		p.hasAudited, p.auditErr = true, err
		p.mutex.Unlock()
		p.auditSignal.Broadcast()
		interval := min(max(auditCostFactor*time.Since(startTime), minAuditInterval), maxAuditInterval)
		if err != nil {
			interval = relay.RetryInterval
		}
		notify.Sleep(ctx, interval)
	}
}
