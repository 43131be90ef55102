package loopback

import (
	"errors"
	"net"
	"os"
	"testing"
)

func TestFindPeerUID(t *testing.T) {
	t.Parallel()
	for _, address := range []string{"127.0.0.1:0", "127.0.0.2:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", address)
			if err != nil {
				t.Skipf("this machine lacks the address: %v", err)
			}
			defer listener.Close()
			client, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			accepted, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer accepted.Close()
			if uid, err := FindPeerUID(accepted); err != nil || int(uid) != os.Geteuid() {
				t.Errorf("got user %d and error %v, expected user %d", uid, err, os.Geteuid())
			}
			peer, own := accepted.RemoteAddr().(*net.TCPAddr).AddrPort(), accepted.LocalAddr().(*net.TCPAddr).AddrPort()
			uid, err := scanSocketOwners(peer, own)
			for attempt := 0; err != nil && attempt < 10; attempt++ { // The list can skip a socket while others close.
				uid, err = scanSocketOwners(peer, own)
			}
			if err != nil || int(uid) != os.Geteuid() {
				t.Errorf("the scan found user %d and error %v, expected user %d", uid, err, os.Geteuid())
			}
			client.Close()
			if uid, err := FindPeerUID(accepted); !errors.Is(err, errPeerNotFound) {
				t.Errorf("after the client's close, got user %d and error %v, expected errPeerNotFound", uid, err)
			}
		})
	}
}
