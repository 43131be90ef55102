package schema

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"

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
	return o.loadIndexOptions().Validate()
}

// Validate checks the options without a database.
func (o IndexOptions) Validate() error {
	for _, pattern := range o.ExcludeIndexes {
		if strings.HasPrefix(pattern, "\ufeff") || slices.Contains(strings.SplitN(strings.TrimSpace(pattern), ".", 2), "") {
			return fmt.Errorf("index pattern %+q must have the form index or schema.index, without a byte order mark", pattern)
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
	s, indexOptions := session{store}, options.loadIndexOptions()
	if len(indexOptions.ReplicaIndexes) == 0 {
		return nil
	}
	m := newMaintainer(nil, Options{}, slog.New(slog.DiscardHandler))
	if err := cmp.Or(m.setIndexOptions(ctx, s, indexOptions), s.setBuildTrigger(ctx, true)); err != nil {
		return err
	}
	jobs, err := m.listReplicaIndexJobs(ctx, s)
	for _, job := range jobs {
		if err == nil {
			err = job.run(ctx, &concurrentBuild{session: s})
		}
		if err == nil {
			err = s.dropObsoleteIndexes(ctx, job.tableOID, nil)
		}
	}
	return cmp.Or(err, s.setBuildTrigger(ctx, false))
}

// setIndexOptions converts the statements to the database's encoding.
func (m *maintainer) setIndexOptions(ctx context.Context, s session, options IndexOptions) (err error) {
	m.monitor.setOptions(options)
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
	if m.replicaIndexes, err = parseReplicaIndexes(statements); err == nil {
		m.indexOptions, m.schedule = &options, searchSchedule{}
	}
	return err
}

// formatReplicaIndexName returns the name of a replica-only index that cannot have a configured one.
func formatReplicaIndexName(marker string, tableOID uint32) string {
	return fmt.Sprintf("slipstream_index_%08x_%d", uint32(xxh3.HashString(marker)), tableOID)
}

// renameReplicaIndexes frees the names that the primary has given to relations or indexes.
func (s session) renameReplicaIndexes(ctx context.Context, takenNames []objectName) error {
	if len(takenNames) == 0 {
		return nil
	}
	names, schemaOIDs := make([]string, len(takenNames)), make([]uint32, len(takenNames))
	for index, taken := range takenNames {
		names[index], schemaOIDs[index] = taken.name, taken.schema
	}
	type holder struct {
		OID, TableOID uint32
		Marker        string
	}
	holders, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[holder], `
		SELECT holder.* FROM unnest($1::text[], $2::oid[]) taken(name, schema_oid), LATERAL (
			SELECT c.oid, indrelid, description FROM pg_class c JOIN pg_index ON indexrelid = c.oid JOIN pg_description ON objoid = c.oid AND classoid = c.tableoid
			WHERE relname = taken.name::name AND relnamespace = (SELECT store_oid FROM slipstream.object WHERE class = 'schema' AND oid = schema_oid AND sub = 0)
				AND starts_with(description, $3) AND `+isUndescribedSQL+` OFFSET 0) holder`, names, schemaOIDs, replicaIndexMarker)
	for _, index := range holders {
		if err == nil {
			err = s.renameIndex(ctx, index.OID, formatReplicaIndexName(index.Marker, index.TableOID))
		}
	}
	return err
}

// replicaIndexTargetsSQL selects the ready tables, or leaf partitions, of the table $1 that lack an index with the comment $2.
const replicaIndexTargetsSQL = `
	SELECT store_oid, store_oid::regclass::text, store_oid = to_regclass($1)::oid FROM slipstream.table_state
	WHERE is_leaf AND state = 'ready' AND store_oid IN (SELECT to_regclass($1) UNION SELECT relid FROM pg_partition_tree(to_regclass($1)))
	  AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = store_oid AND obj_description(indexrelid, 'pg_class') = $2)`

// listReplicaIndexJobs returns a job for each configured index that a table lacks, unless it has just failed.
func (m *maintainer) listReplicaIndexJobs(ctx context.Context, s session) (jobs []job, _ error) {
	for _, index := range m.replicaIndexes {
		type target struct {
			OID          uint32
			Name         string
			IsConfigured bool
		}
		tableName := choose(replicaIndexQualified.MatchString(index.table), index.table, "public."+index.table)
		var targets []target
		exists, err := pgclient.QueryValue[bool](ctx, s.conn, `SELECT EXISTS (
			SELECT FROM pg_class c JOIN slipstream.table_state ON store_oid = c.oid WHERE c.oid = to_regclass($1) AND relkind IN ('r', 'p', 'm'))`, tableName)
		if exists {
			targets, err = pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[target], replicaIndexTargetsSQL, tableName, index.marker)
		}
		failure := pgclient.DescribeFailure(err)
		if err != nil && failure == "" {
			return nil, err
		} else if !exists {
			failure = cmp.Or(failure, "the table does not exist")
		}
		m.recordReplicaIndexFailure(index, "", failure)
		m.monitor.deleteFailures(func(key replicaIndexKey) bool {
			return key.marker == index.marker && key.tableName != "" && !slices.ContainsFunc(targets, func(table target) bool { return table.Name == key.tableName })
		})
		for _, table := range targets {
			if m.monitor.hasRecentFailure(replicaIndexKey{index.marker, table.Name}) {
				continue
			}
			name := formatReplicaIndexName(index.marker, table.OID)
			if table.IsConfigured && index.name != "" {
				name = index.name
			}
			jobs = append(jobs, job{jobKey: jobKey{buildJob, table.OID, name}, run: func(ctx context.Context, b *concurrentBuild) error {
				isBuilt, err := m.buildReplicaIndex(ctx, b, index, table.OID, table.Name, name)
				failure := pgclient.DescribeFailure(err)
				if failure == "" && err != nil {
					return err
				} else if m.recordReplicaIndexFailure(index, table.Name, failure); isBuilt {
					m.logger.Info("built a replica-only index", "index", name, "table", table.Name)
				}
				return nil
			}})
		}
	}
	return jobs, nil
}

var replicaIndexQualified = regexp.MustCompile(`^` + identifierPattern + `\.`)

// recordReplicaIndexFailure takes an empty reason after a success.
func (m *maintainer) recordReplicaIndexFailure(index replicaIndex, tableName, reason string) {
	if m.monitor.setFailure(replicaIndexKey{index.marker, tableName}, reason) {
		m.logger.Warn("a replica-only index cannot be built", "statement", strings.TrimPrefix(index.marker, replicaIndexMarker), "table", cmp.Or(tableName, index.table), "reason", reason)
	}
}

// resolveReplicaIndex returns the body of the index with qualified names. A trial on an empty copy of the table resolves
// them, which may be those of an extension in the public schema, and shows what it calls.
func (s session) resolveReplicaIndex(ctx context.Context, index replicaIndex, tableName string) (body string, _ error) {
	var userFunction string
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
	if failure != "" {
		return "", pgclient.UnsupportedError(failure)
	} else if userFunction != "" {
		return "", describeUserFunction(userFunction)
	}
	return body, err
}

// buildReplicaIndex does nothing if the table has got the index or another name since the search, or is no longer ready.
func (m *maintainer) buildReplicaIndex(ctx context.Context, b *concurrentBuild, index replicaIndex, tableOID uint32, tableName, name string) (isBuilt bool, _ error) {
	// An excluded index has no relation that would reserve its name.
	conflicts, err := pgclient.QueryRows(ctx, b.conn, pgx.RowTo[string], `SELECT CASE
			WHEN EXISTS (SELECT FROM slipstream.object WHERE class = 'index' AND parent = id AND definition ->> 'name' = index_name::text)
				THEN 'the primary has an index with the name '
			WHEN EXISTS (SELECT FROM pg_class WHERE relname = index_name AND relnamespace = (SELECT relnamespace FROM pg_class WHERE oid = $1))
				THEN 'another relation has the name ' ELSE '' END
		FROM slipstream.table_state, CAST((parse_ident($4))[1] AS name) index_name WHERE store_oid = $1 AND store_oid::regclass::text = $2 AND state = 'ready'
		  AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = store_oid AND obj_description(indexrelid, 'pg_class') = $3)`, tableOID, tableName, index.marker, name)
	if len(conflicts) == 0 {
		return false, err
	} else if conflicts[0] != "" {
		return false, pgclient.UnsupportedError(conflicts[0] + name)
	}
	body, err := b.resolveReplicaIndex(ctx, index, tableName)
	if err != nil {
		return false, err
	}
	buildName := fmt.Sprintf("%s%08x_%d", buildingIndexPrefix, uint32(xxh3.HashString(index.marker)), tableOID)
	if err := b.retireEarlierBuild(ctx, buildName); err != nil {
		return false, err
	}
	if err := b.createIndex(ctx, buildName, tableName, body, resolution{}); err != nil {
		return false, err
	}
	err = pgx.BeginFunc(ctx, b.conn, func(pgx.Tx) error {
		builtNames, err := pgclient.QueryRows(ctx, b.conn, pgx.RowTo[string],
			"SELECT c.oid::regclass::text FROM pg_class c JOIN pg_index ON indexrelid = c.oid WHERE relname = $1 AND indrelid = $2 AND indisvalid", buildName, tableOID)
		if isBuilt = len(builtNames) > 0; !isBuilt {
			return err
		}
		return b.exec(ctx, "COMMENT ON INDEX %[1]s IS %[2]s; ALTER INDEX %[1]s RENAME TO %[3]s", builtNames[0], sqltext.QuoteLiteral(index.marker), name)
	})
	return isBuilt && err == nil, err
}
