package router

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/change"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

var (
	episodeCount    = flag.Uint64("episodes", 1, "number of episodes of each generator in TestRouterAnswersLikePostgreSQL, from -first-seed on")
	stepCount       = flag.Int("steps", 150, "number of steps in each of those episodes")
	minimizeTime    = flag.Duration("minimize", 0, "time for removing steps from an episode that has failed")
	responseTimeout = flag.Duration("response-timeout", clustertest.Timeout, "time after which a request of an episode counts as blocked")
)

const (
	oracleSessionCount = 6
	// oraclePoolSize is the router's limit of connections to each server, and so that of the sessions that may hold one.
	oraclePoolSize = 2
)

// TestRouterAnswersLikePostgreSQL interleaves generated sessions on a router whose pools are smaller than their number, and mirrors
// each on a dedicated session of the oracle, a separate PostgreSQL server. All responses, and the tables at the end, must be equal.
//
// One request runs at a time. Sessions write only their own rows, and shared data changes only between transactions, so no answer
// depends on an isolation level or a lock.
func TestRouterAnswersLikePostgreSQL(t *testing.T) {
	t.Parallel()
	for name, hasPrimary := range map[string]bool{"with primary": true, "without primary": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := startOracleServers(t, hasPrimary)
			for _, generator := range listOracleGenerators() {
				if generator.needsPrimary && !hasPrimary {
					continue
				}
				t.Run(generator.name, func(t *testing.T) {
					for seed := *firstSeed; seed < *firstSeed+*episodeCount; seed++ {
						servers.checkEpisode(t, seed, generator.definitions, generator.generateEpisode(rand.New(rand.NewPCG(seed, 0)), hasPrimary))
					}
				})
			}
		})
	}
}

// oracleServers is a fleet and an oracle with equal data.
type oracleServers struct {
	*fleet
	oracle     *pgtest.Server
	hasPrimary bool
}

func startOracleServers(t *testing.T, hasPrimary bool) *oracleServers {
	arguments := []string{"--pool-size", fmt.Sprint(oraclePoolSize), "--connect-timeout", responseTimeout.String()}
	if hasPrimary {
		arguments = append(arguments, "--primary-pool-size", fmt.Sprint(oraclePoolSize))
	}
	f := startFleet(t, clustertest.Options{RoutesWrites: hasPrimary, Fixture: oracleFixture, ConfigureNode: func(config *cluster.NodeConfig) {
		if config.Role == cluster.RoleReplica && config.Index == 1 { // Its OIDs and ctids then differ from the other replica's.
			config.Arguments = append(config.Arguments, "--seed-method", "primary")
		}
	}}, arguments...)
	oracle := pgtest.Start(t, nil)
	pgtest.Exec(t, oracle.Open(t), fixture+oracleFixture)
	return &oracleServers{fleet: f, oracle: oracle, hasPrimary: hasPrimary}
}

// oracleStep is valid in any state of an episode, so that every subsequence of an episode is one too.
type oracleStep struct {
	sessionIndex int
	run          func(*episode, *sessionPair) error
}

func (s *oracleServers) checkEpisode(t *testing.T, seed uint64, definitions string, steps []oracleStep) {
	history, finishedCount, err := s.runEpisode(t, definitions, steps)
	if err == nil {
		return
	}
	steps = steps[:min(finishedCount+1, len(steps))]
	deadline := time.Now().Add(*minimizeTime)
	for chunkSize := len(steps) / 2; chunkSize > 0; chunkSize /= 2 {
		for start := 0; start < len(steps) && time.Now().Before(deadline); {
			remaining := slices.Delete(slices.Clone(steps), start, min(start+chunkSize, len(steps)))
			if shorterHistory, _, shorterErr := s.runEpisode(t, definitions, remaining); shorterErr != nil {
				steps, history, err = remaining, shorterHistory, shorterErr
			} else {
				start += chunkSize
			}
		}
	}
	const maxHistoryLength = 60
	t.Errorf("seed %d, after %d steps: %v\n%s", seed, len(steps), err, strings.Join(history[max(0, len(history)-maxHistoryLength):], "\n"))
}

// episode is one run of steps, from the fixture's data and new sessions.
type episode struct {
	*oracleServers
	t        *testing.T
	sessions []*sessionPair
	// administrators has a superuser's connection to the primary, and one to the oracle.
	administrators []*pgx.Conn
	history        []string
}

// sessionPair is a routed session and its mirror.
type sessionPair struct {
	index          int
	routed, direct *client
	status         byte
	// isPinned is set once it has state for which the router may keep a connection.
	isPinned bool
}

func (p *sessionPair) holdsConnection() bool { return p.isPinned || p.status != 'I' }

func (s *oracleServers) runEpisode(t *testing.T, definitions string, steps []oracleStep) (history []string, finishedCount int, err error) {
	e := &episode{oracleServers: s, t: t, administrators: []*pgx.Conn{s.ConnectPrimary(t), s.oracle.Open(t)}}
	defer e.close()
	for index := range s.Replicas {
		s.relayLinks[index].heal()
		s.addRoute(t, index)
	}
	for _, conn := range e.administrators { // A failed episode can have left a statement running.
		pgtest.Exec(t, conn, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'")
	}
	e.changeDatabase(oracleResetSQL + ";" + definitions)
	e.history = nil
	for index := range oracleSessionCount {
		e.sessions = append(e.sessions, &sessionPair{index: index})
		e.connect(e.sessions[index])
	}
	for index, step := range steps {
		pair := e.sessions[step.sessionIndex]
		if err = e.reserveConnection(pair); err == nil {
			err = step.run(e, pair)
		}
		if err != nil {
			return e.history, index, err
		}
	}
	if err = e.finishTransactions(); err == nil {
		err = e.compareTables()
	}
	return e.history, len(steps), err
}

func (e *episode) close() {
	for _, pair := range e.sessions {
		pair.close()
	}
	for _, conn := range e.administrators {
		_ = conn.Close(e.t.Context())
	}
}

func (p *sessionPair) close() {
	_ = p.routed.conn.Conn().Close()
	_ = p.direct.conn.Conn().Close()
}

func (e *episode) connect(pair *sessionPair) {
	connect := func(dsn string) *client {
		conn, err := pgconn.Connect(e.t.Context(), dsn)
		testsupport.RequireNoError(e.t, err)
		return &client{t: e.t, conn: conn}
	}
	pair.routed = connect(e.getDSN())
	pair.direct = connect(fmt.Sprintf("postgres://app@127.0.0.1:%d/%s?sslmode=disable", e.oracle.Port(), pgtest.Database))
	pair.status, pair.isPinned = 'I', false
}

func (e *episode) reconnect(pair *sessionPair) {
	e.record("%d: reconnect", pair.index)
	pair.close()
	e.connect(pair)
}

func (e *episode) record(format string, arguments ...any) {
	e.history = append(e.history, fmt.Sprintf(format, arguments...))
}

// reserveConnection leaves one connection of each pool for pair. A request that blocks anyway shows that an idle session holds one.
func (e *episode) reserveConnection(pair *sessionPair) error {
	holders := slices.DeleteFunc(slices.Clone(e.sessions), func(other *sessionPair) bool { return other == pair || !other.holdsConnection() })
	if len(holders) < oraclePoolSize {
		return nil
	}
	err := e.finishTransaction(holders[0])
	if err == nil && holders[0].isPinned {
		e.reconnect(holders[0])
	}
	return err
}

func (e *episode) finishTransaction(pair *sessionPair) error {
	if pair.status == 'I' {
		return nil
	}
	return e.compareQuery(pair, "COMMIT")
}

func (e *episode) finishTransactions() (err error) {
	for _, pair := range e.sessions {
		err = errors.Join(err, e.finishTransaction(pair))
	}
	return err
}

// unpinSessions precedes an event that ends connections, and with them the sessions that are pinned to those.
func (e *episode) unpinSessions() {
	for _, pair := range e.sessions {
		if pair.isPinned {
			e.reconnect(pair)
		}
	}
}

// changeDatabase requires that no session is in a transaction.
func (e *episode) changeDatabase(sql string) {
	e.record("superuser: %.200s", sql)
	for _, conn := range e.administrators {
		pgtest.Exec(e.t, conn, sql)
	}
	e.WaitUntilCaughtUp(e.t)
}

func (e *episode) compareTables() error {
	actual := pgtest.QueryValue[string](e.t, e.administrators[0], oracleContentSQL)
	if expected := pgtest.QueryValue[string](e.t, e.administrators[1], oracleContentSQL); actual != expected {
		return fmt.Errorf("the primary's tables have %s, expected %s", actual, expected)
	}
	return nil
}

func (e *episode) compareQuery(pair *sessionPair, sql string) error {
	return e.compareGroup(pair, &pgproto3.Query{String: sql})
}

func (e *episode) compareGroup(pair *sessionPair, messages ...pgproto3.FrontendMessage) error {
	if pair.status == 'E' && !e.hasPrimary { // PostgreSQL then describes a statement without a result, and a gateway does not.
		messages = slices.DeleteFunc(slices.Clone(messages), func(message pgproto3.FrontendMessage) bool {
			_, isDescribe := message.(*pgproto3.Describe)
			return isDescribe
		})
	}
	e.record("%d: %s", pair.index, formatMessages(messages))
	pair.routed.send(messages...)
	pair.direct.send(messages...)
	actual := pair.routed.receiveTranscript()
	if err := e.compareTranscripts(pair, actual, pair.direct.receiveTranscript()); err != nil {
		return err
	}
	// PostgreSQL and the router drop the unnamed statement at a Parse that fails. A gateway keeps it if it refuses the Parse itself.
	if hasFailedUnnamedParse(messages, actual.text) {
		return e.compareGroup(pair, &pgproto3.Close{ObjectType: 'S'}, &pgproto3.Sync{})
	}
	return nil
}

func (e *episode) compareTranscripts(pair *sessionPair, actual, expected transcript) error {
	// In a failed transaction, PostgreSQL and a gateway make their checks in different orders.
	if pair.status == 'E' && actual.errorCode != "" && expected.errorCode != "" &&
		(actual.errorCode == pgerrcode.InFailedSQLTransaction || expected.errorCode == pgerrcode.InFailedSQLTransaction) {
		actual.text = strings.Replace(actual.text, "!"+actual.errorCode, "!"+expected.errorCode, 1)
	}
	if actual.text != expected.text || actual.status != expected.status {
		return fmt.Errorf("session %d got %.600s%c (%s), expected %.600s%c (%s)", pair.index,
			actual.text, actual.status, actual.errorMessage, expected.text, expected.status, expected.errorMessage)
	}
	pair.status = actual.status
	e.record("   -> %.100s%c", actual.text, actual.status)
	return nil
}

func formatMessages(messages []pgproto3.FrontendMessage) string {
	var parts []string
	for _, message := range messages {
		switch message := message.(type) {
		case *pgproto3.Query:
			parts = append(parts, message.String)
		case *pgproto3.Parse:
			parts = append(parts, fmt.Sprintf("Parse(%q, %s)", message.Name, message.Query))
		case *pgproto3.Bind:
			parts = append(parts, fmt.Sprintf("Bind(%q)", message.PreparedStatement))
		case *pgproto3.Describe:
			parts = append(parts, fmt.Sprintf("Describe(%c %q)", message.ObjectType, message.Name))
		case *pgproto3.Close:
			parts = append(parts, fmt.Sprintf("Close(%c %q)", message.ObjectType, message.Name))
		case *pgproto3.Execute:
			parts = append(parts, fmt.Sprintf("Execute(%d)", message.MaxRows))
		default:
			parts = append(parts, strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3."))
		}
	}
	return strings.Join(parts, " ")
}

// transcript is the responses to one group.
type transcript struct {
	// text omits what may differ between two servers: warnings, the texts of errors, and the OIDs of objects that are not built in.
	text string
	// status is '?' if the connection has ended, or -response-timeout has passed.
	status                  byte
	errorCode, errorMessage string
	// firstValue and firstTableOID are those of the last row and of the last RowDescription.
	firstValue    string
	firstTableOID uint32
}

func (c *client) receiveTranscript() (result transcript) {
	_ = c.conn.Conn().SetReadDeadline(time.Now().Add(*responseTimeout))
	var entries, parameters []string
	for result.status == 0 {
		switch message, err := c.conn.Frontend().Receive(); message := message.(type) {
		case nil:
			entries, result.status = append(entries, err.Error()), '?'
		case *pgproto3.ReadyForQuery:
			result.status = message.TxStatus
		case *pgproto3.ErrorResponse:
			if count := len(entries); count > 0 && strings.HasPrefix(entries[count-1], "parameters") {
				entries = entries[:count-1] // PostgreSQL describes an invalid statement's parameters before it fails.
			}
			entries, result.errorCode, result.errorMessage = append(entries, "!"+message.Code), message.Code, message.Message
		case *pgproto3.NoticeResponse:
			if message.Severity != "WARNING" {
				entries = append(entries, "notice:"+message.Message)
			}
		case *pgproto3.ParameterStatus:
			parameters = append(parameters, message.Name+"="+message.Value)
		case *pgproto3.ParameterDescription:
			entry := "parameters"
			for _, typeOID := range message.ParameterOIDs {
				entry += fmt.Sprint(":", min(typeOID, change.FirstUserOID))
			}
			entries = append(entries, entry)
		case *pgproto3.RowDescription:
			entries = append(entries, "columns")
			for _, field := range slices.Backward(message.Fields) {
				result.firstTableOID = field.TableOID
			}
			for _, field := range message.Fields {
				entries = append(entries, fmt.Sprintf("%s:%d:%d:%d", field.Name, min(field.DataTypeOID, change.FirstUserOID), field.TypeModifier, field.Format))
			}
		case *pgproto3.DataRow:
			var values []string
			for _, value := range message.Values {
				if value == nil {
					value = []byte("NULL")
				}
				values = append(values, string(value))
			}
			if entries = append(entries, fmt.Sprintf("%q", values)); len(values) > 0 {
				result.firstValue = values[0]
			}
		case *pgproto3.CommandComplete:
			entries = append(entries, "<"+string(message.CommandTag)+">")
		case *pgproto3.BindComplete, *pgproto3.CloseComplete, *pgproto3.NoData, *pgproto3.PortalSuspended:
			entries = append(entries, strings.TrimPrefix(fmt.Sprintf("%T", message), "*pgproto3."))
		default:
			encoded, _ := message.Encode(nil)
			entries = append(entries, fmt.Sprintf("%q", encoded))
		}
	}
	slices.Sort(parameters)
	result.text = strings.Join(append(entries, append(parameters, "")...), " ")
	return result
}
