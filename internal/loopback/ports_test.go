package loopback

import (
	"net"
	"strconv"
	"strings"
	"testing"
)

func TestAllocatorRefusesPortsInUse(t *testing.T) {
	t.Parallel()
	var owner PortAllocator
	defer owner.Release()
	reservedPort, err := owner.Allocate()
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, port := range []int{reservedPort, listener.Addr().(*net.TCPAddr).Port} {
		if _, err := (&PortAllocator{NextPort: port}).Allocate(); err == nil || !strings.Contains(err.Error(), "port "+strconv.Itoa(port)) {
			t.Errorf("allocating port %d returned %v, expected an error that names it", port, err)
		}
	}
}
