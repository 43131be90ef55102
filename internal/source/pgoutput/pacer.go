package pgoutput

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pacedBufferBytes is the receive buffer while pacing. It must hold several segments, or the
	// sender stalls until its persist timer fires.
	pacedBufferBytes   = 32 << 10
	pacedSegmentBytes  = 8 << 10
	unpacedBufferBytes = 4 << 20

	// messageInterval is a little less than the time in which a walsender can produce a message.
	messageInterval = 2500 * time.Nanosecond
	minPause        = 500 * time.Microsecond
	maxPause        = 3 * time.Millisecond

	samplePeriod = 50 * time.Millisecond
	// minPacedRate, in messages per second, is where the walsender's cost begins to matter.
	minPacedRate = 30_000
	// maxPacedRoundTrip excludes links on which the small buffer would limit throughput.
	maxPacedRoundTrip = 300 * time.Microsecond
)

// pacer makes a busy walsender cheaper. The walsender calls send once per message, and most of that
// call's cost is transmitting a packet. With a small receive buffer that is read only now and then,
// messages instead accumulate in the sender's socket and leave as a few large packets.
//
// Pacing is on only for many small messages over a short TCP path. See journal/decisions/sources/pgoutput-reader.md.
type pacer struct {
	// conn is nil if the connection is never paced.
	conn *net.TCPConn
	// hasSmallBuffer is set one sample period before pause is. The kernel would drop packets that
	// were sent into the earlier, larger window if they were not read at once.
	hasSmallBuffer bool
	// pause precedes each read.
	pause time.Duration

	sampleStart             time.Time
	messageCount, byteCount int
}

func newPacer(conn net.Conn) pacer {
	tcp, _ := conn.(*net.TCPConn)
	return pacer{conn: tcp, sampleStart: time.Now()}
}

func (p *pacer) countMessage(size int) {
	p.messageCount++
	p.byteCount += size
}

// wait is called before each read.
func (p *pacer) wait() {
	if p.conn == nil {
		return
	}
	if elapsed := time.Since(p.sampleStart); elapsed >= samplePeriod {
		p.setPause(choosePause(p.messageCount, p.byteCount, elapsed, p.readRoundTrip()))
		p.sampleStart, p.messageCount, p.byteCount = time.Now(), 0, 0
	}
	if p.pause > 0 {
		// time.Sleep rounds up to a millisecond when the process is otherwise idle.
		duration := unix.NsecToTimespec(p.pause.Nanoseconds())
		_ = unix.Nanosleep(&duration, nil)
	}
}

// setPause ignores a failure to resize the buffer, because pacing is only an optimization.
func (p *pacer) setPause(pause time.Duration) {
	switch {
	case pause > 0 && !p.hasSmallBuffer:
		p.hasSmallBuffer = p.conn.SetReadBuffer(pacedBufferBytes) == nil
		return
	case pause == 0 && p.hasSmallBuffer:
		p.hasSmallBuffer = p.conn.SetReadBuffer(unpacedBufferBytes) != nil
	}
	p.pause = pause
}

// readRoundTrip returns the connection's minimum round-trip time, or an hour if it is unknown.
func (p *pacer) readRoundTrip() time.Duration {
	roundTrip := time.Hour
	if socket, err := p.conn.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
			}
		})
	}
	return roundTrip
}

// choosePause returns the time in which the fastest walsender would fill the buffer with messages
// like the sampled ones, or zero if pacing would not pay.
func choosePause(messageCount, byteCount int, elapsed, roundTrip time.Duration) time.Duration {
	if float64(messageCount) < minPacedRate*elapsed.Seconds() || roundTrip > maxPacedRoundTrip {
		return 0
	}
	// The kernel doubles the requested buffer size.
	pause := messageInterval * time.Duration(2*pacedBufferBytes*messageCount/byteCount)
	if pause < minPause {
		return 0
	}
	return min(pause, maxPause)
}
