package schema

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// For a function in FROM, PostgreSQL deparses an alias for each column that its row type had when the query was parsed. A column that was
// added since then keeps its name, which can make another one ambiguous, or takes the alias of WITH ORDINALITY. So it gets an alias too.

// aliasListPattern has the groups: WITH ORDINALITY, the alias of the function, and its last column alias.
var aliasListPattern = regexp.MustCompile(strings.ReplaceAll(quotedTextAlternatives+`\) (WITH ORDINALITY )?(NAME)\((?:NAME, )*(NAME)\)`, "NAME", `(?:"[^"]*")+`))

func hasAliasList(statement string) bool {
	return strings.Contains(statement, `"("`) && slices.ContainsFunc(aliasListPattern.FindAllString(statement, -1), func(match string) bool { return match[0] == ')' })
}

// maxColumnCount is PostgreSQL's limit for a row type.
const maxColumnCount = 1600

// aliasGap is the place in a statement for the missing aliases of one list.
type aliasGap struct {
	offset, aliasCount       int
	precedesAlias, isCounted bool
}

func formatWithAliases(statement string, gaps []aliasGap) string {
	var text strings.Builder
	var offset int
	for _, gap := range gaps {
		text.WriteString(statement[offset:gap.offset])
		for number := range gap.aliasCount {
			fmt.Fprintf(&text, choose(gap.precedesAlias, `"slipstream_%d_%d", `, `, "slipstream_%d_%d"`), gap.offset, number)
		}
		offset = gap.offset
	}
	return text.String() + statement[offset:]
}

// completeColumnAliases returns statement with the missing aliases. The type of a polymorphic call is in no description,
// so it adds aliases until the store rejects their number.
func (r *reconciler) completeColumnAliases(ctx context.Context, statement string) (string, error) {
	var gaps []aliasGap
	for _, match := range aliasListPattern.FindAllStringSubmatchIndex(statement, -1) {
		hasOrdinality := match[2] >= 0
		// A whole row with ordinality lacks the added columns, and those of ROWS FROM are not at the end of its list.
		if hasOrdinality && strings.Contains(statement, statement[match[4]:match[5]]+".*") || strings.Contains(statement, "ROWS FROM(") {
			return statement, nil
		} else if match[4] >= 0 {
			gaps = append(gaps, aliasGap{offset: choose(hasOrdinality, match[6], match[7]), precedesAlias: hasOrdinality})
		}
	}
	var err error
	hasExcessAliases := func() (isRejected bool) {
		_, err = r.attemptAndRollBack(ctx, func() error {
			err := r.execDeparsed(ctx, "%s", formatWithAliases(statement, gaps))
			serverError, ok := errors.AsType[*pgconn.PgError](err)
			isRejected = ok && serverError.Code == "42P10"
			return err
		})
		return isRejected
	}
	for index := 0; index < len(gaps) && err == nil; index++ {
		gap := &gaps[index]
		if gap.isCounted {
			continue
		}
		gap.aliasCount = maxColumnCount
		if gap.isCounted = hasExcessAliases(); !gap.isCounted { // Another list's error comes first.
			gap.aliasCount = 0
			continue
		}
		for gap.aliasCount = 1; !hasExcessAliases() && err == nil; {
			gap.aliasCount++
		}
		gap.aliasCount, index = gap.aliasCount-1, -1
	}
	return formatWithAliases(statement, gaps), err
}
