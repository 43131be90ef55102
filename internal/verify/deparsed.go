package verify

import (
	"regexp"
	"slices"
	"strings"
)

// A store parses the primary's deparsed text, and can deparse the result differently. normalizeText removes only those differences.

const (
	quotedPattern = `'[^']*'|"[^"]*"`
	namePattern   = `(?:(?:"[^"]*")+|\w+)`
)

var (
	// generatedAlias matches a qualifier that deparsing may have made from a table's name, which a store keeps after a rename.
	generatedAlias = regexp.MustCompile(`((?:"[^"]*|\w+)_(\d+)"?)\.`)
	// tokenPattern takes a cast's whole type name for one token.
	tokenPattern = regexp.MustCompile(quotedPattern + `|::(?:"[^"]*"|[\w.]| (?:varying|precision|with(?:out)? time zone)|\(\d+(?:,-?\d+)?\)|\[\])+|\w+|\S`)
)

// textRules replace their patterns outside literals and quoted names, in this order.
var textRules = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	// Parsing folds the negation of a number.
	{compileRule(`'-([\d.]+)'::(?:integer|numeric)\b`), "(- $2)"},
	{compileRule(`\(- (0[.0]*)\)`), "$2"},
	// An outer NATURAL JOIN without common columns has no condition, and parsing gives it an ordinary constant.
	{compileRule(` ON TRUE`), " ON (true)"},
	// A store has replaced this built-in function, which thereby loses its SQL syntax.
	{compileRule(`"system_user"\(\)`), "SYSTEM_USER"},
	// Aliases. The first rule keeps a qualified operator from being taken for one.
	{compileRule(` OPERATOR\(`), " OPERATOR ("},
	{compileRule(` AS ` + namePattern), ""},
	{compileRule(`\) ` + namePattern + `\([^()]*\)`), ")"},
}

func compileRule(pattern string) *regexp.Regexp {
	return regexp.MustCompile("(" + pattern + ")|" + quotedPattern)
}

func normalizeText(text string) string {
	for _, match := range generatedAlias.FindAllStringSubmatch(text, -1) {
		text = strings.NewReplacer(" "+match[1], " _"+match[2], "("+match[1], "(_"+match[2]).Replace(text)
	}
	for _, rule := range textRules {
		text = rule.pattern.ReplaceAllStringFunc(text, func(match string) string {
			if groups := rule.pattern.FindStringSubmatchIndex(match); groups[2] >= 0 {
				return string(rule.pattern.ExpandString(nil, rule.replacement, match, groups))
			}
			return match
		})
	}
	var output strings.Builder
	writeTerms(&output, parseTerms(tokenPattern.FindAllString(text, -1)))
	return output.String()
}

// term is a token, or an opening parenthesis or bracket with the terms that it encloses.
type term struct {
	token    string
	children []term
}

func parseTerms(tokens []string) []term {
	stack := []term{{}}
	closeGroup := func() {
		group, parent := stack[len(stack)-1], &stack[len(stack)-2]
		group.children = simplifyTerms(group.children)
		parent.children, stack = append(parent.children, group), stack[:len(stack)-1]
	}
	for _, token := range tokens {
		switch current := &stack[len(stack)-1]; {
		case token == "(" || token == "[":
			stack = append(stack, term{token: token})
		case (token == ")" || token == "]") && len(stack) > 1:
			closeGroup()
		default:
			current.children = append(current.children, term{token: token})
		}
	}
	for len(stack) > 1 {
		closeGroup()
	}
	return simplifyTerms(stack[0].children)
}

// simplifyTerms does what the parser does: it merges (a AND b) AND c, likewise for OR, and moves the cast of an ARRAY constructor to the elements.
func simplifyTerms(terms []term) (simplified []term) {
	if len(terms) > 1 && (terms[1].token == "AND" || terms[1].token == "OR") && len(terms[0].children) > 1 &&
		!slices.Contains([]string{"SELECT", "WITH"}, terms[0].children[0].token) &&
		slices.ContainsFunc(terms[0].children, func(child term) bool { return child.token == terms[1].token }) {
		terms = slices.Concat(terms[0].children, terms[1:])
	}
	for index, current := range terms {
		if index > 0 && terms[index-1].token == "ROW" {
			current.children = removeNullCasts(current.children)
		}
		if cast, isArrayCast := strings.CutSuffix(current.token, "[]"); isArrayCast && index > 0 && isArrayConstructor(terms[index-1].children) {
			simplified = append(simplified[:len(simplified)-1], castElements(terms[index-1].children, cast)...)
		} else {
			simplified = append(simplified, current)
		}
	}
	return simplified
}

// removeNullCasts removes the types of a ROW constructor's nulls. Deparsing shows an untyped NULL for an attribute that was added later.
func removeNullCasts(fields []term) (untyped []term) {
	for index, field := range fields {
		if index == 0 || fields[index-1].token != "NULL" || !strings.HasPrefix(field.token, "::") {
			untyped = append(untyped, field)
		}
	}
	return untyped
}

func isArrayConstructor(terms []term) bool {
	return len(terms) == 2 && terms[0].token == "ARRAY" && terms[1].token == "["
}

// castElements applies cast to an expression or, if that is an ARRAY constructor, to its innermost elements.
func castElements(expression []term, cast string) []term {
	if !isArrayConstructor(expression) {
		return []term{{"(", expression}, {token: cast}}
	}
	var elements []term
	for rest := expression[1].children; ; {
		index := slices.IndexFunc(rest, func(child term) bool { return child.token == "," })
		if index < 0 {
			return []term{expression[0], {"[", append(elements, castElements(rest, cast)...)}}
		}
		elements, rest = append(append(elements, castElements(rest[:index], cast)...), rest[index]), rest[index+1:]
	}
}

// trimElementCasts removes the brackets from the casts of an ARRAY constructor's elements, because castElements cannot tell which elements are arrays.
func trimElementCasts(elements []term) {
	for index := range elements {
		elements[index].token = strings.TrimSuffix(elements[index].token, "[]")
	}
}

func writeTerms(output *strings.Builder, terms []term) {
	for _, current := range terms {
		output.WriteString(current.token + " ")
		if current.token == "[" {
			trimElementCasts(current.children)
		}
		if current.token == "(" || current.token == "[" {
			writeTerms(output, current.children)
			output.WriteString(") ")
		}
	}
}
