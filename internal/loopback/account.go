package loopback

import (
	"fmt"
	"net"
	"os"
)

// CheckPeerAccount fails unless the client of an accepted loopback connection runs under this process's account or as root.
// Those can read the node's files anyway.
func CheckPeerAccount(socket net.Conn) error {
	clientUID, err := FindPeerUID(socket)
	if err != nil {
		return fmt.Errorf("cannot find the client's account: %w", err)
	} else if !isTrustedAccount(int(clientUID), os.Geteuid()) {
		return fmt.Errorf("the client has user ID %d", clientUID)
	}
	return nil
}

func isTrustedAccount(clientUID, ownUID int) bool { return clientUID == ownUID || clientUID == 0 }
