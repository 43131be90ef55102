package schema

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
)

const (
	// maxComparedRows and maxComparedBytes bound one query of a RowComparison, unless a single row is larger.
	maxComparedRows  = 2000
	maxComparedBytes = 256 << 10
	// comparisonTimeout bounds apply's wait for one such query on the primary.
	comparisonTimeout = 5 * time.Second
)

const errNeedsComparingCopy = pgclient.UnsupportedError("only a copy compares its generated values with the primary's")

// expressionInput is a column that a generation expression reads.
type expressionInput struct {
	Name string
	// Type is a built-in type that can stand for the column's, with its COLLATE clause. It is empty if there is none.
	Type string
}

// UnmarshalJSON keeps the bytes of strings in the database's encoding.
func (i *expressionInput) UnmarshalJSON(encoded []byte) error {
	type plainInput expressionInput
	return description.DecodeJSON(encoded, (*plainInput)(i))
}

// newRowComparison returns nil if an expression of columns has a function or type that is not built in.
// On the primary, its name could by now belong to a user's code, which must not run as Slipstream's role.
func newRowComparison(columns []generatedColumn) *tablestate.RowComparison {
	var comparison tablestate.RowComparison
	var expressions, values []string
	for _, column := range columns {
		if !column.IsBuiltIn || len(column.Inputs) == 0 {
			return nil
		}
		expressions = append(expressions, column.Expression)
		for _, input := range column.Inputs {
			if input.Type == "" {
				return nil
			} else if !slices.Contains(comparison.Columns, input.Name) {
				comparison.Columns = append(comparison.Columns, input.Name)
				values = append(values, fmt.Sprintf("inputs[%d]::%s AS %s", len(comparison.Columns), input.Type, sqltext.QuoteIdentifier(input.Name)))
			}
		}
	}
	comparison.SQL = fmt.Sprintf(`SELECT sum((SELECT hashtextextended(ROW(%s)::text COLLATE "C", compared.n) FROM (SELECT %s OFFSET 0) typed))::text
		FROM (SELECT encoded::text[], n FROM unnest($1::text[]) WITH ORDINALITY u(encoded, n) OFFSET 0) compared(inputs, n)`,
		strings.Join(expressions, ", "), strings.Join(values, ", "))
	return &comparison
}

// RowComparer runs RowComparisons for all sessions of apply through one connection to the primary.
type RowComparer struct {
	connectPrimary func(context.Context) (*pgx.Conn, error)

	mutex   sync.Mutex
	primary *pgx.Conn
	// timeoutTime is when the primary last failed to answer in time.
	timeoutTime time.Time
}

// NewRowComparer connects only while rows have to be compared.
func NewRowComparer(connectPrimary func(context.Context) (*pgx.Conn, error)) *RowComparer {
	return &RowComparer{connectPrimary: connectPrimary}
}

// CompareRows takes values of comparison.FormatInputs. It returns an error that satisfies IsDefinitionFailure
// if the primary computes other generated values for them than store, or cannot be asked. c and comparison can be nil.
func (c *RowComparer) CompareRows(ctx context.Context, store *pgx.Conn, comparison *tablestate.RowComparison, rows []string) error {
	if c == nil || comparison == nil {
		return errNeedsComparingCopy
	}
	for len(rows) > 0 {
		rowCount := 0
		for byteCount := 0; rowCount < min(len(rows), maxComparedRows) && byteCount < maxComparedBytes; rowCount++ {
			byteCount += len(rows[rowCount])
		}
		storeDigest, err := pgclient.QueryValue[string](ctx, store, comparison.SQL, rows[:rowCount])
		if err != nil {
			return err
		}
		primaryDigests, err := c.queryPrimary(ctx, comparison, rows[:rowCount])
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil:
			return pgclient.UnsupportedError("the primary has not computed the generated values: " + err.Error())
		case slices.ContainsFunc(primaryDigests, func(digest string) bool { return digest != storeDigest }):
			return pgclient.UnsupportedError("the primary can compute other generated values")
		}
		rows = rows[rowCount:]
	}
	return nil
}

// queryPrimary returns the result of comparison.SQL under apply's settings, and under each of comparison.Settings.
func (c *RowComparer) queryPrimary(ctx context.Context, comparison *tablestate.RowComparison, rows []string) (digests []string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.timeoutTime) < comparisonTimeout { // The timeouts of many sessions and tables would add up.
		return nil, context.DeadlineExceeded
	}
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	for range 2 { // The primary can have ended the idle connection.
		if err = c.openConnection(ctx); err != nil {
			break
		}
		if digests, err = queryDigests(comparison, ctx, c.primary, rows); !c.primary.IsClosed() {
			break
		}
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		c.timeoutTime = time.Now()
	}
	return digests, err
}

// openConnection limits the life of the connection, because a session keeps the time zones that it has loaded.
func (c *RowComparer) openConnection(ctx context.Context) error {
	if c.primary != nil && !c.primary.IsClosed() {
		return nil
	}
	primary, err := c.connectPrimary(ctx)
	if err != nil {
		return err
	}
	c.primary = primary
	time.AfterFunc(libraryCheckInterval, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = primary.Close(ctx)
	})
	return nil
}

func queryDigests(c *tablestate.RowComparison, ctx context.Context, primary *pgx.Conn, rows []string) ([]string, error) {
	var batch pgx.Batch
	settings := append([]tablestate.ZoneSetting{{Name: "timezone", Value: "UTC"}}, c.Settings...)
	digests := make([]string, len(settings))
	for index, setting := range settings {
		batch.Queue("SELECT set_config('timezone', 'UTC', true), set_config('timezone_abbreviations', 'Default', true), set_config('jit', 'off', true), set_config($1, $2, true)",
			setting.Name, setting.Value)
		batch.Queue(c.SQL, rows).QueryRow(func(row pgx.Row) error { return row.Scan(&digests[index]) })
	}
	return digests, primary.SendBatch(ctx, &batch).Close()
}

// compareTable is CompareRows for those rows of the store's table with that OID that check selects. A large table fails, because apply would wait.
func (s session) compareTable(ctx context.Context, comparer *RowComparer, oid uint32, check *tablestate.RowCheck) error {
	var name string
	var isLarge bool
	if err := s.conn.QueryRow(ctx, "SELECT $1::oid::regclass::text, slipstream.is_large($1)", oid).Scan(&name, &isLarge); err != nil {
		return err
	} else if isLarge || check.Comparison == nil {
		return errNeedsComparingCopy
	}
	pattern, err := regexp.Compile(check.Pattern)
	if err != nil {
		return err
	}
	if err := s.exec(ctx, "DECLARE compared_rows NO SCROLL CURSOR FOR SELECT %s FROM ONLY %s", check.Comparison.FormatInputs(), name); err != nil {
		return err
	}
	for {
		rows, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[string], fmt.Sprintf("FETCH %d FROM compared_rows", maxComparedRows))
		if err != nil {
			return err
		} else if len(rows) == 0 {
			return s.exec(ctx, "CLOSE compared_rows")
		}
		rows = slices.DeleteFunc(rows, func(row string) bool { return !pattern.MatchString(row) })
		if err := comparer.CompareRows(ctx, s.conn, check.Comparison, rows); err != nil {
			return err
		}
	}
}
