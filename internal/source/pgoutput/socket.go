package pgoutput

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"slipstream/internal/primary"
)

const (
	socketBufferSize = 256 << 10
	silenceTimeout   = primary.WALSenderTimeout / 2
	replyTimeout     = 500 * time.Millisecond
)

// socket is the replication connection beneath TLS. Only here is it known when the input at hand
// is exhausted: a TLS connection returns one record, and so one message, per read.
type socket struct {
	net.Conn
	pacer pacer
	// The remaining fields are set by beginStreaming.
	buffered *bufio.Reader
	// flush is called before each read from the kernel.
	flush func() error
	// isSenderBusy says whether silence since a time is caused by the walsender's work.
	isSenderBusy func(since time.Time) bool
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func newSocket(conn net.Conn) net.Conn { return &socket{Conn: conn, pacer: newPacer(conn)} }

// findSocket returns the socket of a connection that was dialed with newSocket.
func findSocket(conn net.Conn) *socket {
	if secure, isTLS := conn.(*tls.Conn); isTLS {
		conn = secure.NetConn()
	}
	return conn.(*socket)
}

func (s *socket) beginStreaming(flush func() error, isSenderBusy func(time.Time) bool) {
	s.flush, s.isSenderBusy = flush, isSenderBusy
	s.buffered = bufio.NewReaderSize(readerFunc(s.receive), socketBufferSize)
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.buffered == nil {
		return s.Conn.Read(buffer)
	}
	return s.buffered.Read(buffer)
}

// receive reads from the kernel once. Periodic status updates request a reply, so silence means a
// half-open connection, unless the walsender is too busy to read them: reconnecting would then
// only repeat its work.
func (s *socket) receive(buffer []byte) (int, error) {
	if err := s.flush(); err != nil {
		return 0, err
	}
	s.pacer.wait()
	for silenceStart := time.Now(); ; {
		count, err := s.readWithTimeout(buffer, silenceTimeout)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		if s.isSenderBusy(silenceStart.Add(silenceTimeout / 2)) {
			continue
		}
		// A busy walsender reads its status updates after half of wal_sender_timeout, which is about
		// now. If it has just done so, it no longer looks busy, but its reply is under way.
		if count, err = s.readWithTimeout(buffer, replyTimeout); !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		return 0, fmt.Errorf("the primary has sent nothing for %s", time.Since(silenceStart).Round(time.Millisecond))
	}
}

func (s *socket) readWithTimeout(buffer []byte, timeout time.Duration) (int, error) {
	if err := s.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return 0, err
	}
	return s.Conn.Read(buffer)
}
