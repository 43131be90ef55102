package plantrace

import (
	"bytes"
	"slices"
	"strconv"
)

// policyScanner finds, in the text of a query tree, a row security policy that reads xmin, xmax, cmin or cmax of its own table.
// PostgreSQL does not add those columns to :selectedCols.
type policyScanner struct {
	// depth is the number of open nodes, and isEscaped is set after a backslash.
	depth     int
	isEscaped bool
	// scopes holds the open scopes, outermost first.
	scopes []treeScope
	// isTransactionColumn describes the latest VAR node.
	isTransactionColumn bool
}

// treeScope is a QUERY node, or the field :securityQuals, which is the last one of its node.
type treeScope struct {
	depth    int
	isPolicy bool
}

// trackDepth receives each character of the text.
func (p *policyScanner) trackDepth(character byte) {
	switch {
	case p.isEscaped:
		p.isEscaped = false
	case character == '\\':
		p.isEscaped = true
	case character == '{':
		p.depth++
	case character == '}':
		if p.depth--; len(p.scopes) > 0 && p.scopes[len(p.scopes)-1].depth > p.depth {
			p.scopes = p.scopes[:len(p.scopes)-1]
		}
	}
}

// findTransactionColumn receives each token with the name of the preceding field, and reports whether token completes such a column.
func (p *policyScanner) findTransactionColumn(field, token []byte) bool {
	switch {
	case len(token) == 0:
	case string(bytes.TrimLeft(token, "(")) == "{QUERY":
		p.scopes = append(p.scopes, treeScope{depth: p.depth})
	case string(field) == ":securityQuals" && bytes.HasPrefix(token, []byte("({")):
		p.scopes = append(p.scopes, treeScope{depth: p.depth - 1, isPolicy: true})
	case token[0] == ':':
	case string(field) == ":varattno":
		p.isTransactionColumn = isTransactionAttribute(token)
	case string(field) == ":varlevelsup" && p.isTransactionColumn:
		levelCount, err := strconv.Atoi(string(token))
		return err == nil && p.isPolicyLevel(levelCount)
	}
	return false
}

// isPolicyLevel reports whether the query that is levelCount levels up is inside a policy of one of its tables.
func (p *policyScanner) isPolicyLevel(levelCount int) bool {
	for _, scope := range slices.Backward(p.scopes) {
		if levelCount == 0 {
			return scope.isPolicy
		} else if !scope.isPolicy {
			levelCount--
		}
	}
	return false
}
