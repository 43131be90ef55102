package clone

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"slipstream/internal/pgwire"
	"slipstream/internal/relay"
)

// A receiver connects to the peer's gateway, so a clone needs no further port. The files hold every row and password verifier,
// as a relay's log does, so they need the relay's token. The connection uses TLS 1.3, and each side proves that it
// knows the token by an HMAC of the session's exported key. That authenticates the source too, although the relay names it by an
// IP address that its certificate need not have, and the token is never sent. The receiver proves it first, so that a stranger
// learns nothing from a source.
//
// Without a token, both sides must be on one machine and under one account, as for a relay. The owner of the client's socket does
// not prove that, because a gateway can be behind a proxy. So the source names a file of its process, whose content is the token.

// OptionName is the protocol option in the startup message with which a receiver addresses a gateway.
const OptionName = "_pq_.slipstream_clone"

const (
	// The option's values. A change of the protocol that an earlier program would misread needs new ones.
	withToken, withoutToken = "1 token", "1 account"

	// The source answers the startup message, and the proof of the token, with one of these bytes.
	accepted, denied = 'Y', 'N'

	dialTimeout = 3 * time.Second
	// handshakeRoundTrips are those of the startup message, of TLS and of the proofs.
	handshakeRoundTrips = 3
)

func selectMethod(token string) string {
	if token == "" {
		return withoutToken
	}
	return withToken
}

// getCertificate returns a certificate that identifies nobody.
var getCertificate = sync.OnceValues(func() (tls.Certificate, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, err
})

func computeProof(conn *tls.Conn, token, role string) ([]byte, error) {
	if err := conn.Handshake(); err != nil {
		return nil, err
	}
	state := conn.ConnectionState()
	key, err := state.ExportKeyingMaterial("EXPORTER-slipstream-clone", []byte(role), sha256.Size)
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write(key)
	return mac.Sum(nil), err
}

func sendProof(conn *tls.Conn, token, role string) error {
	proof, err := computeProof(conn, token, role)
	if err == nil {
		_, err = conn.Write(proof)
	}
	return err
}

func checkProof(conn *tls.Conn, token, role string) error {
	expected, err := computeProof(conn, token, role)
	actual := make([]byte, len(expected))
	if err == nil {
		_, err = io.ReadFull(conn, actual)
	}
	if err == nil && !hmac.Equal(expected, actual) {
		return newRefusal(refusedForGood, "the %s does not have this replica's relay token", role)
	}
	return err
}

// localToken is a random token in a memfd, which only this account and root can open through /proc.
type localToken struct {
	value string
	file  *os.File
}

// localTokenAddress is what a source sends to locate its localToken.
type localTokenAddress struct{ ProcessID, Descriptor uint32 }

const localTokenBytes = 26 // the length of rand.Text

var getLocalToken = sync.OnceValues(func() (localToken, error) {
	descriptor, err := unix.MemfdCreate("slipstream-clone-token", unix.MFD_CLOEXEC)
	if err != nil {
		return localToken{}, os.NewSyscallError("memfd_create", err)
	}
	token := localToken{rand.Text()[:localTokenBytes], os.NewFile(uintptr(descriptor), "the local token")}
	_, err = token.file.WriteString(token.value)
	return token, err
})

func offerLocalToken(conn net.Conn) (string, error) {
	token, err := getLocalToken()
	if err != nil {
		return "", err
	}
	return token.value, binary.Write(conn, binary.BigEndian, localTokenAddress{uint32(os.Getpid()), uint32(token.file.Fd())})
}

func readLocalToken(conn net.Conn) (string, error) {
	var address localTokenAddress
	if err := binary.Read(conn, binary.BigEndian, &address); err != nil {
		return "", err
	}
	errRemote := newRefusal(refusedForGood, "it runs on another machine or account, and this replica has no --relay-token-file")
	if relay.AuthenticateClient(conn, "", "") != nil {
		return "", errRemote
	}
	file, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", address.ProcessID, address.Descriptor), os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return "", errRemote
	}
	defer file.Close()
	token := make([]byte, localTokenBytes)
	if _, err := file.ReadAt(token, 0); err != nil {
		return "", errRemote
	}
	return string(token), nil
}

// sendVerdict returns reason, if there is one.
func sendVerdict(conn net.Conn, reason error) error {
	verdict := []byte{accepted}
	if reason != nil {
		verdict[0] = denied
	}
	_, err := conn.Write(verdict)
	return errors.Join(reason, err)
}

func readVerdict(conn net.Conn) error {
	var verdict [1]byte
	if _, err := io.ReadFull(conn, verdict[:]); err != nil || verdict[0] == accepted {
		return err
	} else if verdict[0] == denied {
		return newRefusal(refusedForGood, "it denies access: both replicas need the same --relay-token-file, or else the same machine and account")
	}
	return newRefusal(refusedForGood, "its release serves no clones")
}

// acceptLink authenticates a receiver whose startup message has the value method for OptionName.
func acceptLink(conn net.Conn, method, token string) (*link, error) {
	_ = conn.SetDeadline(time.Now().Add(silenceTimeout))
	var err error
	if expected := selectMethod(token); method != expected {
		err = fmt.Errorf("the receiver's method is %.20q, expected %q", method, expected)
	} else if token == "" {
		err = relay.AuthenticateClient(conn, "", "")
	}
	if err = sendVerdict(conn, err); err == nil && token == "" {
		token, err = offerLocalToken(conn)
	}
	if err != nil {
		return nil, err
	}
	certificate, err := getCertificate()
	if err != nil {
		return nil, err
	}
	encrypted := tls.Server(conn, &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true})
	if err := sendVerdict(encrypted, checkProof(encrypted, token, "receiver")); err != nil {
		return nil, err
	}
	return newLink(encrypted), sendProof(encrypted, token, "source")
}

// dialLink connects to the gateway at address. The end of ctx closes the connection. The error is a *refusal.
func dialLink(ctx context.Context, address, token string) (*link, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	startTime := time.Now()
	if err == nil {
		socket := conn
		context.AfterFunc(ctx, func() { _ = socket.Close() })
		conn, err = authenticateSource(socket, token)
	}
	if err != nil {
		return nil, asRefusal(err)
	}
	opened := newLink(conn)
	opened.roundTrip = time.Since(startTime) / handshakeRoundTrips
	return opened, nil
}

func authenticateSource(conn net.Conn, token string) (net.Conn, error) {
	_ = conn.SetDeadline(time.Now().Add(dialTimeout))
	if _, err := conn.Write(pgwire.EncodeStartup(map[string]string{OptionName: selectMethod(token)})); err != nil {
		return nil, err
	}
	err := readVerdict(conn)
	if err == nil && token == "" {
		token, err = readLocalToken(conn)
	}
	if err != nil {
		return nil, err
	}
	encrypted := tls.Client(conn, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}) // checkProof verifies the source.
	if err := sendProof(encrypted, token, "receiver"); err != nil {
		return nil, err
	}
	if err := readVerdict(encrypted); err != nil {
		return nil, err
	}
	return encrypted, checkProof(encrypted, token, "source")
}
