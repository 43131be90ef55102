package gateway

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"slipstream/internal/hba"
)

// The store sees only a Unix socket, so slipstream.get_client_info reads each session's addresses from a file beside that
// socket. A table would not do: a transaction's snapshot can be older than a session.
const clientFilePrefix = "client."

// clientInfo has the names of the columns of pg_stat_get_activity, where they exist.
type clientInfo struct {
	ClientAddress net.IP     `json:"client_addr"`
	ClientPort    int        `json:"client_port"`
	ServerAddress net.IP     `json:"server_addr"`
	ServerPort    int        `json:"server_port"`
	UsesTLS       bool       `json:"ssl"`
	TLSVersion    string     `json:"sslversion,omitempty"`
	TLSCipher     string     `json:"sslcipher,omitempty"`
	RuleMethod    hba.Method `json:"auth_method"`
}

func (s *session) encodeClientInfo() []byte {
	peer := s.login.peer
	info := clientInfo{ClientAddress: peer.Address, ClientPort: peer.Port, UsesTLS: peer.UsesTLS(), TLSVersion: peer.TLSVersion,
		TLSCipher: peer.TLSCipher, RuleMethod: s.login.ruleMethod}
	if address, ok := s.socket.LocalAddr().(*net.TCPAddr); ok {
		info.ServerAddress, info.ServerPort = address.IP, address.Port
	}
	encoded, _ := json.Marshal(info)
	return encoded
}

func (s *session) getClientFilePath() string {
	return filepath.Join(filepath.Dir(s.login.store.SocketPath), fmt.Sprint(clientFilePrefix, s.backend.processID))
}

// writeClientFile only logs a failure, so that a full disk does not prevent logins.
func (s *session) writeClientFile() {
	s.server.staleClientFileRemoval.Do(func() {
		stalePaths, _ := filepath.Glob(filepath.Join(filepath.Dir(s.login.store.SocketPath), clientFilePrefix+"*"))
		for _, path := range stalePaths {
			_ = os.Remove(path)
		}
	})
	// The store can run as another user. Only that user can enter the directory.
	const mode = 0o644
	err := os.WriteFile(s.getClientFilePath(), s.encodeClientInfo(), mode)
	if err == nil {
		err = os.Chmod(s.getClientFilePath(), mode)
	}
	if err != nil {
		s.server.failures.Warn(s.server.config.Logger, "could not record a client's address for pg_stat_activity", err)
	}
}

// removeClientFile spares the file of a later session with the same process ID.
func (s *session) removeClientFile() {
	if s.server.findSession(s.backend.processID) == s {
		_ = os.Remove(s.getClientFilePath())
	}
}
