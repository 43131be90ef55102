package seed

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary"
	"slipstream/internal/seed/scan"
)

// storePool runs statements on a bounded number of store connections, which it opens on first use.
type storePool struct {
	connect scan.ConnectFunc
	// idle holds one entry for each connection that is not in use: nil until it is opened.
	idle chan *pgx.Conn
}

func newStorePool(size int, connect scan.ConnectFunc) *storePool {
	pool := &storePool{connect: connect, idle: make(chan *pgx.Conn, size)}
	for range size {
		pool.idle <- nil
	}
	return pool
}

func (p *storePool) execute(ctx context.Context, statement string) (err error) {
	conn := <-p.idle
	defer func() { p.idle <- conn }()
	if conn == nil || conn.IsClosed() {
		if conn, err = p.connect(ctx); err != nil {
			return err
		}
	}
	if _, err := conn.Exec(ctx, statement); err != nil {
		return fmt.Errorf("%s: %w", statement, err)
	}
	return nil
}

// close waits for the running statements.
func (p *storePool) close() {
	for range cap(p.idle) {
		if conn := <-p.idle; conn != nil {
			primary.Close(conn)
		}
	}
}
