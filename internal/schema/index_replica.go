package schema

import (
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"

	"slipstream/internal/pgclient"
	"slipstream/internal/sqltext"
)

// replicaIndexMarker starts the comment of a replica-only index. The configured statement follows.
const replicaIndexMarker = "Slipstream replica-only index: "

// replicaIndex is a parsed entry of Options.ReplicaIndexes.
type replicaIndex struct {
	// name is as written, or empty. table is as written. body follows it.
	name, table, body string
	marker            string
}

// indexFailure is the last failed build of a replica-only index on one table.
type indexFailure struct {
	reason   string
	failedAt time.Time
}

const identifierPattern = `(?:"(?:[^"]|"")+"|[^\s"().;]+)`

var replicaIndexPattern = regexp.MustCompile(`(?is)^\s*CREATE\s+INDEX\s+(?:CONCURRENTLY\s+)?(?:IF\s+NOT\s+EXISTS\s+)?(?:(` + identifierPattern +
	`)\s+)?ON\s+(?:ONLY\s+)?(` + identifierPattern + `(?:\.` + identifierPattern + `)?)\s*((?:USING\s|\().*?)[\s;]*$`)

// Validate checks the options without a database.
func (o Options) Validate() error {
	for _, pattern := range slices.Concat(o.IncludeTables, o.ExcludeTables) {
		if strings.HasPrefix(pattern, "\ufeff") {
			return fmt.Errorf("table pattern %+q starts with a byte order mark", pattern)
		}
	}
	_, err := parseReplicaIndexes(o.ReplicaIndexes)
	return err
}

func parseReplicaIndexes(statements []string) ([]replicaIndex, error) {
	var indexes []replicaIndex
	for _, statement := range statements {
		match := replicaIndexPattern.FindStringSubmatch(statement)
		if match == nil {
			return nil, fmt.Errorf("replica index %q must have the form CREATE INDEX [name] ON table ..., without UNIQUE", statement)
		}
		indexes = append(indexes, replicaIndex{match[1], match[2], match[3], replicaIndexMarker + strings.TrimSpace(statement)})
	}
	return indexes, nil
}

// createReplicaIndexes builds the replica-only indexes of a new store. RunMaintenance tries the
// failed ones again and logs the reason.
func createReplicaIndexes(ctx context.Context, store *pgx.Conn, options Options) error {
	m := &maintainer{logger: slog.New(slog.DiscardHandler), failures: map[string]indexFailure{}}
	if err := m.loadReplicaIndexes(ctx, session{store}, options); err != nil {
		return err
	}
	if err := m.buildReplicaIndexes(ctx, session{store}); err != nil {
		return err
	}
	return m.dropObsoleteIndexes(ctx, session{store})
}

// loadReplicaIndexes converts the statements of options to the database's encoding, unless it has done so.
func (m *maintainer) loadReplicaIndexes(ctx context.Context, s session, options Options) (err error) {
	if m.replicaIndexes != nil {
		return nil
	}
	var statements []string
	for _, statement := range options.ReplicaIndexes {
		converted, err := pgclient.QueryValue[string](ctx, s.conn, "SELECT convert_from($1, 'UTF8')", []byte(statement))
		if failure := pgclient.DescribeFailure(err); failure != "" {
			m.recordReplicaIndexFailure(replicaIndex{marker: statement}, "", failure)
		} else if err != nil {
			return err
		} else {
			statements = append(statements, converted)
		}
	}
	m.replicaIndexes, err = parseReplicaIndexes(statements)
	return err
}

// buildReplicaIndexes builds each configured index on the ready tables, or leaf partitions, that lack it.
func (m *maintainer) buildReplicaIndexes(ctx context.Context, s session) error {
	for _, index := range m.replicaIndexes {
		type target struct {
			OID          uint32
			Name         string
			IsConfigured bool
		}
		tableName := choose(replicaIndexQualified.MatchString(index.table), index.table, "public."+index.table)
		targets, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[target], `
			SELECT store_oid, store_oid::regclass::text, store_oid = to_regclass($1)::oid FROM slipstream.table_state
			WHERE is_leaf AND state = 'ready' AND store_oid IN (SELECT to_regclass($1) UNION SELECT relid FROM pg_partition_tree(to_regclass($1)))
			  AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = store_oid AND obj_description(indexrelid, 'pg_class') = $2)`,
			tableName, index.marker)
		if err != nil {
			return err
		}
		exists, err := pgclient.QueryValue[bool](ctx, s.conn, "SELECT to_regclass($1) IS NOT NULL", tableName)
		if err != nil {
			return err
		}
		if !exists {
			m.recordReplicaIndexFailure(index, tableName, "the table does not exist")
		}
		for _, table := range targets {
			if time.Since(m.failures[index.marker+table.Name].failedAt) < 10*time.Second {
				continue
			}
			name := fmt.Sprintf("slipstream_index_%08x_%d", uint32(xxh3.HashString(index.marker)), table.OID)
			if table.IsConfigured && index.name != "" {
				name = index.name
			}
			err := buildReplicaIndex(ctx, s, index, table.OID, table.Name, name)
			if failure := pgclient.DescribeFailure(err); failure != "" {
				m.recordReplicaIndexFailure(index, table.Name, failure)
				// The next search would replace the invalid index by that of its own attempt.
				if err := m.dropObsoleteIndexes(ctx, s); err != nil {
					return err
				}
			} else if err != nil {
				return err
			} else {
				m.logger.Info("built a replica-only index", "index", name, "table", table.Name)
			}
		}
	}
	return nil
}

var replicaIndexQualified = regexp.MustCompile(`^` + identifierPattern + `\.`)

func (m *maintainer) recordReplicaIndexFailure(index replicaIndex, tableName, reason string) {
	key := index.marker + tableName
	if m.failures[key].reason != reason {
		m.logger.Warn("a replica-only index cannot be built", "statement", strings.TrimPrefix(index.marker, replicaIndexMarker), "table", tableName, "reason", reason)
	}
	m.failures[key] = indexFailure{reason, time.Now()}
}

func buildReplicaIndex(ctx context.Context, s session, index replicaIndex, tableOID uint32, tableName, name string) error {
	// A trial on an empty copy of the table resolves the definition's names, which may be those of
	// an extension in the public schema, and shows what it calls.
	var body, userFunction string
	failure, err := s.attemptAndRollBack(ctx, func() error {
		if err := s.exec(ctx, `CREATE TABLE slipstream.index_trial (LIKE %s);
			ALTER TABLE slipstream.index_trial OWNER TO %s; SET LOCAL search_path = pg_catalog, public, pg_temp`,
			tableName, superusersRole); err != nil {
			return err
		}
		// The extended protocol rejects a second statement in the body.
		statement := "CREATE INDEX index_trial_index ON slipstream.index_trial " + index.body
		if _, err := s.conn.PgConn().ExecParams(ctx, statement, nil, nil, nil, nil).Close(); err != nil {
			return err
		}
		if err := s.exec(ctx, "SET LOCAL search_path = pg_catalog, pg_temp"); err != nil {
			return err
		}
		return s.conn.QueryRow(ctx, `
			SELECT slipstream.get_index_body(i, to_regclass('slipstream.index_trial')), coalesce(slipstream.find_user_function('pg_class', i), '')
			FROM to_regclass('slipstream.index_trial_index') i`).Scan(&body, &userFunction)
	})
	if err != nil {
		return err
	} else if failure != "" {
		return pgclient.UnsupportedError(failure)
	} else if userFunction != "" {
		return describeUserFunction(userFunction)
	}
	buildName := fmt.Sprintf("%s%08x_%d", buildingIndexPrefix, uint32(xxh3.HashString(index.marker)), tableOID)
	if err := s.createIndexConcurrently(ctx, buildName, tableName, body, resolution{}); err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, s.conn, func(pgx.Tx) error {
		existing, err := s.loadIndexes(ctx, tableOID)
		if err != nil {
			return err
		}
		builtName, err := s.getRelationName(ctx, existing[buildName].OID)
		if err != nil {
			return err
		}
		return s.exec(ctx, "COMMENT ON INDEX %[1]s IS %[2]s; ALTER INDEX %[1]s RENAME TO %[3]s", builtName, sqltext.QuoteLiteral(index.marker), name)
	})
}
