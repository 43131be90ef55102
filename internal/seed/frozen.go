package seed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/primary"
)

// minFrozenBytes is the size from which a table's WAL costs more than a connection and a sync of its file.
const minFrozenBytes = 2 << 20

// errLoadAborted means that an error of the store has aborted the transaction of a frozenWriter.
var errLoadAborted = errors.New("the table's load was rolled back")

// ListServerSettings returns the store's parameters with which Run writes each page only once.
func ListServerSettings() map[string]string {
	return map[string]string{"wal_level": "minimal", "max_wal_senders": "0", "archive_mode": "off", "autovacuum": "off", "wal_buffers": "16MB"}
}

// frozenWriter loads all ranges of a table in the transaction that has truncated it. Such rows need no WAL and are frozen
// and all-visible at once, so neither an index build nor a vacuum writes their pages again. It is safe for concurrent use.
type frozenWriter struct {
	connect   func(context.Context) (*pgx.Conn, error)
	tableName string

	mutex sync.Mutex
	conn  *pgx.Conn
	// isClosed is set after the commit or the first error.
	isClosed bool
}

func (w *frozenWriter) copyRows(ctx context.Context, input io.Reader, target string, isBinary bool) (tag pgconn.CommandTag, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return tag, errLoadAborted
	}
	if w.conn == nil {
		if w.conn, err = w.connect(ctx); err == nil {
			_, err = w.conn.Exec(ctx, "BEGIN; TRUNCATE ONLY "+w.tableName)
		}
	}
	if err == nil {
		tag, err = w.conn.PgConn().CopyFrom(ctx, input, formatCopyFrom(target, isBinary, "FREEZE"))
	}
	if err != nil {
		w.close()
		return tag, fmt.Errorf("%w: %w", errLoadAborted, err)
	}
	return tag, nil
}

// commit requires that no call of copyRows is running, as does close.
func (w *frozenWriter) commit(ctx context.Context) error {
	if w.isClosed {
		return errLoadAborted
	}
	defer w.close()
	_, err := w.conn.Exec(ctx, "COMMIT")
	return err
}

func (w *frozenWriter) close() {
	if w.conn != nil && !w.isClosed {
		primary.Close(w.conn)
	}
	w.isClosed = true
}
