package pgoutput

import (
	"errors"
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

	// messageInterval gives the longest pause, which suits a slow walsender.
	messageInterval = 2500 * time.Nanosecond
	minPause        = 500 * time.Microsecond
	maxPause        = 3 * time.Millisecond

	// The pause shrinks while fewer than maxLoneShare of the messages arrive in packets of their own. The sender's socket then always
	// has a backlog, so the pause limits the rate.
	maxLoneShare   = 0.1
	pauseStep      = 0.85
	minPauseFactor = 0.125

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
	conn           *net.TCPConn
	hasSmallWindow bool
	// earlierWindowBytes is what remains of the window that was offered before that. The buffer stays large until it has been read,
	// because the kernel would drop those packets, and the sender would wait for its retransmission timer.
	earlierWindowBytes int
	// pause precedes each read.
	pause time.Duration
	// pauseFactor scales the result of choosePause.
	pauseFactor float64
	// segmentCount is the number of TCP segments that had arrived at sampleStart.
	segmentCount uint32

	sampleStart             time.Time
	messageCount, byteCount int
}

func newPacer(conn net.Conn) pacer {
	tcp, _ := conn.(*net.TCPConn)
	return pacer{conn: tcp, pauseFactor: 1, sampleStart: time.Now()}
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
		if info, err := p.readTCPInfo(); err != nil {
			p.pause = 0
		} else {
			p.adaptPause(info.Data_segs_in-p.segmentCount, info.Advmss)
			pause := choosePause(p.messageCount, p.byteCount, elapsed, time.Duration(info.Min_rtt)*time.Microsecond)
			p.setPause(time.Duration(float64(pause)*p.pauseFactor), int(info.Rcv_ssthresh))
			p.segmentCount = info.Data_segs_in
		}
		p.sampleStart, p.messageCount, p.byteCount = time.Now(), 0, 0
	}
	if p.pause > 0 {
		// time.Sleep rounds up to a millisecond when the process is otherwise idle.
		duration := unix.NsecToTimespec(p.pause.Nanoseconds())
		_ = unix.Nanosleep(&duration, nil)
	}
}

// setPause ignores a failure to resize the buffer, because pacing is only an optimization.
func (p *pacer) setPause(pause time.Duration, windowBytes int) {
	p.earlierWindowBytes = max(p.earlierWindowBytes-p.byteCount, 0)
	switch {
	case pause == 0 && p.hasSmallWindow:
		p.hasSmallWindow, p.pause = errors.Join(p.conn.SetReadBuffer(unpacedBufferBytes), p.clampWindow(unpacedBufferBytes)) != nil, 0
	case pause == 0:
	case !p.hasSmallWindow:
		p.hasSmallWindow, p.earlierWindowBytes = p.clampWindow(pacedBufferBytes) == nil, max(p.earlierWindowBytes, windowBytes)
	case p.pause > 0 || p.earlierWindowBytes == 0 && p.conn.SetReadBuffer(pacedBufferBytes) == nil:
		p.pause = pause
	}
}

func (p *pacer) clampWindow(windowBytes int) error {
	return p.useSocket(func(socket int) error {
		return unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, windowBytes)
	})
}

func (p *pacer) readTCPInfo() (info *unix.TCPInfo, err error) {
	err = p.useSocket(func(socket int) (err error) {
		info, err = unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}

func (p *pacer) useSocket(use func(socket int) error) (useErr error) {
	raw, err := p.conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(socket uintptr) { useErr = use(int(socket)) })
	}
	return errors.Join(err, useErr)
}

// adaptPause updates pauseFactor after a sample whose messages came in segmentCount segments of up to segmentBytes.
func (p *pacer) adaptPause(segmentCount, segmentBytes uint32) {
	loneCount := float64(segmentCount) - float64(p.byteCount)/float64(max(segmentBytes, 1))
	if p.pause > 0 && loneCount < maxLoneShare*float64(p.messageCount) {
		p.pauseFactor = max(p.pauseFactor*pauseStep, minPauseFactor)
	} else {
		p.pauseFactor = min(2*p.pauseFactor, 1)
	}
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
