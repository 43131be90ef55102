package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

// readTimeout is longer than any pause, so that the answers of a resumed node are recorded.
const readTimeout = 30 * time.Second

// The expressions that give the position of a read.
const (
	replicaPositionSQL = "slipstream.position()"
	primaryPositionSQL = "pg_current_wal_insert_lsn()"
)

// readerMeanPauses has one entry for each reader of a replica. The slow readers are idle when a node is
// paused and send their next read during the pause, which is when a stale answer would pass for fresh.
var readerMeanPauses = []time.Duration{40 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second, 5 * time.Second}

var jobReaderMeanPauses = []time.Duration{50 * time.Millisecond, 500 * time.Millisecond}

var stalenessRequirements = []time.Duration{0, 0, time.Nanosecond, 100 * time.Millisecond, 300 * time.Millisecond, time.Second, 2 * time.Second}

// smallTables are cheap to read, so frequent reads of them catch short-lived states.
var smallTables = []checker.Table{checker.Account, checker.Booking, checker.Claim, checker.Document, checker.Keyless}

// readRequest is the plan of one read.
type readRequest struct {
	tables       []checker.Table
	maxStaleness time.Duration
	waitTimeout  time.Duration
	// after, if set, is a write that the read demands through min_lsn.
	after *write
	// explicit uses a transaction block with one query for each table, and not a single query.
	explicit   bool
	useIndexes bool
	// usesNewFunction prepares a query that calls the function which after created.
	usesNewFunction bool
	// usesHeldCursor reads through a WITH HOLD cursor, whose query runs at the commit of an explicit transaction.
	// With requirementsInQuery, that query demands maxStaleness, and the session nothing.
	usesHeldCursor, requirementsInQuery bool
	// pause follows the first query of an explicit transaction.
	pause time.Duration
}

// reader reads one replica and records the results.
type reader struct {
	session
	node     string
	recorder *recorder
	// jobRowCount is set for a reader of the jobs' tables.
	jobRowCount int64
}

// drawJobTables returns some relations of the jobs, in a random order. The share of complete scans falls with their cost.
func (r *reader) drawJobTables(random *rand.Rand) []checker.Table {
	tables := slices.Concat([]checker.Table{checker.Account}, checker.SmallJobTables)
	if random.Int64N(2+r.jobRowCount/DefaultJobRowCount) == 0 {
		tables = append(tables, checker.Line, checker.Archive, checker.Summary)
	} else if random.IntN(2) == 0 {
		tables = append(tables, checker.SummarySample)
	}
	random.Shuffle(len(tables), func(a, b int) { tables[a], tables[b] = tables[b], tables[a] })
	return tables[:min(len(tables), 1+random.IntN(2*len(tables)))]
}

func (r *reader) run(ctx context.Context, random *rand.Rand, meanPause time.Duration, log *writeLog) {
	defer r.close()
	for notify.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(meanPause))) {
		request := readRequest{
			tables: smallTables, maxStaleness: stalenessRequirements[random.IntN(len(stalenessRequirements))],
			waitTimeout: time.Duration(random.IntN(3)) * 200 * time.Millisecond,
			explicit:    random.IntN(2) == 0, useIndexes: random.IntN(4) == 0,
		}
		if random.IntN(5) == 0 {
			request.tables = checker.Tables
		}
		if r.jobRowCount > 0 {
			request.tables = r.drawJobTables(random)
		}
		if random.IntN(5) == 0 {
			request.after = log.latest.Load()
		}
		if random.IntN(40) == 0 {
			request.pause = time.Duration(random.Int64N(int64(3 * time.Second)))
		}
		switch choice, created := random.IntN(10), log.latestFunction.Load(); {
		case choice < 2:
			request.usesHeldCursor, request.requirementsInQuery, request.explicit = true, choice == 0, true
		case choice == 2 && created != nil:
			request.usesNewFunction, request.after = true, created
		}
		if read := r.read(ctx, request); read.Failure != nil {
			notify.Sleep(ctx, retryInterval)
		}
	}
}

// read runs and records one read.
func (r *reader) read(parent context.Context, request readRequest) checker.Read {
	ctx, cancel := context.WithTimeout(parent, readTimeout)
	defer cancel()
	read := checker.Read{Node: r.node, Start: r.recorder.now(), MaxStaleness: request.maxStaleness, Digests: map[checker.Table]checker.Digest{}}
	read.HasDDLTables = slices.ContainsFunc(request.tables, func(table checker.Table) bool {
		return table == checker.Scratch || slices.Contains(checker.JobTables, table)
	})
	if request.after != nil {
		read.MinLSN, read.AfterTransaction, read.UsesNewFunction = request.after.minLSN, request.after.transactionID, request.usesNewFunction
	}
	conn, err := r.connect(ctx)
	if err == nil {
		err = r.sendQueries(ctx, conn, request, &read)
	}
	read.Session, read.End, read.Failure = r.number, r.recorder.now(), describeFailure(err)
	r.rollBack(ctx)
	if parent.Err() == nil {
		r.recorder.record(checker.Event{Read: &read})
	}
	return read
}

func (r *reader) sendQueries(ctx context.Context, conn *pgx.Conn, request readRequest, read *checker.Read) error {
	if _, err := conn.Exec(ctx, formatSettings(request, read.MinLSN)); err != nil {
		return err
	}
	read.Start = r.recorder.now()
	positionSQL := replicaPositionSQL
	if request.usesNewFunction {
		positionSQL = fmt.Sprintf("%s(%s)", formatFunctionName(read.AfterTransaction), positionSQL)
	}
	if request.usesHeldCursor {
		return fetchFromHeldCursor(ctx, conn, request, read)
	}
	if !request.explicit {
		return queryDigests(ctx, conn, positionSQL, request.tables, read)
	}
	for index := range request.tables {
		if err := queryDigests(ctx, conn, positionSQL, request.tables[index:index+1], read); err != nil {
			return err
		}
		if index == 0 {
			notify.Sleep(ctx, request.pause)
		}
		// Only the first query reports the position, so a later one that sees another snapshot is found.
		positionSQL = "NULL"
	}
	_, err := conn.Exec(ctx, "COMMIT")
	return err
}

func fetchFromHeldCursor(ctx context.Context, conn *pgx.Conn, request readRequest, read *checker.Read) error {
	sql := "CLOSE ALL; DECLARE digests CURSOR WITH HOLD FOR " + formatDigestQuery(replicaPositionSQL, request.tables)
	if request.requirementsInQuery {
		sql += fmt.Sprintf(" WHERE demand_staleness('%s')", formatStaleness(request.maxStaleness))
	}
	if _, err := conn.Exec(ctx, sql); err != nil {
		return err
	}
	notify.Sleep(ctx, request.pause)
	if _, err := conn.Exec(ctx, "COMMIT"); err != nil {
		return err
	}
	return scanDigests(conn.QueryRow(ctx, "FETCH digests", pgx.QueryExecModeExec), request.tables, read)
}

func formatStaleness(maxStaleness time.Duration) string {
	if maxStaleness == 0 {
		return "off"
	}
	return fmt.Sprintf("%dms", maxStaleness.Milliseconds())
}

func formatSettings(request readRequest, minLSN checker.LSN) string {
	sql, set, maxStaleness := "", "SET", "off"
	if request.explicit {
		sql, set = "BEGIN; ", "SET LOCAL"
	}
	if !request.requirementsInQuery {
		maxStaleness = formatStaleness(request.maxStaleness)
	}
	return sql + fmt.Sprintf("%[1]s slipstream.max_staleness = '%[2]s'; %[1]s slipstream.min_lsn = '%[3]s'; "+
		"%[1]s slipstream.wait_timeout = '%[4]dms'; %[1]s enable_seqscan = %[5]t; %[1]s jit = off",
		set, maxStaleness, minLSN, request.waitTimeout.Milliseconds(), !request.useIndexes)
}

// queryDigests reads a position and the digests of tables in one query, and adds them to read.
func queryDigests(ctx context.Context, conn *pgx.Conn, positionSQL string, tables []checker.Table, read *checker.Read) error {
	return scanDigests(conn.QueryRow(ctx, formatDigestQuery(positionSQL, tables)), tables, read)
}

func formatDigestQuery(positionSQL string, tables []checker.Table) string {
	var subqueries []string
	for index, table := range tables {
		name, isSample := strings.CutSuffix(string(table), checker.SampleSuffix)
		condition := "id >= 0"
		if isSample {
			condition = fmt.Sprintf("id = ANY (ARRAY(SELECT generate_series(0, max(id), %d) FROM %s))", checker.SampleStep, name)
		}
		subqueries = append(subqueries, fmt.Sprintf("(SELECT count(*), coalesce(sum(%s), 0)::bigint FROM %s WHERE %s) t%d", checker.RowHashSQL, name, condition, index))
	}
	return fmt.Sprintf("SELECT (%s)::text, * FROM %s", positionSQL, strings.Join(subqueries, ", "))
}

func scanDigests(row pgx.Row, tables []checker.Table, read *checker.Read) error {
	var position *string
	digests := make([]checker.Digest, len(tables))
	destinations := []any{&position}
	for index := range tables {
		destinations = append(destinations, &digests[index].RowCount, &digests[index].HashSum)
	}
	err := row.Scan(destinations...)
	if err != nil {
		return err
	}
	for index, table := range tables {
		read.Digests[table] = digests[index]
	}
	if position != nil {
		read.Position, err = checker.ParseLSN(*position)
	}
	return err
}
