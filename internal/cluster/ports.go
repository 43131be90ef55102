package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// Free ports come from below the ephemeral range, so that no outgoing connection takes one while its node restarts.
const (
	firstFreePort    = 2000
	freePortCount    = 8000
	freePortAttempts = 1000
)

// portAllocator hands out consecutive ports or, if nextPort is zero, free ones.
type portAllocator struct {
	nextPort int
	// reservations are abstract Unix sockets named after the ports. They keep other clusters on
	// this machine from picking a port whose node is not running.
	reservations []net.Listener
}

func formatLoopbackAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func (a *portAllocator) allocate() (int, error) {
	if port := a.nextPort; port != 0 {
		a.nextPort++
		return port, a.reserve(port)
	}
	var err error
	for range freePortAttempts {
		port := firstFreePort + rand.IntN(freePortCount)
		if err = a.reserve(port); err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("no free port in %d attempts: %w", freePortAttempts, err)
}

func (a *portAllocator) reserve(port int) error {
	reservation, err := net.Listen("unix", fmt.Sprintf("@slipstream-port-%d", port))
	if err != nil {
		return fmt.Errorf("port %d is in use by another cluster: %w", port, err)
	}
	listener, err := net.Listen("tcp", formatLoopbackAddress(port))
	if err != nil {
		return errors.Join(fmt.Errorf("port %d is not available: %w", port, err), reservation.Close())
	}
	a.reservations = append(a.reservations, reservation)
	return listener.Close()
}

func (a *portAllocator) release() {
	for _, reservation := range a.reservations {
		_ = reservation.Close()
	}
	a.reservations = nil
}
