package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"slipstream/internal/hba"
)

// The store sees only a Unix socket, so slipstream.get_client_info reads each session's addresses from a file beside that
// socket. A table would not do: a transaction's snapshot can be older than a session.
//
// The file has the SHA-256 of its remainder, which is a clientInfo in JSON and spaces. Another session can read it while replaceClient writes.
const (
	clientFilePrefix = "client."
	clientFileSize   = 384
)

// clientInfo has the names of the columns of pg_stat_get_activity, where they exist.
type clientInfo struct {
	ClientAddress net.IP     `json:"client_addr"`
	ClientPort    int        `json:"client_port"`
	ServerAddress net.IP     `json:"server_addr"`
	ServerPort    int        `json:"server_port"`
	UsesTLS       bool       `json:"ssl"`
	TLSVersion    string     `json:"sslversion,omitempty"`
	TLSCipher     string     `json:"sslcipher,omitempty"`
	TLSBits       int        `json:"sslbits,omitempty"`
	RuleMethod    hba.Method `json:"auth_method"`
}

// opensslNameReplacer covers the suites of TLS 1.2 that crypto/tls offers by default.
var opensslNameReplacer = strings.NewReplacer("TLS_", "", "_WITH_", "-", "AES_", "AES", "_CBC", "", "POLY1305_SHA256", "POLY1305", "_", "-")

// describeCipher returns OpenSSL's name and the key size of the cipher suite ianaName. The names differ only before TLS 1.3.
func describeCipher(ianaName string) (name string, bitCount int) {
	name, bitCount = ianaName, 256
	if strings.Contains(ianaName, "_WITH_") {
		name = opensslNameReplacer.Replace(ianaName)
	}
	if strings.Contains(ianaName, "AES_128") {
		bitCount = 128
	}
	return name, bitCount
}

func (s *session) encodeClientFile() []byte {
	peer := s.login.peer
	info := clientInfo{ClientAddress: peer.Address, ClientPort: peer.Port, UsesTLS: peer.UsesTLS(), TLSVersion: peer.TLSVersion,
		RuleMethod: s.login.ruleMethod}
	if info.UsesTLS {
		info.TLSCipher, info.TLSBits = describeCipher(peer.TLSCipher)
	}
	if address, ok := s.socket.LocalAddr().(*net.TCPAddr); ok {
		info.ServerAddress, info.ServerPort = address.IP, address.Port
	}
	encoded, _ := json.Marshal(info)
	content := bytes.Repeat([]byte(" "), clientFileSize)
	copy(content[sha256.Size:], encoded)
	checksum := sha256.Sum256(content[sha256.Size:])
	copy(content, checksum[:])
	return content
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
	if err := s.createClientFile(); err != nil {
		s.server.failures.Warn(s.server.config.Logger, "could not record a client's address for pg_stat_activity", err)
	}
}

// createClientFile makes a new inode, because an earlier session with the same process ID can still have a mapping.
func (s *session) createClientFile() error {
	// The store can run as another user. Only that user can enter the directory.
	const mode = 0o644
	_ = os.Remove(s.getClientFilePath())
	file, err := os.OpenFile(s.getClientFilePath(), os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if _, err = file.Write(s.encodeClientFile()); err == nil {
		err = file.Chmod(mode)
	}
	// A write for each Attach would update the inode, and so make the event loop wait for the file system's journal.
	if err == nil && s.router.isActive() {
		s.router.clientFile, err = syscall.Mmap(int(file.Fd()), 0, clientFileSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	}
	if err != nil {
		_ = os.Remove(s.getClientFilePath())
	}
	return errors.Join(err, file.Close())
}

// removeClientFile spares the file of a later session with the same process ID.
func (s *session) removeClientFile() {
	if s.router.clientFile != nil {
		_ = syscall.Munmap(s.router.clientFile)
	}
	if s.server.findSession(s.backend.processID) == s {
		_ = os.Remove(s.getClientFilePath())
	}
}
