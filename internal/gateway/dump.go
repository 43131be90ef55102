package gateway

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/sqltext"
)

// pg_dump is recognized by its queries, whatever its application_name. It reads the catalogs with simple queries in one transaction.
// A dump of data succeeds if all its tables are readable. One of the schema is refused unless it equals the primary's.

// PrimaryReader answers what the change log does not carry. Its methods may be called concurrently.
type PrimaryReader interface {
	// ListDumpOmissions returns the second argument of slipstream.check_schema_dump, in hexadecimal.
	ListDumpOmissions(ctx context.Context) (string, error)
	// CopySequences gives the store's sequences values that the primary has had since the call began.
	// It returns a reason in ASCII for each one that has received none, by its OID in the store.
	CopySequences(ctx context.Context) (reasons map[uint32]string, err error)
}

// dumpStartPrefix starts the query of the schemas, which precedes all others that this file looks for.
const dumpStartPrefix = "SELECT n.tableoid, n.oid, n.nspname, "

// dumpEdits each replace the first match in a query that contains their marker.
var dumpEdits = []struct{ marker, original, replacement string }{
	// pg_dump skips a schema with the prefix pg_.
	{dumpStartPrefix, "n.nspname, ", "CASE n.nspname WHEN 'slipstream' THEN 'pg_slipstream_store' ELSE n.nspname END AS nspname, "},
	{" AS owning_tab", "c.relkind, ", "slipstream.get_primary_kind(c.oid, c.relkind) AS relkind, "},
	// pg_dump omits the rows of unlogged tables on a standby.
	{" AS owning_tab", "c.relpersistence, ", "CASE WHEN slipstream.is_unlogged(c.oid) THEN 'u' ELSE c.relpersistence END AS relpersistence, "},
	// Before version 18, pg_dump looks for foreign keys only on a table with triggers. They also order the tables of a dump of data.
	{" AS owning_tab", "c.relhastriggers, ", "true AS relhastriggers, "},
	// The replica chooses the storage parameters of its tables.
	{" AS owning_tab", "array_remove(c.reloptions,", "array_remove(CASE c.relkind WHEN 'v' THEN c.reloptions END,"},
	{" AS owning_tab", "tc.reloptions AS", "NULL AS"},
	// pg_dump then queries the defaults of every table whose definition it dumps. It may have no other query that a dump of data lacks.
	{"a.attisdropped,", "a.atthasdef,", "true AS atthasdef,"},
}

const defaultsQueryMarker = " AS adsrc"

// schemaDumpMarkers occur only in the queries for the definitions of objects.
var schemaDumpMarkers = []string{
	defaultsQueryMarker, "funciargs", "typdefaultbin", "enumlabel", "rngsubtype", "atttypdefn", "getColumnACLs", "pg_sequence WHERE",
}

// dumpedTablesPattern matches the OIDs in the query of defaults. pg_dump 14 has one for each table.
var dumpedTablesPattern = regexp.MustCompile(`'\{?([0-9,]+)\}?'::pg_catalog\.oid`)

// dumpState belongs to the transaction of a pg_dump.
type dumpState struct {
	block *block
	// omissions is the result of ListDumpOmissions, or empty before the first query of a definition.
	omissions string
}

// prepareDumpStatement edits a simple query if it is pg_dump's. It queues what has to precede the query, and reports false after a failure.
func (s *session) prepareDumpStatement(next *statement.Statement) bool {
	if strings.HasPrefix(next.Text, dumpStartPrefix) && s.block.Load().hasTransactionSnapshot() {
		s.dump = dumpState{block: s.block.Load()}
		s.backend.queueCommand(command{sql: "SET LOCAL slipstream_store.shows_catalogs = on"}, responseDiscard)
	} else if s.dump.block == nil || s.dump.block != s.block.Load() {
		s.dump = dumpState{}
		return true
	}
	for _, edit := range dumpEdits {
		if strings.Contains(next.Text, edit.marker) {
			next.Text = strings.Replace(next.Text, edit.original, edit.replacement, 1)
		}
	}
	var tableOIDs string
	if match := dumpedTablesPattern.FindStringSubmatch(next.Text); match != nil && strings.Contains(next.Text, defaultsQueryMarker) {
		tableOIDs = match[1]
	} else if s.dump.omissions != "" || !isSchemaDumpQuery(next.Text) {
		return true
	}
	if s.dump.omissions == "" && !s.loadDumpOmissions() {
		return false
	}
	sql := fmt.Sprintf("SELECT slipstream.check_schema_dump('{%s}', %s)", tableOIDs, sqltext.QuoteLiteral(`\x`+s.dump.omissions))
	s.backend.queueCommand(command{sql: sql}, responseDiscard)
	return true
}

// isSchemaDumpQuery ignores the statements that name a user's table or column.
func isSchemaDumpQuery(sql string) bool {
	if strings.HasPrefix(sql, "COPY ") || strings.HasPrefix(sql, "LOCK ") || strings.HasPrefix(sql, "DECLARE ") ||
		strings.HasPrefix(sql, "SELECT last_value") {
		return false
	}
	return slices.ContainsFunc(schemaDumpMarkers, func(marker string) bool { return strings.Contains(sql, marker) })
}

func (s *session) loadDumpOmissions() bool {
	err := s.runWait(func(ctx context.Context) (err error) {
		if s.dump.omissions, err = s.server.config.Primary.ListDumpOmissions(ctx); err != nil && ctx.Err() == nil {
			return pgwire.NewError(pgerrcode.ObjectNotInPrerequisiteState,
				"a replica cannot tell whether a schema dump would be complete, because the primary does not answer; its log has the error")
		}
		return context.Cause(ctx)
	})
	return err == nil || s.check(convertError(err))
}
