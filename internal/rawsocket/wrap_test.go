package rawsocket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"slipstream/internal/testsupport"
)

func TestWrapFollowsTheContractOfConn(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	testsupport.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testsupport.RequireNoError(t, err)
	writer, reader := Wrap(dialed), Wrap(accepted)

	testsupport.RequireNoError(t, accepted.SetReadDeadline(time.Now().Add(time.Millisecond)))
	if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read without data gives %v, expected a timeout", err)
	}
	testsupport.RequireNoError(t, reader.SetReadDeadline(time.Time{}))

	expected := make([]byte, 16<<20) // It exceeds the sockets' buffers.
	_, _ = rand.Read(expected)
	writeResult := make(chan error)
	go func() {
		_, err := writer.Write(expected)
		writeResult <- errors.Join(err, writer.Close())
	}()
	actual, err := io.ReadAll(reader)
	if err = errors.Join(err, <-writeResult); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("read %d bytes and %v, expected the %d written ones", len(actual), err, len(expected))
	}

	testsupport.RequireNoError(t, accepted.Close())
	if _, err := reader.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after Close gives %v, expected %v", err, net.ErrClosed)
	}
}
