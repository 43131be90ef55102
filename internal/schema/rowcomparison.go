package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
)

const (
	// maxComparedRows and maxComparedBytes bound one query of a RowCheck, unless a single row is larger.
	maxComparedRows  = 2000
	maxComparedBytes = 256 << 10
	// comparisonTimeout bounds apply's wait for one such query on the primary.
	comparisonTimeout = 5 * time.Second
	// comparisonSessionLifetime bounds the age of the primary's libraries that a comparison uses.
	comparisonSessionLifetime = time.Minute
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

// canBeConfirmed is false if the expression has a function or type that is not built in.
// On the primary, its name could by now belong to a user's code, which must not run as Slipstream's role.
func (c generatedColumn) canBeConfirmed() bool {
	return c.IsBuiltIn && len(c.Inputs) > 0 && !slices.ContainsFunc(c.Inputs, func(input expressionInput) bool { return input.Type == "" })
}

// addConfirmation gives check the queries that evaluate columns.
func addConfirmation(check *tablestate.RowCheck, columns []generatedColumn) {
	var expressions, zones, values []string
	for _, column := range columns {
		expressions = append(expressions, column.Expression)
		for _, zone := range column.listVariableZones() {
			zones = append(zones, "concat("+zone+`) COLLATE "C"`)
		}
		for _, input := range column.Inputs {
			if !slices.Contains(check.Columns, input.Name) {
				check.Columns = append(check.Columns, input.Name)
				values = append(values, fmt.Sprintf("inputs[%d]::%s AS %s", len(check.Columns), input.Type, sqltext.QuoteIdentifier(input.Name)))
			}
		}
	}
	const rowsSQL = "(SELECT encoded::text[], n FROM unnest($1::text[]) WITH ORDINALITY u(encoded, n) OFFSET 0) compared(inputs, n)"
	typedSQL := "(SELECT " + strings.Join(values, ", ") + " OFFSET 0) typed"
	check.DigestSQL = fmt.Sprintf(`SELECT sum((SELECT hashtextextended(ROW(%s)::text COLLATE "C", compared.n) FROM %s))::text FROM %s`,
		strings.Join(expressions, ", "), typedSQL, rowsSQL)
	if len(zones) > 0 {
		check.AbbreviationSQL = fmt.Sprintf(`SELECT EXISTS (SELECT FROM (SELECT DISTINCT unnest((SELECT ARRAY[%s] FROM %s)) FROM %s OFFSET 0) used(zone)
			WHERE zone ~* '%s' AND (zone !~* '%s' OR (SELECT slipstream.is_utc_redefined())))`,
			strings.Join(zones, ", "), typedSQL, rowsSQL, abbreviationPattern, utcPattern)
	}
}

// RowComparer runs RowChecks for all sessions of apply through one connection to the primary.
type RowComparer struct {
	connectPrimary func(context.Context) (*pgx.Conn, error)
	// postGISVersions are the primary's latest, or nil.
	postGISVersions atomic.Pointer[libraryVersions]
	// uniformPositions maps a fileVersion to the primary's position from which all writers have it, or to "" once the store has passed that.
	uniformPositions sync.Map

	mutex   sync.Mutex
	primary *pgx.Conn
	// timeoutTime is when the primary last failed to answer in time.
	timeoutTime time.Time
}

// NewRowComparer connects only while rows have to be compared.
func NewRowComparer(connectPrimary func(context.Context) (*pgx.Conn, error)) *RowComparer {
	return &RowComparer{connectPrimary: connectPrimary}
}

// CompareRows takes values of check.FormatInputs. It returns an error that satisfies IsDefinitionFailure
// if the primary can have computed other generated values for them than store, or cannot be asked. c can be nil.
func (c *RowComparer) CompareRows(ctx context.Context, store *pgx.Conn, check *tablestate.RowCheck, rows []string) error {
	if c == nil {
		return errNeedsComparingCopy
	}
	if check.ComparesPostGIS {
		if err := c.comparePostGIS(ctx, store); err != nil {
			return err
		}
	}
	for len(rows) > 0 {
		rowCount := 0
		for byteCount := 0; rowCount < min(len(rows), maxComparedRows) && byteCount < maxComparedBytes; rowCount++ {
			byteCount += len(rows[rowCount])
		}
		if err := c.confirmRows(ctx, store, check, rows[:rowCount]); err != nil {
			return err
		}
		rows = rows[rowCount:]
	}
	return nil
}

// CompareUnsentRows is CompareRows for rows that lack the primary's values of check.SessionColumns.
func (c *RowComparer) CompareUnsentRows(ctx context.Context, store *pgx.Conn, check *tablestate.RowCheck, rows []string) error {
	if err := c.CompareRows(ctx, store, check, rows); err != nil {
		return err
	}
	return c.checkLibraryFiles(ctx, store, check)
}

func (c *RowComparer) confirmRows(ctx context.Context, store *pgx.Conn, check *tablestate.RowCheck, rows []string) error {
	if check.AbbreviationSQL != "" {
		if hasAbbreviation, err := pgclient.QueryValue[bool](ctx, store, check.AbbreviationSQL, rows); hasAbbreviation || err != nil {
			return cmp.Or[error](err, pgclient.UnsupportedError("a row names a time zone by an abbreviation, which its writer can have redefined"))
		}
	}
	storeDigest, err := pgclient.QueryValue[string](ctx, store, check.DigestSQL, rows)
	if err != nil {
		return err
	}
	var primaryDigest string
	if err := c.usePrimary(ctx, func(ctx context.Context, primary *pgx.Conn) error {
		var batch pgx.Batch
		batch.Queue("SELECT set_config('timezone', 'UTC', true), set_config('timezone_abbreviations', 'Default', true), set_config('jit', 'off', true)")
		batch.Queue(check.DigestSQL, rows).QueryRow(func(row pgx.Row) error { return row.Scan(&primaryDigest) })
		return primary.SendBatch(ctx, &batch).Close()
	}); err != nil || primaryDigest == storeDigest {
		return err
	}
	return pgclient.UnsupportedError("the primary computes other generated values with " + check.Difference)
}

// usePrimary calls query, which must be idempotent. Any error but that of ctx satisfies IsDefinitionFailure.
func (c *RowComparer) usePrimary(ctx context.Context, query func(context.Context, *pgx.Conn) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := context.DeadlineExceeded
	if time.Since(c.timeoutTime) >= comparisonTimeout { // The timeouts of many sessions and tables would add up.
		queryCtx, cancel := context.WithTimeout(ctx, comparisonTimeout)
		defer cancel()
		for range 2 { // The primary can have ended the idle connection.
			if err = c.openConnection(queryCtx); err != nil {
				break
			}
			if err = query(queryCtx, c.primary); !c.primary.IsClosed() {
				break
			}
		}
		if errors.Is(queryCtx.Err(), context.DeadlineExceeded) {
			c.timeoutTime = time.Now()
		}
	}
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return pgclient.UnsupportedError("the primary has not computed the generated values: " + err.Error())
}

// openConnection limits the life of the connection, because a session keeps the time zones and libraries that it has loaded.
func (c *RowComparer) openConnection(ctx context.Context) error {
	if c.primary != nil && !c.primary.IsClosed() {
		return nil
	}
	primary, err := c.connectPrimary(ctx)
	if err != nil {
		return err
	}
	c.primary = primary
	time.AfterFunc(comparisonSessionLifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = primary.Close(ctx)
	})
	return nil
}

// compareTable is CompareRows for the rows of the store's table with that OID. A large table fails, because apply would wait.
func (s session) compareTable(ctx context.Context, comparer *RowComparer, oid uint32, check *tablestate.RowCheck) error {
	if check.DigestSQL == "" {
		return comparer.CompareRows(ctx, s.conn, check, nil)
	}
	var name string
	var isLarge bool
	if err := s.conn.QueryRow(ctx, "SELECT $1::oid::regclass::text, slipstream.is_large($1)", oid).Scan(&name, &isLarge); err != nil {
		return err
	} else if isLarge {
		return errNeedsComparingCopy
	}
	if err := s.exec(ctx, "DECLARE compared_rows NO SCROLL CURSOR FOR SELECT %s FROM ONLY %s", check.FormatInputs(), name); err != nil {
		return err
	}
	for {
		rows, err := pgclient.QueryRows(ctx, s.conn, pgx.RowTo[string], fmt.Sprintf("FETCH %d FROM compared_rows", maxComparedRows))
		if err != nil {
			return err
		} else if len(rows) == 0 {
			return s.exec(ctx, "CLOSE compared_rows")
		}
		if err := comparer.CompareRows(ctx, s.conn, check, rows); err != nil {
			return err
		}
	}
}
