package loopback

import (
	"net"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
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

// A child process has a copy of each socket from its fork until its exec, so no other test runs beside this one.
func TestAllocatedPortIsFreeWhileProcessesStart(t *testing.T) {
	var starters errgroup.Group
	var remainingStarts atomic.Int64
	remainingStarts.Store(200)
	for range 4 {
		starters.Go(func() error {
			for remainingStarts.Add(-1) > 0 {
				if err := exec.CommandContext(t.Context(), "true").Run(); err != nil {
					remainingStarts.Store(0)
					return err
				}
			}
			return nil
		})
	}
	for !t.Failed() && remainingStarts.Load() > 0 {
		var ports PortAllocator
		port, err := ports.Allocate()
		if err == nil {
			err = bindPort(port) // It fails beside a listener, and leaves none for a child to inherit.
		}
		if ports.Release(); err != nil {
			t.Error(err)
		}
	}
	if err := starters.Wait(); err != nil {
		t.Error(err)
	}
}
