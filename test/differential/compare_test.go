package differential

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/notify"
	"slipstream/internal/postgres/pgtest"
)

// refusalSQLState is that of an object which a replica does not hold: see docs/reading.md.
const refusalSQLState = "55000"

// recursivePolicySQLState reaches a member of a superuser that owns the table, for which a replica still expands the policies: see docs/access.md.
const recursivePolicySQLState = "42P17"

// answer is the result of a query's last statement: its columns' names and types and its sorted rows, or an error.
type answer struct {
	lines []string
	err   error
}

// reader is a session of one role on one server. It connects on demand, so a refused login is an answer too.
type reader struct {
	config *pgconn.Config
	conn   *pgconn.PgConn
}

func (r *reader) connect(ctx context.Context) (err error) {
	if r.conn == nil || r.conn.IsClosed() {
		r.conn, err = pgconn.ConnectConfig(ctx, r.config)
	}
	return err
}

func (r *reader) runQuery(ctx context.Context, sql string) answer {
	if err := r.connect(ctx); err != nil {
		return answer{err: err}
	}
	return r.runAndRollBack(ctx, "BEGIN; "+sql)
}

func (r *reader) runAndRollBack(ctx context.Context, sql string) answer {
	results, err := r.conn.Exec(ctx, sql).ReadAll()
	if err := errors.Join(err, r.conn.Exec(ctx, "ROLLBACK").Close()); err != nil {
		return answer{err: err}
	}
	return newAnswer(results[len(results)-1])
}

func newAnswer(result *pgconn.Result) answer {
	if result.Err != nil {
		return answer{err: result.Err}
	}
	lines := []string{""}
	for _, field := range result.FieldDescriptions {
		lines[0] += fmt.Sprintf("%s %d|", field.Name, field.DataTypeOID)
	}
	for _, row := range result.Rows {
		var line string
		for _, value := range row {
			if value == nil {
				line += "NULL|"
			} else {
				line += fmt.Sprintf("%q|", value)
			}
		}
		lines = append(lines, line)
	}
	slices.Sort(lines[1:])
	return answer{lines: lines}
}

func (r *reader) runQueryWithRetries(ctx context.Context, sql string) answer {
	return readWithRetries(ctx, func() answer { return r.runQuery(ctx, sql) })
}

// readWithRetries repeats read while the replica gives an error that clients are told to retry.
func readWithRetries(ctx context.Context, read func() answer) answer {
	for deadline := time.Now().Add(clustertest.Timeout); ; {
		result := read()
		state := pgtest.GetSQLState(result.err)
		isTemporary := slices.Contains([]string{"72000", "40001", "57P01", "57P03"}, state) || state == refusalSQLState && strings.Contains(result.err.Error(), "being copied")
		if !isTemporary || time.Now().After(deadline) || !notify.Sleep(ctx, 20*time.Millisecond) {
			return result
		}
	}
}

func (r *reader) close() {
	if r.conn != nil {
		_ = r.conn.Close(context.Background())
	}
}

// tally counts the outcomes of comparisons.
type tally struct {
	equalCount, nonEmptyCount, equalErrorCount, refusalCount int
	refusalReasons                                           map[string]int
}

// addComparison describes the difference between a standby's and a replica's answer. It returns "" if they are equal or the replica refused.
func (t *tally) addComparison(expected, actual answer) string {
	expectedState, actualState := pgtest.GetSQLState(expected.err), pgtest.GetSQLState(actual.err)
	switch {
	case expectedState != "" && actualState != "":
		// The plan decides which of several errors a query raises.
		t.equalErrorCount++
	case (actualState == refusalSQLState || actualState == recursivePolicySQLState) && expected.err == nil:
		t.refusalCount++
		t.refusalReasons[actual.err.Error()]++
	case expected.err != nil || actual.err != nil:
		return fmt.Sprintf("the standby's error is %v, the replica's %v", expected.err, actual.err)
	case !slices.Equal(expected.lines, actual.lines):
		return fmt.Sprintf("of %d and %d lines, only the standby has %.400s, and only the replica has %.400s",
			len(expected.lines), len(actual.lines), findMissingLine(expected.lines, actual.lines), findMissingLine(actual.lines, expected.lines))
	case len(expected.lines) > 1:
		t.nonEmptyCount++
		fallthrough
	default:
		t.equalCount++
	}
	return ""
}

func findMissingLine(lines, others []string) string {
	if index := slices.IndexFunc(lines, func(line string) bool { return !slices.Contains(others, line) }); index >= 0 {
		return lines[index]
	}
	return "nothing"
}
