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

// errLoadAborted means that the failure of another range has aborted the transaction of a frozenWriter.
var errLoadAborted = errors.New("the table's load was rolled back")

// ListServerSettings returns the store's parameters with which Run writes each page only once.
func ListServerSettings() map[string]string {
	return map[string]string{"wal_level": "minimal", "max_wal_senders": "0", "archive_mode": "off", "autovacuum": "off", "wal_buffers": "16MB"}
}

// frozenWriter loads the ranges of a table in a transaction that has truncated it. Such rows need no WAL and are frozen
// and all-visible at once, so neither an index build nor a vacuum writes their pages again. It is safe for concurrent use.
//
// Each transaction is a piece. The first one commits. A later one also truncates the table, but then points the catalog at the
// existing files again, and appends to those. It rolls back, which restores the catalog and leaves the rows, because they are frozen.
type frozenWriter struct {
	connect   func(context.Context) (*pgx.Conn, error)
	tableName string
	storeOID  uint32

	mutex sync.Mutex
	// conn is nil between two pieces.
	conn *pgx.Conn
	// restoreSQL is the present piece's result of removeModifiers.
	restoreSQL string
	// hasRows is set once a piece has ended.
	hasRows bool
	// isClosed is set by close and after the first error.
	isClosed bool
}

// beginLaterPieceSQL takes the OID and the name of the table, which has no index except that of its TOAST table.
const beginLaterPieceSQL = `BEGIN;
CREATE TEMPORARY TABLE existing AS SELECT oid AS relation, relfilenode FROM pg_class, (SELECT reltoastrelid FROM pg_class WHERE oid = %[1]d) t(toast)
	WHERE oid IN (%[1]d, toast, (SELECT indexrelid FROM pg_index WHERE indrelid = toast));
TRUNCATE ONLY %[2]s;
UPDATE pg_class SET relfilenode = existing.relfilenode FROM pg_temp.existing WHERE oid = relation`

func (w *frozenWriter) copyRows(ctx context.Context, input io.Reader, target string, isBinary bool) (tag pgconn.CommandTag, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return tag, errLoadAborted
	}
	if w.conn == nil {
		err = w.beginPiece(ctx)
	}
	if err == nil {
		tag, err = w.conn.PgConn().CopyFrom(ctx, input, formatCopyFrom(target, isBinary, "FREEZE"))
	}
	if err != nil {
		w.closeLocked()
	}
	return tag, err
}

// beginPiece opens a new session, because the previous one would continue on the last page that it has written.
func (w *frozenWriter) beginPiece(ctx context.Context) (err error) {
	if w.conn, err = w.connect(ctx); err != nil {
		return err
	}
	statements := "BEGIN; TRUNCATE ONLY " + w.tableName
	if w.hasRows {
		statements = fmt.Sprintf(beginLaterPieceSQL, w.storeOID, w.tableName)
	}
	if _, err = w.conn.Exec(ctx, statements); err == nil {
		w.restoreSQL, err = removeModifiers(ctx, w.conn, w.tableName)
	}
	return err
}

// endPiece makes the rows visible, and then calls inspect. Those of a later piece are durable after the next checkpoint.
// It does nothing between two pieces.
func (w *frozenWriter) endPiece(ctx context.Context, inspect func(*pgx.Conn) error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return errLoadAborted
	} else if w.conn == nil {
		return nil
	}
	statement := w.restoreSQL + "COMMIT"
	if w.hasRows {
		statement = "ROLLBACK"
	}
	_, err := w.conn.Exec(ctx, statement)
	if err == nil {
		err = inspect(w.conn)
	}
	primary.Close(w.conn)
	w.conn, w.hasRows, w.isClosed = nil, true, err != nil
	return err
}

func (w *frozenWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closeLocked()
}

func (w *frozenWriter) closeLocked() {
	if w.conn != nil {
		primary.Close(w.conn)
	}
	w.conn, w.isClosed = nil, true
}
