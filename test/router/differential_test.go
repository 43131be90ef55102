package router

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/cluster/clustertest"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first generated session in the differential tests")
	seedCount = flag.Uint64("seeds", 6, "number of those sessions")
)

var generatedStatements = []string{
	"BEGIN", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "ROLLBACK", "COMMIT AND CHAIN", "SAVEPOINT s", "ROLLBACK TO s", "", "DISCARD ALL",
	"SET work_mem = '5MB'", "SET LOCAL work_mem = '6MB'", "RESET ALL", "SET ROLE auditor", "RESET ROLE", "SET TIME ZONE 'Asia/Tokyo'",
	"SET app.a = 1", "SET LOCAL app.b = 2", "SELECT set_config('app.a', name, false) FROM item WHERE id = 2",
	"SET slipstream.max_staleness = '1h'",
	"SELECT current_user, current_setting('work_mem'), current_setting('app.a', true), current_setting('app.b', true)",
	"SELECT current_user, current_setting('work_mem'), current_setting('app.a', true), current_setting('app.b', true)",
	"SHOW slipstream.max_staleness", "SHOW TimeZone", "SELECT id FROM item WHERE id < 4 ORDER BY id",
	"SELECT 1 / (id - 2) FROM item ORDER BY id",
	"SELECT repeat(name, 60) FROM item ORDER BY id", "COPY (SELECT 1) TO STDOUT", "TABLE missing", "DELETE FROM item",
	"SELECT xmin FROM item",
	"PREPARE a AS SELECT 'SQL'", "EXECUTE a", "EXECUTE b", "DEALLOCATE a", "DEALLOCATE ALL",
	"DECLARE c CURSOR FOR SELECT id FROM item ORDER BY id", "FETCH 2 FROM c", "DO $$BEGIN RAISE NOTICE 'notice'; END$$",
	"SELECT name FROM pg_prepared_statements WHERE name !~ '^slipstream' ORDER BY name",
}

// pinningPattern matches the statements that pin a session if EXECUTE runs them.
var pinningPattern = regexp.MustCompile(`^(PREPARE|EXECUTE|DEALLOCATE)`)

// generateGroup returns one simple query, or extended messages that end with Sync.
func generateGroup(random *rand.Rand, statements []string) (messages []pgproto3.FrontendMessage) {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	if random.IntN(2) == 0 {
		sql := pick(statements...)
		for random.IntN(3) == 0 {
			sql += ";" + pick(statements...)
		}
		return []pgproto3.FrontendMessage{&pgproto3.Query{String: sql}}
	}
	for range 1 + random.IntN(2) {
		name, portal := pick("", "", "a", "b"), pick("", "", "p")
		sql := pick(statements...)
		for name != "" && pinningPattern.MatchString(sql) {
			sql = pick(statements...)
		}
		for _, message := range []pgproto3.FrontendMessage{
			&pgproto3.Close{ObjectType: 'S', Name: pick(name, "unused", "unused")}, &pgproto3.Parse{Name: name, Query: sql},
			&pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Bind{PreparedStatement: name, DestinationPortal: portal},
			&pgproto3.Execute{Portal: portal, MaxRows: uint32(random.IntN(2))},
		} {
			if random.IntN(4) > 0 {
				messages = append(messages, message)
			}
			if random.IntN(12) == 0 {
				messages = append(messages, &pgproto3.Flush{})
			}
		}
	}
	return append(messages, &pgproto3.Sync{})
}

// exchange returns every response to a group.
func (c *client) exchange(messages []pgproto3.FrontendMessage) (transcript string, status byte) {
	c.send(messages...)
	_ = c.conn.Conn().SetReadDeadline(time.Now().Add(clustertest.Timeout))
	var text strings.Builder
	for {
		switch message, err := c.conn.Frontend().Receive(); message := message.(type) {
		case nil:
			return text.String() + err.Error(), 0
		case *pgproto3.ReadyForQuery:
			return text.String(), message.TxStatus
		case *pgproto3.ErrorResponse:
			fmt.Fprintf(&text, "!%s ", message.Code)
			c.lastError = message.Message
		case *pgproto3.RowDescription:
			fmt.Fprintf(&text, "%d columns ", len(message.Fields))
		default:
			if notice, isNotice := message.(*pgproto3.NoticeResponse); isNotice && c.omitsWarnings && notice.Severity == "WARNING" {
				continue
			}
			encoded, _ := message.Encode(nil)
			fmt.Fprintf(&text, "%q ", encoded)
		}
	}
}

// hasFailedUnnamedParse reports whether the first Parse that transcript does not complete is unnamed.
func hasFailedUnnamedParse(messages []pgproto3.FrontendMessage, transcript string) bool {
	completedCount := strings.Count(transcript, `"1\x00`)
	for _, message := range messages {
		if parse, isParse := message.(*pgproto3.Parse); isParse {
			if completedCount--; completedCount < 0 {
				return parse.Name == ""
			}
		}
	}
	return false
}

// compareGroup sends messages to both clients, and returns their transaction status.
func compareGroup(t *testing.T, seed uint64, messages []pgproto3.FrontendMessage, routed, direct *client, history *[]string) byte {
	for _, message := range messages {
		*history = append(*history, fmt.Sprintf("%T%+v", message, message)[len("*pgproto3."):])
	}
	expected, expectedStatus := direct.exchange(messages)
	actual, status := routed.exchange(messages)
	if actual != expected || status != expectedStatus {
		t.Fatalf("seed %d: got %.600s%c (%s), expected %.600s%c (%s) after\n%s", seed, actual, status, routed.lastError,
			expected, expectedStatus, direct.lastError, strings.Join((*history)[max(0, len(*history)-40):], "\n"))
	}
	// PostgreSQL and the router drop the unnamed statement at a Parse that fails. A gateway keeps it if it refuses the Parse itself.
	if hasFailedUnnamedParse(messages, actual) {
		for _, c := range []*client{routed, direct} {
			c.exchange([]pgproto3.FrontendMessage{&pgproto3.Close{ObjectType: 'S'}, &pgproto3.Sync{}})
		}
	}
	*history = append(*history, fmt.Sprintf("-> %.100s%c", actual, status))
	return status
}

// TestRouterAnswersLikeAReplica sends generated sessions to both. Between the groups the routed one loses its replica, or its
// connection to another client. The data does not change, so each transaction can move.
func TestRouterAnswersLikeAReplica(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{}, "--pool-size", "1")
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		random, replica := rand.New(rand.NewPCG(seed, 0)), 0
		f.useOnly(t, replica)
		host, port, _ := strings.Cut(f.Replicas[0].ListenAddress, ":")
		routed, other, direct := f.connect(t), f.connect(t), f.connect(t, "host="+host, "port="+port)
		var history []string
		for range 150 {
			status := compareGroup(t, seed, generateGroup(random, generatedStatements), routed, direct, &history)
			if random.IntN(25) == 0 {
				replica, history = 1-replica, append(history, "move")
				f.useOnly(t, replica)
			} else if status == 'I' && random.IntN(2) == 0 {
				history = append(history, "other client")
				other.exchange(generateGroup(random, generatedStatements))
				other.query("ROLLBACK")
			}
		}
		for _, c := range []*client{routed, other, direct} {
			_ = c.conn.Close(t.Context())
		}
	}
}

// serverDependentPattern matches those of generatedStatements whose answer depends on the server or on other clients, or is too
// large for a later write of its group to move.
var serverDependentPattern = regexp.MustCompile(`current_setting|xmin|DELETE|SHOW slipstream|EXECUTE|DECLARE|repeat`)

// generatedWrites replace them.
var generatedWrites = []string{
	"SELECT current_user, current_setting('work_mem'), nullif(current_setting('app.a', true), ''), nullif(current_setting('app.b', true), '')",
	"UPDATE own SET value = value + 1 RETURNING value", "UPDATE own SET value = value + 1 RETURNING value", "SELECT increment()", "SELECT increment()",
	"SELECT value FROM own", "SELECT value FROM own", "SELECT value FROM own", "SELECT value FROM own FOR SHARE",
	"CREATE TEMP TABLE scratch ()", "DISCARD TEMP", "DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 9)", "CLOSE ALL",
	"PREPARE x AS UPDATE own SET value = value + 2 RETURNING value", "PREPARE y AS TABLE own", "EXECUTE x", "EXECUTE y", "COMMIT", "ROLLBACK",
}

// testRouterAnswersLikeThePrimary sends generated sessions to both, while other clients take the routed one's connection to the primary.
func testRouterAnswersLikeThePrimary(t *testing.T, f *fleet) {
	f.ExecPrimary(t, `CREATE TABLE tally (owner text PRIMARY KEY, value int DEFAULT 0);
		INSERT INTO tally VALUES ('routed'), ('direct'), ('other');
		CREATE VIEW own AS SELECT value FROM tally WHERE owner = current_setting('app.owner');
		CREATE FUNCTION increment() RETURNS int LANGUAGE plpgsql AS
			'DECLARE result int; BEGIN EXECUTE ''UPDATE own SET value = value + 1 RETURNING value'' INTO result; RETURN result; END';
		GRANT ALL ON own TO PUBLIC`)
	f.WaitUntilCaughtUp(t)
	statements := append(slices.DeleteFunc(slices.Clone(generatedStatements), func(sql string) bool {
		return serverDependentPattern.MatchString(sql)
	}), generatedWrites...)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		routed, direct := f.connect(t, "options=-c app.owner=routed"), f.connect(t, "options=-c app.owner=direct", fmt.Sprint("port=", f.Primary.Port()))
		routed.omitsWarnings, direct.omitsWarnings = true, true
		others := []*client{f.connect(t, "options=-c app.owner=routed"), f.connect(t, "options=-c app.owner=routed"), f.connect(t, "options=-c app.owner=other")}
		var history []string
		for range 150 {
			if compareGroup(t, seed, simplifyPortals(generateGroup(random, statements)), routed, direct, &history) == 'I' && random.IntN(8) == 0 {
				history = append(history, "other clients")
				for _, other := range others {
					other.expect("BEGIN; SET work_mem = '7MB'; SET app.a = 'other'; DEALLOCATE ALL; PREPARE a AS SELECT 'other'; COMMIT", "I")
				}
			}
		}
		for _, c := range append(others, routed, direct) {
			c.query("ROLLBACK")
			_ = c.conn.Close(t.Context())
		}
	}
}

// simplifyPortals leaves one Execute for each Bind, of the unnamed portal. PostgreSQL 18 can crash at the Execute of a portal
// that an error has ended, and a gateway does not refuse every duplicate name. No Flush follows an Execute: a replica's
// delivered warning differs from the primary's, so the group could not move.
func simplifyPortals(messages []pgproto3.FrontendMessage) []pgproto3.FrontendMessage {
	isBound, hasExecuted := false, false
	return slices.DeleteFunc(messages, func(message pgproto3.FrontendMessage) (isRemoved bool) {
		switch message := message.(type) {
		case *pgproto3.Execute:
			isRemoved, isBound, hasExecuted, message.Portal = !isBound, false, true, ""
		case *pgproto3.Flush:
			isRemoved = hasExecuted
		case *pgproto3.Bind:
			isBound, message.DestinationPortal = true, ""
		case *pgproto3.Close, *pgproto3.Parse:
			isBound = false
		}
		return isRemoved
	})
}
