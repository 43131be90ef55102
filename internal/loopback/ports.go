// Package loopback reserves TCP ports for local clusters and tests, and finds the account of a local client.
package loopback

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"

	"golang.org/x/sys/unix"
)

// Free ports come from below the ephemeral range, so that no outgoing connection takes one while its node restarts.
const (
	firstFreePort    = 2000
	freePortCount    = 8000
	freePortAttempts = 1000
)

// PortAllocator hands out consecutive ports or, if NextPort is zero, free ones.
type PortAllocator struct {
	NextPort int
	// reservations are abstract Unix sockets named after the ports. They keep other allocators on
	// this machine from picking a port whose node is not running.
	reservations []net.Listener
}

// FormatAddress returns the loopback address with port.
func FormatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// Allocate returns a port that stays reserved until Release.
func (a *PortAllocator) Allocate() (int, error) {
	if port := a.NextPort; port != 0 {
		a.NextPort++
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

func (a *PortAllocator) reserve(port int) error {
	reservation, err := net.Listen("unix", fmt.Sprintf("@slipstream-port-%d", port))
	if err != nil {
		return fmt.Errorf("port %d is in use by another cluster: %w", port, err)
	}
	if err := bindPort(port); err != nil {
		return errors.Join(fmt.Errorf("port %d is not available: %w", port, err), reservation.Close())
	}
	a.reservations = append(a.reservations, reservation)
	return nil
}

// Release ends all reservations.
func (a *PortAllocator) Release() {
	for _, reservation := range a.reservations {
		_ = reservation.Close()
	}
	a.reservations = nil
}

// bindPort fails if a server cannot bind port. It does not listen: a child process that is forked meanwhile
// would keep the listener open until its exec, and so make the port unavailable to the caller.
func bindPort(port int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return errors.Join(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}), unix.Close(socket))
}
