package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/notify"
)

const (
	// rotationInterval is how long one transaction keeps exporting. Its first export pins xmin.
	rotationInterval = 50 * time.Millisecond
	// retentionTime is how long an exporter stays open after its last import.
	retentionTime = 50 * time.Millisecond
	// importTimeout is how long a retired exporter waits for FinishImport, which for a long query
	// comes long after the import itself. An import that really is this late fails.
	importTimeout = 5 * time.Second
	// maxExporters bounds the connections. When all are in use, the newest one keeps exporting.
	maxExporters       = 6
	retirementInterval = 25 * time.Millisecond
	storeTimeout       = 4 * time.Second

	// Settings of the replicated database must not end an exporter.
	disableTimeoutsSQL = `SELECT pg_catalog.set_config(name, '0', false) FROM pg_catalog.pg_settings WHERE name IN
		('statement_timeout', 'lock_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout', 'transaction_timeout')`
	// Under READ COMMITTED each export takes a new snapshot.
	beginSQL  = "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY"
	exportSQL = "SELECT pg_catalog.%s(), pg_catalog.pg_current_snapshot(), (%s)"
	// findExportFunctionSQL selects the name of the built-in pg_export_snapshot. The gateway replaces it by a volatile function
	// in PL/pgSQL, which would export a later snapshot than the one that the other columns of exportSQL describe.
	findExportFunctionSQL = "SELECT proname FROM pg_catalog.pg_proc WHERE oid = 3809"
	// Each connection prepares beginSQL and exportSQL under these names.
	beginStatement, exportStatement = "begin", "export"
	// An import and a horizon computation both hold ProcArrayLock in share mode, and a transaction
	// without an ID clears its xmin with no lock, so a concurrent VACUUM could miss the xmin of
	// both importer and exporter. A transaction with an ID ends under the exclusive lock.
	endSQL = "SELECT pg_catalog.pg_current_xact_id(); ROLLBACK"
)

// exportedSnapshot can be imported while its exporter is open.
type exportedSnapshot struct {
	id string
	// visibility is the text of pg_current_snapshot() under this snapshot.
	visibility string
	// catalogVersion is the result of Config.CatalogVersionQuery.
	catalogVersion string
	lastBarrier    *barrierRecord
	planEpoch      uint64
	deferredNames  *DeferredNames
	exporter       *exporter
}

// exporter is one open transaction that has exported snapshots.
type exporter struct {
	conn        *pgconn.PgConn
	startedAt   time.Time
	retiredAt   time.Time // zero while it may export or holds the newest snapshot
	isExporting bool      // exportSnapshot is using conn

	importCount  atomic.Int64 // leases whose import has not finished
	lastImportAt atomic.Int64 // nanoseconds after startedAt
}

func (e *exporter) finishImport() {
	e.lastImportAt.Store(int64(time.Since(e.startedAt)))
	e.importCount.Add(-1)
}

func (e *exporter) canEnd(now time.Time) bool {
	if e.retiredAt.IsZero() || e.isExporting {
		return false
	}
	return now.Sub(e.retiredAt) >= importTimeout ||
		e.importCount.Load() == 0 && now.Sub(e.startedAt)-time.Duration(e.lastImportAt.Load()) >= retentionTime
}

// exporterPool rotates exporters over a few connections. Its mutex is never held during I/O.
type exporterPool struct {
	connect             func(context.Context) (*pgconn.PgConn, error)
	onError             func(error)
	catalogVersionQuery string
	logger              *slog.Logger
	background          sync.WaitGroup

	mutex      sync.Mutex
	generation uint64      // incremented by closeAll
	open       []*exporter // includes newest
	newest     *exporter
	idle       []*pgconn.PgConn
}

// export is one attempt to export a snapshot.
type export struct {
	exporter   *exporter
	generation uint64
	// isSent is set while the exporter's connection has unread responses.
	isSent    bool
	result    *exportedSnapshot
	serverErr error
}

// exportSnapshot tries a second time on a new connection, because one backend can fail by itself.
func (p *exporterPool) exportSnapshot(ctx context.Context) (*exportedSnapshot, error) {
	exported, err := p.tryExport(ctx, false)
	if err != nil && ctx.Err() == nil {
		p.logger.Warn("snapshot export failed; trying a new connection", "error", err)
		p.onError(err)
		exported, err = p.tryExport(ctx, true)
	}
	if err != nil && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return exported, err
}

// tryExport finishes in the background if ctx ends, because the connection may hold the newest snapshot and so must stay open.
func (p *exporterPool) tryExport(ctx context.Context, needsNewConnection bool) (*exportedSnapshot, error) {
	attempt, deadline := p.beginExport(needsNewConnection), time.Now().Add(storeTimeout)
	var err error
	if attempt.exporter.conn == nil {
		connectCtx, cancel := context.WithDeadline(ctx, deadline)
		attempt.exporter.conn, err = p.openConnection(connectCtx)
		cancel()
	}
	if err == nil {
		err = attempt.sendRequest(deadline)
	}
	if err == nil {
		err = attempt.readResponses(ctx)
	}
	if attempt.isSent && ctx.Err() != nil {
		p.background.Go(func() {
			_ = attempt.exporter.conn.Conn().SetDeadline(deadline) // If the socket is closed, the read fails too.
			_ = p.endExport(attempt, attempt.readResponses(context.Background()))
		})
		return nil, ctx.Err()
	}
	if err = p.endExport(attempt, err); err != nil {
		return nil, err
	}
	return attempt.result, nil
}

func (p *exporterPool) beginExport(needsNewConnection bool) *export {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	selected := p.newest
	// Without an idle connection the newest exporter continues, so that apply does not wait for a connect.
	if selected == nil || selected.isExporting || needsNewConnection || len(p.idle) > 0 && time.Since(selected.startedAt) >= rotationInterval {
		selected = &exporter{startedAt: time.Now()}
		if !needsNewConnection && len(p.idle) > 0 {
			selected.conn, p.idle = p.idle[len(p.idle)-1], p.idle[:len(p.idle)-1]
		}
		p.open = append(p.open, selected)
	}
	selected.isExporting = true
	return &export{exporter: selected, generation: p.generation}
}

// endExport takes the error of the attempt, and closes its exporter if it returns one.
func (p *exporterPool) endExport(attempt *export, err error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	selected := attempt.exporter
	selected.isExporting = false
	if err == nil && attempt.generation != p.generation {
		err = errors.New("the exporters were closed during the export")
	}
	if err != nil {
		p.open = slices.DeleteFunc(p.open, func(e *exporter) bool { return e == selected })
		if p.newest == selected {
			p.newest = nil
		}
		p.closeConnection(selected.conn)
	}
	return err
}

// sendRequest leaves the deadline on the socket, so every later use has to replace it. Unlike a new timer, that wakes no thread.
func (e *export) sendRequest(deadline time.Time) error {
	conn := e.exporter.conn
	statements, frontend := []string{beginStatement, exportStatement}, conn.Frontend()
	if conn.TxStatus() != 'I' {
		statements = statements[1:]
	}
	for _, name := range statements {
		frontend.SendBind(&pgproto3.Bind{PreparedStatement: name})
		frontend.SendExecute(&pgproto3.Execute{})
	}
	frontend.SendSync(&pgproto3.Sync{})
	err := cmp.Or(conn.Conn().SetDeadline(deadline), frontend.Flush())
	e.isSent = err == nil
	return err
}

// readResponses can be called again after ctx has interrupted it.
func (e *export) readResponses(ctx context.Context) error {
	for {
		message, err := e.exporter.conn.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.DataRow:
			row := message.Values
			e.result = &exportedSnapshot{id: string(row[0]), visibility: string(row[1]), catalogVersion: string(row[2]), exporter: e.exporter}
		case *pgproto3.ErrorResponse:
			e.serverErr = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			e.isSent = false
			return e.serverErr
		}
	}
}

// markNewest retires every other exporter. No new lease may refer to their snapshots.
func (p *exporterPool) markNewest(newest *exporter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.newest = newest
	for _, e := range p.open {
		if e != newest && e.retiredAt.IsZero() {
			e.retiredAt = time.Now()
		}
	}
}

// retireExporters ends retired exporters and keeps one connection ready, until ctx ends.
func (p *exporterPool) retireExporters(ctx context.Context) {
	_ = notify.RepeatPeriodically(ctx, retirementInterval, func() error {
		p.recycleConnections(ctx)
		return nil
	})
}

func (p *exporterPool) recycleConnections(ctx context.Context) {
	var ended []*pgconn.PgConn
	now := time.Now()
	p.mutex.Lock()
	p.open = slices.DeleteFunc(p.open, func(e *exporter) bool {
		canEnd := e.canEnd(now)
		if canEnd {
			ended = append(ended, e.conn)
		}
		return canEnd
	})
	generation := p.generation
	needsConnection := p.newest != nil && len(p.idle)+len(ended) == 0 && len(p.open) < maxExporters
	p.mutex.Unlock()

	for _, conn := range ended {
		p.addIdleConnection(ctx, generation, func(ctx context.Context) (*pgconn.PgConn, error) {
			return conn, cmp.Or(conn.Conn().SetDeadline(time.Now().Add(storeTimeout)), conn.Exec(ctx, endSQL).Close())
		})
	}
	if needsConnection {
		p.addIdleConnection(ctx, generation, p.openConnection)
	}
}

func (p *exporterPool) addIdleConnection(ctx context.Context, generation uint64, prepare func(context.Context) (*pgconn.PgConn, error)) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	conn, err := prepare(ctx)
	if err != nil {
		p.logger.Debug("could not prepare a snapshot exporter", "error", err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil || generation != p.generation || len(p.open)+len(p.idle) >= maxExporters {
		p.closeConnection(conn)
		return
	}
	p.idle = append(p.idle, conn)
}

func (p *exporterPool) openConnection(ctx context.Context) (*pgconn.PgConn, error) {
	conn, err := p.connect(ctx)
	if err != nil {
		return nil, fmt.Errorf("connect to the store: %w", err)
	}
	found := conn.ExecParams(ctx, findExportFunctionSQL, nil, nil, nil, nil).Read()
	if len(found.Rows) == 0 {
		return conn, fmt.Errorf("find the function that exports snapshots: %w", cmp.Or(found.Err, errors.New("pg_proc lacks it")))
	}
	_, beginErr := conn.Prepare(ctx, beginStatement, beginSQL, nil)
	_, exportErr := conn.Prepare(ctx, exportStatement, fmt.Sprintf(exportSQL, found.Rows[0][0], cmp.Or(p.catalogVersionQuery, "SELECT 0")), nil)
	return conn, errors.Join(beginErr, exportErr, conn.Exec(ctx, disableTimeoutsSQL).Close())
}

// closeAll closes every connection in the background. One that is in use is closed by its user.
func (p *exporterPool) closeAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.generation++
	for _, e := range p.open {
		if !e.isExporting {
			p.closeConnection(e.conn)
		}
	}
	for _, conn := range p.idle {
		p.closeConnection(conn)
	}
	p.open, p.newest, p.idle = nil, nil, nil
}

func (p *exporterPool) closeConnection(conn *pgconn.PgConn) {
	if conn == nil {
		return
	}
	p.background.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = conn.Close(ctx) // The socket is closed even if the store is gone.
	})
}
