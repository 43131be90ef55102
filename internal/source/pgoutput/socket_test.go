package pgoutput

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestReplyThatEndsBusyPeriodKeepsConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		defer client.Close()
		defer server.Close()
		replication := &socket{Conn: client}
		replication.beginStreaming(func() error { return nil }, func(time.Time) bool {
			go func() { _, _ = server.Write([]byte{copyKeepalive}) }()
			return false
		})
		if count, err := replication.Read(make([]byte, 1)); count != 1 || err != nil {
			t.Fatalf("Read() = %d, %v; expected the walsender's reply", count, err)
		}
	})
}
