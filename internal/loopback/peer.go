package loopback

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// socketID is struct inet_diag_sockid of sock_diag(7). Ports and addresses are in network byte order.
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      [2]uint32
}

// socketRequest is a netlink message with struct inet_diag_req_v2.
type socketRequest struct {
	Header                          unix.NlMsghdr
	Family, Protocol, Extensions, _ uint8
	States                          uint32
	ID                              socketID
}

// socketReply is struct inet_diag_msg.
type socketReply struct {
	Family, State, Timer, Retransmits          uint8
	ID                                         socketID
	Expires, ReadQueue, WriteQueue, UID, Inode uint32
}

var errPeerNotFound = errors.New("no process of this machine has the client's socket")

// FindPeerUID returns the user ID that owns the other end of a TCP connection within this machine.
func FindPeerUID(conn net.Conn) (uint32, error) {
	peer, isPeerTCP := conn.RemoteAddr().(*net.TCPAddr)
	own, isOwnTCP := conn.LocalAddr().(*net.TCPAddr)
	if !isPeerTCP || !isOwnTCP {
		return 0, fmt.Errorf("the connection's network is %s, expected tcp", conn.LocalAddr().Network())
	}
	uid, err := querySocketOwner(peer.AddrPort(), own.AddrPort())
	if err != nil { // A kernel or a sandbox can lack sock_diag.
		return scanSocketOwners(peer.AddrPort(), own.AddrPort())
	}
	return uid, nil
}

// querySocketOwner takes constant time.
func querySocketOwner(source, destination netip.AddrPort) (uint32, error) {
	request := newSocketRequest(source, destination)
	reply, err := querySocket(request)
	// A closed socket has no inode, and reports user 0. Without a connection, the kernel returns a listener on the source's port.
	if err == nil && (reply.Inode == 0 || reply.ID.DestinationPort != request.ID.DestinationPort) {
		return 0, errPeerNotFound
	}
	return reply.UID, err
}

// scanSocketOwners reads the list of all TCP sockets.
//
//nolint:staticcheck // procfs deprecates these lists in favor of sock_diag, which has failed here.
func scanSocketOwners(source, destination netip.AddrPort) (uint32, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	sockets, err := files.NetTCP()
	if err != nil {
		return 0, err
	}
	ipv6Sockets, _ := files.NetTCP6() // The file is missing without IPv6.
	for _, socket := range append(sockets, ipv6Sockets...) {
		if socket.Inode != 0 && socket.LocalPort == uint64(source.Port()) && socket.RemPort == uint64(destination.Port()) &&
			socket.LocalAddr.Equal(source.Addr().AsSlice()) && socket.RemAddr.Equal(destination.Addr().AsSlice()) {
			return uint32(socket.UID), nil
		}
	}
	return 0, errPeerNotFound
}

func newSocketRequest(source, destination netip.AddrPort) socketRequest {
	const allStates, noCookie = ^uint32(0), ^uint32(0)
	request := socketRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: allStates}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if source.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	request.ID.Cookie = [2]uint32{noCookie, noCookie}
	binary.BigEndian.PutUint16(request.ID.SourcePort[:], source.Port())
	binary.BigEndian.PutUint16(request.ID.DestinationPort[:], destination.Port())
	copy(request.ID.Source[:], source.Addr().Unmap().AsSlice())
	copy(request.ID.Destination[:], destination.Addr().Unmap().AsSlice())
	return request
}

// querySocket never blocks, because the kernel queues its reply during the request.
func querySocket(request socketRequest) (reply socketReply, _ error) {
	encoded, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return reply, err
	}
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return reply, err
	}
	defer unix.Close(descriptor)
	// A connected netlink socket receives only from its peer, which is the kernel.
	if err := unix.Connect(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return reply, err
	}
	if _, err := unix.Write(descriptor, encoded); err != nil {
		return reply, err
	}
	buffer := make([]byte, 4096)
	size, err := unix.Read(descriptor, buffer)
	if err != nil {
		return reply, err
	}
	messages, err := syscall.ParseNetlinkMessage(buffer[:size])
	switch {
	case err != nil:
		return reply, err
	case len(messages) != 1 || len(messages[0].Data) < 4:
		return reply, fmt.Errorf("the reply of %d bytes is not one message", size)
	case messages[0].Header.Type == unix.NLMSG_ERROR:
		return reply, unix.Errno(-int32(binary.NativeEndian.Uint32(messages[0].Data)))
	}
	_, err = binary.Decode(messages[0].Data, binary.NativeEndian, &reply)
	return reply, err
}
