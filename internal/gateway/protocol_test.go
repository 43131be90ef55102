package gateway

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/pgwire"
	"slipstream/internal/postgres/pgtest"
)

// differentialStatements behave the same on a replica as on an ordinary server.
var differentialStatements = []string{
	readCounter, readCounter, "SELECT generate_series(1, 3)", "SELECT ';'", "SELECT 1 / (value - 1) FROM counter", "SELECT * FROM missing",
	"SELECT quote_ident('a')", "COPY counter TO STDOUT", "", "/* comment */",
	"BEGIN", "BEGIN", "START TRANSACTION READ ONLY", "COMMIT", "ROLLBACK", "END", "COMMIT AND CHAIN", "ROLLBACK AND CHAIN",
	"SAVEPOINT a", "SAVEPOINT a", "ROLLBACK TO a", "ROLLBACK TO SAVEPOINT a", "RELEASE a",
	"SET work_mem = '1MB'", "SET work_mem = '2MB'", "SET LOCAL work_mem = '3MB'", "SET work_mem = 'bad'", "RESET work_mem",
	"SELECT set_config('work_mem', '5MB', false)", "SELECT set_config('work_mem', '6MB', true)", "SELECT set_config('work_mem', 7 || 'MB', false)",
	"SHOW work_mem", "SHOW work_mem", "SELECT current_setting('work_mem'), value FROM counter",
}

func generateGroup(random *rand.Rand) []pgproto3.FrontendMessage {
	pickStatement := func() string { return differentialStatements[random.IntN(len(differentialStatements))] }
	var messages []pgproto3.FrontendMessage
	count := 1 + random.IntN(3)*random.IntN(3)
	if random.IntN(2) == 0 {
		statements := make([]string, count)
		for index := range statements {
			statements[index] = pickStatement()
		}
		return append(messages, &pgproto3.Query{String: strings.Join(statements, "; ")})
	}
	for range count {
		name := fmt.Sprintf("s%d", random.IntN(2))
		switch random.IntN(9) {
		case 0:
			messages = append(messages, &pgproto3.Close{ObjectType: 'S', Name: name}, &pgproto3.Parse{Name: name, Query: pickStatement()})
		case 1:
			messages = append(messages, &pgproto3.Parse{Name: name, Query: pickStatement()}, &pgproto3.Describe{ObjectType: 'S', Name: name})
		case 2, 3:
			messages = append(messages, &pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{})
		case 4:
			messages = append(messages, &pgproto3.Parse{Query: "SELECT generate_series(1, 3)"}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Flush{})
		case 5:
			messages = append(messages, &pgproto3.Execute{Portal: "p", MaxRows: 2})
		default:
			messages = append(messages, makeExtendedQuery(pickStatement())...)
		}
	}
	return append(messages, &pgproto3.Sync{})
}

func describeGroup(group []pgproto3.FrontendMessage) string {
	var description strings.Builder
	for _, message := range group {
		encoded, _ := message.Encode(nil)
		fmt.Fprintf(&description, "%c(%s) ", encoded[0], strings.ReplaceAll(strings.TrimRight(string(encoded[pgwire.HeaderSize:]), "\x00\x02"), "\x00", "|"))
	}
	return description.String()
}

func TestResponsesMatchADirectConnection(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		direct, gateway := connectClient(t, r.store.DSN(pgtest.Database)), r.connect("options='-c slipstream.max_staleness=off'")
		var history []string
		startsFailed := false
		for range 150 {
			if random.IntN(10) == 0 {
				r.publish()
			}
			group := generateGroup(random)
			direct.send(group...)
			gateway.send(group...)
			expected, actual := direct.receive(true), gateway.receive(true)
			if startsFailed {
				// In a failed transaction the gateway does not look up missing statements and portals.
				replacer := strings.NewReplacer("!26000", "!25P02", "!34000", "!25P02")
				expected, actual = replacer.Replace(expected), replacer.Replace(actual)
			}
			startsFailed = strings.HasSuffix(expected, "E")
			history = append(history, describeGroup(group)+"\n\t"+expected)
			if actual != expected {
				t.Errorf("seed %d: got\n\t%s\nfor the last of\n%s", seed, actual, strings.Join(history[max(0, len(history)-3):], "\n"))
				break
			}
		}
		_, _ = direct.conn.Conn().Close(), gateway.conn.Conn().Close()
	}
}

func TestErrorPositionRefersToTheWholeQueryString(t *testing.T) {
	t.Parallel()
	client := startReplica(t).connect()
	client.expect("SELECT 'é'; SELECT missing", "é !42703 I")
	if client.lastError.Position != 20 {
		t.Errorf("got position %d, expected 20", client.lastError.Position)
	}
}

func TestLongPipelineDoesNotDeadlock(t *testing.T) {
	t.Parallel()
	client := startReplica(t).connect()
	const count = 5000
	value := strings.Repeat("x", 1000)
	var pipeline []byte
	for range count {
		for _, message := range makeExtendedQuery("SELECT $1::text", value) {
			pipeline, _ = message.Encode(pipeline)
		}
	}
	go func() { _, _ = client.conn.Conn().Write(pgwire.AppendMessage(pipeline, 'S')) }()
	if actual := client.receive(false); actual != strings.Repeat(value+" ", count)+"I" {
		t.Errorf("got %d bytes that end in %q", len(actual), actual[max(0, len(actual)-40):])
	}
}

func TestFlushDeliversResponsesBeforeSync(t *testing.T) {
	t.Parallel()
	client := startReplica(t).connect()
	client.send(&pgproto3.Parse{Query: readCounter}, &pgproto3.Flush{})
	if message, err := client.conn.Frontend().Receive(); err != nil || fmt.Sprintf("%T", message) != "*pgproto3.ParseComplete" {
		t.Fatalf("got %T, %v", message, err)
	}
	client.send(&pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
	client.expectResponse("rest of the group", "1 I")
}

// exchangeBytes sends input, closes the sending side and returns everything that the gateway answers.
func exchangeBytes(t *testing.T, conn net.Conn, input []byte) string {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	go func() {
		_, _ = conn.Write(input)
		_ = conn.(*net.TCPConn).CloseWrite()
	}()
	output, err := io.ReadAll(conn)
	if err != nil && !strings.Contains(err.Error(), "reset by peer") {
		t.Fatal(err)
	}
	if strings.Contains(string(output), "SFATAL\x00VFATAL\x00C"+pgerrcode.InternalError) {
		t.Fatalf("internal error in %q", output)
	}
	return string(output)
}

// FuzzMessages checks that no input of a session crashes or hangs it, or shows an unpublished commit.
// Coverage varies between runs of one input, so fuzz with -fuzzminimizetime 1x.
func FuzzMessages(f *testing.F) {
	r := startReplica(f)
	r.exec("SET password_encryption = md5; ALTER ROLE reader PASSWORD 'secret'; UPDATE counter SET value = 1987654321")
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		var input []byte
		for range 4 {
			for _, message := range generateGroup(random) {
				input, _ = message.Encode(input)
			}
		}
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		client := connectClient(t, r.getDSN("statement_timeout=1s"))
		if output := exchangeBytes(t, client.conn.Conn(), input); strings.Contains(output, "1987654321") && !strings.Contains(string(input), "1987654321") {
			t.Fatalf("unpublished value in %q", output)
		}
	})
}

// FuzzHandshake checks that no input authenticates without the password.
func FuzzHandshake(f *testing.F) {
	r := startReplica(f)
	startup, _ := (&pgproto3.StartupMessage{ProtocolVersion: pgwire.ProtocolVersion, Parameters: map[string]string{"user": "reader", "database": pgtest.Database}}).Encode(nil)
	first, _ := (&pgproto3.SASLInitialResponse{AuthMechanism: scramMechanism, Data: []byte("n,,n=,r=nonce")}).Encode(startup)
	f.Add(pgwire.AppendMessage(first, 'p', "c=biws,r=nonce,p=AAAA"))
	f.Add(append([]byte(pgwire.EncodeUint32(8)+pgwire.EncodeUint32(pgwire.SSLRequestCode)), startup...))
	f.Add([]byte(pgwire.EncodeUint32(16) + pgwire.EncodeUint32(pgwire.CancelRequestCode) + "12345678"))
	f.Fuzz(func(t *testing.T, input []byte) {
		conn, err := net.Dial("tcp", r.server.Address())
		if err != nil {
			t.Fatal(err)
		}
		if output := exchangeBytes(t, conn, input); strings.Contains(output, string(pgwire.AppendMessage(nil, 'R', pgwire.EncodeUint32(pgwire.AuthenticationOK)))) {
			t.Fatalf("authenticated: %q", output)
		}
	})
}
