package wire

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog"
)

var (
	sampleHello = Hello{Purpose: PurposeSubscribe, Token: "secret", History: change.History{SystemID: 1 << 63, Timeline: 2}, After: 1 << 60,
		Bookmark: changelog.Bookmark{Incarnation: "a", Next: 1<<60 + 1, Streams: map[change.StreamID]changelog.Offset{7: 9}}}
	sampleReport = Report{CreditBytes: 1, HeartbeatRequest: 2, IsDeferrable: true, Durable: 3}
	sampleState  = State{HeartbeatRequest: 4, FreshPosition: 5, Delay: time.Second}
)

func encodeMessages(t testing.TB, write func(*Conn) error) []byte {
	var buffer bytes.Buffer
	if err := write(NewConn(&buffer)); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func writeClientSample(c *Conn) error {
	return errors.Join(c.WriteHello(&sampleHello), c.WriteReport(sampleReport))
}

func writeRelaySample(c *Conn) error {
	return errors.Join(c.WriteReply(&Reply{Position: 6}), c.WriteState(sampleState), c.WriteFrames([]changelog.Frame{make([]byte, 50)}))
}

func TestMessagesRoundTrip(t *testing.T) {
	t.Parallel()
	conn := NewConn(bytes.NewBuffer(encodeMessages(t, writeClientSample)))
	hello, helloErr := conn.ReadHello()
	report, reportErr := conn.ReadReport()
	if err := errors.Join(helloErr, reportErr); err != nil || !reflect.DeepEqual(*hello, sampleHello) || report != sampleReport {
		t.Fatalf("read %+v and %+v with the error %v", hello, report, err)
	}
	conn = NewConn(bytes.NewBuffer(encodeMessages(t, writeRelaySample)))
	reply, replyErr := conn.ReadReply()
	_, state, stateErr := conn.ReadUpdate()
	if err := errors.Join(replyErr, stateErr); err != nil || reply.Position != 6 || state != sampleState {
		t.Fatalf("read %+v and %+v with the error %v", reply, state, err)
	}
	if _, _, err := conn.ReadUpdate(); !errors.Is(err, changelog.ErrCorrupt) {
		t.Fatalf("frame without checksums: %v", err)
	}
}

func TestRefusalKeepsItsSentinel(t *testing.T) {
	t.Parallel()
	for _, sentinel := range []error{change.ErrGap, change.ErrHistory, nil} {
		refusal := NewRefusal(errors.Join(errors.New("reason"), sentinel))
		_, err := NewConn(bytes.NewBuffer(encodeMessages(t, func(c *Conn) error { return c.WriteReply(&Reply{Refusal: refusal}) }))).ReadReply()
		if err == nil || !errors.Is(errors.Unwrap(err), sentinel) {
			t.Errorf("error is %v, expected one that wraps %v", err, sentinel)
		}
	}
}

func TestInvalidHandshakeIsRefusedBeforeItsBody(t *testing.T) {
	t.Parallel()
	for input, expected := range map[string]string{
		"GET / HTTP/1.1\r\n":                "does not speak the relay protocol",
		magic + "\x00\x02":                  "speaks version 2",
		magic + "\x00\x01F\x00\x00\x00\x01": "has type 'F'",
		magic + "\x00\x01H\x7f\x00\x00\x00": "over the limit",
	} {
		if _, err := NewConn(bytes.NewBufferString(input)).ReadHello(); !errors.Is(err, ErrProtocol) || !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("input %q gives %v, expected %q", input, err, expected)
		}
	}
}

// Whatever parses is encoded to the same bytes again, so a parser never skips or invents input.
func FuzzClientMessages(f *testing.F) {
	f.Add(encodeMessages(f, writeClientSample))
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := NewConn(bytes.NewBuffer(bytes.Clone(data)))
		for _, err := conn.ReadHello(); err == nil; {
			var report Report
			if report, err = conn.ReadReport(); err == nil && !bytes.Contains(data, encodeMessages(t, func(c *Conn) error { return c.WriteReport(report) })) {
				t.Fatalf("report %+v is not in the input", report)
			}
		}
	})
}

func FuzzRelayMessages(f *testing.F) {
	f.Add(encodeMessages(f, writeRelaySample))
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := NewConn(bytes.NewBuffer(bytes.Clone(data)))
		for _, err := conn.ReadReply(); err == nil; {
			var frame changelog.Frame
			var state State
			if frame, state, err = conn.ReadUpdate(); err == nil && frame == nil {
				frame = encodeMessages(t, func(c *Conn) error { return c.WriteState(state) })
			}
			if !bytes.Contains(data, frame) {
				t.Fatalf("message %x is not in the input", frame)
			}
		}
	})
}
