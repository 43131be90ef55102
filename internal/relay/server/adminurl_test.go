package server

import (
	"net"
	"testing"

	"slipstream/internal/relay/wire"
)

type addressedConn struct {
	net.Conn
	remoteIP string
}

func (addressedConn) LocalAddr() net.Addr    { return &net.TCPAddr{IP: net.ParseIP("192.0.2.1")} }
func (c addressedConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.remoteIP)} }

func TestLoopbackAdminURLsOfTwoMachinesDiffer(t *testing.T) {
	for remoteIP, expected := range map[string]string{"192.0.2.1": "http://127.0.0.1:7433", "192.0.2.2": "http://192.0.2.2:7433"} {
		client := &session{socket: addressedConn{remoteIP: remoteIP}, hello: &wire.Hello{AdminURL: "http://127.0.0.1:7433"}}
		if actual := client.getStatus().AdminURL; actual != expected {
			t.Errorf("a subscriber on %s has the URL %s, expected %s", remoteIP, actual, expected)
		}
	}
}
