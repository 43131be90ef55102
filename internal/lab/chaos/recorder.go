package chaos

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/lab/checker"
)

const (
	// applicationName distinguishes this package's sessions on the primary from Slipstream's.
	applicationName = "chaos"
	connectTimeout  = 20 * time.Second
	retryInterval   = 100 * time.Millisecond
)

// recorder appends events to a history file. It is safe for concurrent use.
type recorder struct {
	startedAt time.Time

	mutex  sync.Mutex
	file   *os.File
	buffer *bufio.Writer
	err    error
}

func createRecorder(path string, run checker.Run) (*recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	r := &recorder{startedAt: time.Now(), file: file, buffer: bufio.NewWriter(file)}
	run.FormatVersion, run.StartedAt = checker.FormatVersion, r.startedAt
	r.record(checker.Event{Run: &run})
	return r, nil
}

func (r *recorder) now() checker.Time { return time.Since(r.startedAt) }

func (r *recorder) record(event checker.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.buffer).Encode(event)
	}
}

func (r *recorder) close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.buffer.Flush(), r.file.Close())
}

func describeFailure(err error) *checker.Failure {
	if err == nil {
		return nil
	}
	failure := &checker.Failure{Message: err.Error()}
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		failure.SQLState = serverError.Code
	}
	return failure
}

// session is a client connection that is opened again after it breaks.
type session struct {
	dsn string
	// parameters are added to the startup message.
	parameters map[string]string
	conn       *pgx.Conn
	// number is unique to conn.
	number int64
}

var connectionCount atomic.Int64

func (s *session) connect(ctx context.Context) (*pgx.Conn, error) {
	if s.conn != nil && !s.conn.IsClosed() {
		return s.conn, nil
	}
	config, err := pgx.ParseConfig(s.dsn)
	if err != nil {
		return nil, err
	}
	config.ConnectTimeout = connectTimeout
	config.RuntimeParams["application_name"] = applicationName
	maps.Copy(config.RuntimeParams, s.parameters)
	s.number = connectionCount.Add(1)
	s.conn, err = pgx.ConnectConfig(ctx, config)
	return s.conn, err
}

// rollBack ends a failed transaction, and closes the connection if that is not possible.
func (s *session) rollBack(ctx context.Context) {
	if s.conn == nil || s.conn.PgConn().TxStatus() == 'I' {
		return
	}
	if _, err := s.conn.Exec(ctx, "ROLLBACK"); err != nil {
		s.close()
	}
}

func (s *session) close() {
	if s.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = s.conn.Close(ctx)
	}
}
