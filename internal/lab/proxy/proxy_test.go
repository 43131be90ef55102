package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestProxyPartition(t *testing.T) {
	t.Parallel()
	for _, forget := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		go func() {
			if conn, err := listener.Accept(); err == nil {
				_, _ = io.Copy(conn, conn)
				_ = conn.Close()
			}
		}()
		proxy, err := Start(listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer proxy.Close()
		client, err := net.Dial("tcp", proxy.GetAddress())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		exchange := func(request string, timeout time.Duration) error {
			_, writeError := io.WriteString(client, request)
			deadlineError := client.SetReadDeadline(time.Now().Add(timeout))
			_, readError := client.Read(make([]byte, 1))
			return errors.Join(writeError, deadlineError, readError)
		}

		if err := exchange("a", time.Minute); err != nil {
			t.Fatalf("before the partition: %v", err)
		}
		proxy.Cut()
		if err := exchange("b", 200*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("during the partition: error = %v, expected a timeout", err)
		}
		proxy.Heal(forget)
		if err := exchange("", time.Minute); forget != errors.Is(err, syscall.ECONNRESET) || !forget && err != nil {
			t.Fatalf("after heal(forget=%t): error = %v", forget, err)
		}
	}
}
