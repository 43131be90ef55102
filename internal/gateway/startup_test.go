package gateway

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/pgwire"
	"slipstream/internal/testsupport"
)

func TestChannelBindingWithPSSSignature(t *testing.T) {
	t.Parallel()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	testsupport.RequireNoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), SignatureAlgorithm: x509.SHA384WithRSAPSS}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	testsupport.RequireNoError(t, err)
	writePEM := func(blockType string, content []byte) string {
		return testsupport.WriteFile(t, "file.pem", string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})))
	}
	r := startReplica(t, func(config *Config) {
		config.TLSCertFile, config.TLSKeyFile = writePEM("CERTIFICATE", certificate), writePEM("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(key))
	})
	psql := exec.Command(r.store.Installation().GetProgramPath("psql"), "-XAtc", readCounter, r.getDSN("sslmode=require channel_binding=require"))
	if output, err := psql.CombinedOutput(); err != nil || string(output) != "1\n" {
		t.Errorf("psql: got %q, %v", output, err)
	}
}

func TestStartupParametersThatThePrimaryAccepts(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	for _, value := range []string{"OFF", "f", "No"} {
		r.connect(noWaitKeywords, "replication="+value).expect(readCounter, "1 I")
	}
	for _, value := range []string{"ON", "database", "o"} {
		r.expectLoginError("0A000", "replication="+value)
	}

	// The first response is NegotiateProtocolVersion only for a version that the gateway lacks.
	for minorVersion, expectedType := range map[uint32]byte{0: 'R', 2: 'R', 3: 'v'} {
		conn, err := net.Dial("tcp", r.server.Address())
		testsupport.RequireNoError(t, err)
		defer conn.Close()
		startup, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgwire.ProtocolVersion | minorVersion, Parameters: map[string]string{"user": "reader"}}).Encode(nil)
		_, _ = conn.Write(startup)
		reader := pgwire.NewMessageReader(conn, 256)
		response, err := reader.ReadMessage(256)
		if err != nil || response[0] != expectedType || expectedType == 'v' && response[pgwire.HeaderSize+3] != 2 {
			t.Errorf("protocol 3.%d: got %q and %v, expected a message of type %c", minorVersion, response, err, expectedType)
		}
	}
}
