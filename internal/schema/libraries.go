package schema

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
)

// The store computes generated values with its own libraries and time zone abbreviations. If the primary's differ, apply has the primary
// compute the values of the rows that this can affect (rowcomparison.go). Unless it confirms them, apply leaves the rows to a copy,
// which compares the generated values with those that the primary has stored.

// allRowsPattern is the Pattern for a difference that can affect any input.
const allRowsPattern = "^"

// The text search parser also splits words at an underscore, and at a control character, which JSON escapes.
// In the binary format of an array or a row, a word can follow a length, which begins with a zero byte and can end with a letter.
const wordStart, wordEnd = `(?:\b|_|\\[bfnrt]|\\u[0-9a-f]{4}|\x00(?s:.){1,3})`, `(?:\b|_)`

// nonASCIICharacter matches in any encoding, and as an escape of JSON.
const nonASCIICharacter = `(?:[^\x00-\x7f]|\\u[0-9a-fA-F]{4})`

// inputPatterns match the inputs that a difference in the digest of that name can affect.
var inputPatterns = map[string]string{
	// The first class has the letters, marks and digits that Unicode 12 to 15 have added, and older letters whose case has changed since.
	// The second has the characters that Unicode 15 lacks, outside the blocks of emoji.
	"unicode": `[\x{19B}\x{264}\x{282}\x{295}\x{870}-\x{8D2}\x{B55}\x{C3C}\x{C5D}\x{CDD}\x{CF3}\x{D04}\x{D81}\x{E86}\x{E89}\x{E8C}\x{E8E}-\x{E93}\x{E98}\x{EA0}\x{EA8}\x{EA9}` +
		`\x{EAC}\x{EBA}\x{ECE}\x{170D}-\x{171F}\x{180F}\x{1ABF}-\x{1AFF}\x{1B4C}\x{1CFA}\x{1D8E}\x{1DFA}\x{2C2F}\x{2C5F}\x{31BB}-\x{31BF}\x{4DB6}-\x{4DBF}\x{9FF0}-\x{9FFF}` +
		`\x{A794}\x{A7BA}-\x{A7F6}\x{A82C}\x{AB66}-\x{AB69}\x{10570}-\x{107BF}\x{10E80}-\x{11FFF}\x{12F90}-\x{12FFF}\x{1342F}-\x{1345F}\x{16A70}-\x{1CFFF}` +
		`\x{1DF00}-\x{1E94B}\x{1FBF0}-\x{1FBF9}\x{2A6D7}-\x{2A6DF}\x{2B735}-\x{2B73F}\x{30000}-\x{3FFFF}]|[^\P{Cn}\x{1F000}-\x{1FFFF}]`,
	// PostgreSQL 18 stems "added" to "add", and earlier versions to "ad".
	"english": `(?i:` + wordStart + `[aeo](bb|dd|ff|gg|mm|nn|pp|rr|tt)(ed|ing)(ly|s)?` + wordEnd + `)`,
	"german":  `(?i:ae|oe|(` + wordStart + `|[^aeiouyq])ue|(erin|erinnen|lns?|system)` + wordEnd + `)`,
	"italian": `(?i:` + wordStart + `divano` + wordEnd + `)`,
	"swedish": nonASCIICharacter + `(?i:st)`,
	"dutch":   nonASCIICharacter,
}

// generatedColumn is a stored generated column of the store.
type generatedColumn struct {
	Name    string
	Digests description.LibraryDigests
	// AmbiguousZones are the abbreviations that the primary's settings redefine, if the column takes its time zone from another one.
	AmbiguousZones []string
	// TextInputs are the columns that it reads and that can hold text, once for each reference.
	TextInputs []string
	// JSONColumns are the table's columns of type json or jsonb whose names have only ASCII word characters.
	JSONColumns []string
	Expression  string
	Inputs      []expressionInput
	// IsBuiltIn is set if Expression has no user-defined function, operator or type, apart from the types of Inputs. Nor may it have
	// a mutable function, which PostgreSQL allows in a branch that a constant condition discards: the condition's names can be redefined.
	IsBuiltIn bool
}

// Nearly every zone has its own local mean time, which no column of zone names holds.
const listGeneratedColumnsSQL = `
SELECT attname::text, slipstream.digest_libraries(adbin::text),
	CASE WHEN slipstream.has_variable_zone(adbin::text) THEN array_remove(slipstream.list_ambiguous_zones(), 'LMT') END,
	ARRAY(SELECT input.attname::text FROM regexp_matches(adbin::text, ' :varattno (\d+)', 'g') parts, pg_attribute input
		WHERE input.attrelid = adrelid AND input.attnum = parts[1]::int2 AND EXISTS (SELECT FROM slipstream.expand_types(ARRAY[input.atttypid]) JOIN pg_type USING (oid)
			WHERE typcategory IN ('S', 'E') OR typname IN ('json', 'jsonb', 'xml', 'hstore', 'ltree', 'tsvector'))),
	ARRAY(SELECT input.attname::text FROM pg_attribute input
		WHERE input.attrelid = adrelid AND input.atttypid IN ('json'::regtype, 'jsonb'::regtype) AND input.attname ~ '^[A-Za-z0-9_]+$'),
	pg_get_expr(adbin, adrelid),
	(SELECT json_agg(json_build_object('Name', input.attname, 'Type', (
			WITH RECURSIVE base(oid) AS (SELECT input.atttypid UNION ALL SELECT typbasetype FROM base JOIN pg_type USING (oid) WHERE typtype = 'd')
			SELECT CASE WHEN oid < 16384 THEN format_type(oid, -1) WHEN typname = 'citext' AND typtype = 'b' THEN 'text' END FROM base JOIN pg_type USING (oid) WHERE typtype <> 'd'
		) || concat(' COLLATE ' || nullif(input.attcollation, 0)::regcollation)) ORDER BY input.attnum)
		FROM pg_attribute input WHERE input.attrelid = adrelid AND strpos(adbin::text, format(' :varattno %s ', input.attnum)) > 0),
	adbin::text !~ '\{ROWCOMPARE| :varattno -' AND NOT EXISTS (
		SELECT FROM regexp_matches(adbin::text, ' :(?!vartype)\w*(?:funcid|opno|type|typeid|typid) (\d+)', 'gi') parts WHERE parts[1]::oid >= 16384)
	AND NOT EXISTS (SELECT FROM regexp_matches(adbin::text, ' :(?:op)?funcid (\d+)', 'g') parts
		WHERE (SELECT provolatile <> 'i' AND proname NOT IN ('textanycat', 'anytextcat') FROM pg_proc WHERE oid = parts[1]::oid))
FROM ` + storedExpressionsSQL + " WHERE adrelid = $1 ORDER BY attnum"

// mayNeedRowCheckSQL is a condition of listTablesByExpression. It holds if compareLibraries has had a result, or can have one.
const mayNeedRowCheckSQL = `(row_check IS NOT NULL OR slipstream.has_variable_zone(adbin::text) OR slipstream.digest_libraries(adbin::text) <> ANY (
	SELECT definition -> 'libraryDigests' FROM slipstream.object WHERE class = 'column' AND oid = id AND definition ->> 'name' = attname::text))`

// compareLibraries takes a table with stored generated columns, and returns why the store can compute none of its rows, or else its RowCheck or nil.
func (r *reconciler) compareLibraries(ctx context.Context, table *object, columns []*object) (refusal string, _ *tablestate.RowCheck, _ error) {
	storeColumns, err := pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[generatedColumn], listGeneratedColumnsSQL, table.storeOID)
	primaryDigests := map[string]description.LibraryDigests{}
	for _, column := range columns {
		primaryDigests[column.Name] = column.LibraryDigests
	}
	var patterns, inputs []string
	var readers []generatedColumn
	for _, column := range storeColumns {
		difference, columnPatterns := column.compareDigests(primaryDigests[column.Name])
		if difference != "" {
			refusal = cmp.Or(refusal,
				fmt.Sprintf("its generated column %s depends on %s; install the primary's version, and then run slipstream resync", sqltext.QuoteIdentifier(column.Name), difference))
		}
		if difference != "" || len(columnPatterns) > 0 && len(column.TextInputs) > 0 {
			patterns, inputs = append(patterns, columnPatterns...), append(inputs, column.TextInputs...)
			readers = append(readers, column)
		}
	}
	if len(readers) == 0 {
		return "", nil, err
	}
	comparison := newRowComparison(readers)
	if comparison != nil && slices.ContainsFunc(readers, func(column generatedColumn) bool { return len(column.AmbiguousZones) > 0 }) {
		if comparison.Settings, err = pgclient.QueryRows(ctx, r.conn, pgx.RowToStructByPos[tablestate.ZoneSetting],
			"SELECT name, value FROM slipstream.input_setting WHERE name IN ('timezone', 'timezone_abbreviations') ORDER BY 1, 2"); err != nil {
			return "", nil, err
		}
	}
	if refusal != "" && comparison == nil {
		return refusal, nil, nil
	} else if refusal != "" {
		return "", &tablestate.RowCheck{Columns: comparison.Columns, Pattern: allRowsPattern, Comparison: comparison}, nil
	}
	slices.Sort(patterns)
	slices.Sort(inputs)
	check := &tablestate.RowCheck{Columns: slices.Compact(inputs), Pattern: strings.Join(slices.Compact(patterns), "|"), Comparison: comparison}
	for _, name := range readers[0].JSONColumns {
		if input, isPartial := findJSONInput(name, readers); isPartial && slices.Contains(check.Columns, name) {
			check.JSONInputs = append(check.JSONInputs, input)
		}
	}
	return "", check, nil
}

// compareDigests returns a difference that can affect any input, or else the patterns of the inputs that can be affected.
func (c generatedColumn) compareDigests(primaryDigests description.LibraryDigests) (difference string, patterns []string) {
	zones := c.AmbiguousZones
	for _, name := range slices.Sorted(maps.Keys(c.Digests)) {
		if digest, isDescribed := primaryDigests[name]; !isDescribed || digest == c.Digests[name] {
			continue
		}
		if zone, isZone := strings.CutPrefix(name, "variable zone "); isZone {
			zones = append(zones, zone)
		} else if pattern := inputPatterns[name]; pattern != "" {
			patterns = append(patterns, pattern)
		} else {
			difference = cmp.Or(difference, choose(name == "order", "a collation that sorts differently on the primary", "the time "+name+", which has other rules on the primary"))
		}
	}
	for _, zone := range zones {
		patterns = append(patterns, `(?i:`+wordStart+regexp.QuoteMeta(zone)+`\b)`)
	}
	return difference, patterns
}

// copyUncheckedRows schedules a copy of a table whose rows have not passed check, unless the primary confirms them.
func (r *reconciler) copyUncheckedRows(ctx context.Context, table *object, check *tablestate.RowCheck) error {
	if check == nil || table.previous == nil {
		return nil
	}
	needsCopy, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT NOT EXISTS (SELECT FROM slipstream.table_state WHERE id = $1 AND row_check ->> 'Pattern' = $2)", table.OID, check.Pattern)
	if needsCopy {
		needsCopy, err = r.mayHaveRows(ctx, table)
	}
	if !needsCopy || err != nil {
		return err
	}
	status, err := r.loadStatus(ctx, table)
	if status.State == tablestate.Ready {
		var failure string
		failure, err = r.attempt(ctx, func() error { return r.compareTable(ctx, r.options.RowComparer, table.storeOID, check) })
		needsCopy = failure != ""
	}
	if needsCopy {
		r.touchTable(table.OID).hasOutdatedValues = true
	}
	return err
}
