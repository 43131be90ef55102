package schema

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
)

// formatLookupSettings returns the statements that keep catalog lookups on indexes, and have each planned once. A plan can be
// cached while the catalogs are almost empty, and a sequential scan in it would make each lookup depend on the number of tables.
func formatLookupSettings(prefix string) string {
	return prefix + strings.Join([]string{"enable_seqscan = off", "enable_hashjoin = off", "enable_mergejoin = off", "plan_cache_mode = force_generic_plan"}, ";"+prefix) + ";"
}

// session runs statements on the store.
type session struct{ conn *pgx.Conn }

func (s session) exec(ctx context.Context, format string, arguments ...any) error {
	_, err := s.conn.Exec(ctx, fmt.Sprintf(format, arguments...))
	return err
}

// attempt runs action atomically, in a savepoint or, outside a transaction, in a transaction.
// If action fails because of a definition, attempt returns the reason and no error.
func (s session) attempt(ctx context.Context, action func() error) (failure string, err error) {
	begin, commit, rollback := "SAVEPOINT attempt", "RELEASE attempt", "ROLLBACK TO attempt; RELEASE attempt"
	if s.conn.PgConn().TxStatus() == 'I' {
		begin, commit, rollback = "BEGIN", "COMMIT", "ROLLBACK"
	}
	if _, err := s.conn.Exec(ctx, begin); err != nil {
		return "", err
	}
	if err = action(); err == nil {
		_, err = s.conn.Exec(ctx, commit)
		return "", err
	}
	_, rollbackError := s.conn.Exec(ctx, rollback)
	if failure = pgclient.DescribeFailure(err); failure == "" {
		return "", err
	}
	return failure, rollbackError
}

// attemptAndRollBack is attempt for an action whose effects are discarded even if it succeeds.
func (s session) attemptAndRollBack(ctx context.Context, action func() error) (failure string, err error) {
	const succeeded = pgclient.UnsupportedError("the action succeeded")
	failure, err = s.attempt(ctx, func() error { return cmp.Or[error](action(), succeeded) })
	return choose(failure == string(succeeded), "", failure), err
}

// tryExec is attempt for one statement.
func (s session) tryExec(ctx context.Context, format string, arguments ...any) (failure string, err error) {
	return s.attempt(ctx, func() error { return s.exec(ctx, format, arguments...) })
}

// userCode is the user-defined code that an expression may call.
type userCode bool

const (
	noUserCode    userCode = false
	pureFunctions userCode = true
)

// checkResolvedExpressions fails if the expressions do not parse, or call other user-defined code than allowed.
func (s session) checkResolvedExpressions(ctx context.Context, operators resolution, expressions, fromClause string, allowed userCode) error {
	if expressions == "" {
		return nil
	}
	if err := checkDefinitionText(expressions); err != nil {
		return err
	}
	_, err := s.conn.Exec(ctx, "SELECT slipstream.check_expressions($1, $2, $3, $4)",
		operators.rewriteOperators(expressions), fromClause, operators.formatSearchPath(), allowed)
	return err
}

// getRelationName returns the present quoted and qualified name of a relation of the store.
func (s session) getRelationName(ctx context.Context, oid uint32) (string, error) {
	return pgclient.QueryValue[string](ctx, s.conn, "SELECT $1::oid::regclass::text", oid)
}

func (s session) getMajorVersion() int {
	version := s.conn.PgConn().ParameterStatus("server_version")
	major, _ := strconv.Atoi(version[:len(version)-len(strings.TrimLeft(version, "0123456789"))])
	return major
}

func choose[T any](condition bool, ifTrue, ifFalse T) T {
	if condition {
		return ifTrue
	}
	return ifFalse
}
