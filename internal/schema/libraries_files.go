package schema

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/tablestate"
)

// Each session of the primary loads time zone data and PostGIS's libraries for itself, and keeps them. One session can confirm the rows
// of another only if both have started after the last change of those files. That holds for a row if:
//   - no session or prepared transaction that precedes the change was left at some position of the primary, and
//   - the store has passed that position, so the row's transaction ends after it.

const (
	errUpdatedLibrary = pgclient.UnsupportedError("time zone data or a library of PostGIS was updated on the primary after one of its sessions began, " +
		"and the source does not send the generated values; end the older sessions, or restart the primary")
	errEarlierRows = pgclient.UnsupportedError("its rows can precede the primary's last update of time zone data or a library of PostGIS")
)

// listZoneFilesSQL returns libraryFiles. A build with Meson reports no options. A package manager's rename also changes the directory.
const listZoneFilesSQL = `
WITH RECURSIVE root AS (
	SELECT path FROM unnest(ARRAY[(SELECT substring(setting FROM '--with-system-tzdata=([^'']+)') FROM pg_config WHERE name = 'CONFIGURE'),
		(SELECT setting || '/timezone' FROM pg_config WHERE name = 'SHAREDIR'), '/usr/share/zoneinfo']) WITH ORDINALITY candidate(path, n)
	WHERE (pg_stat_file(path, true)).isdir ORDER BY n LIMIT 1
), entry(path, zone, is_directory, depth) AS (
	SELECT path, '', true, 0 FROM root
	UNION ALL SELECT path || '/' || name, zone || '/' || lower(name COLLATE "C") COLLATE "default", (pg_stat_file(path || '/' || name, true)).isdir, depth + 1
	FROM (SELECT * FROM entry WHERE is_directory AND depth < 4 OFFSET 0) parent, pg_ls_dir(path, true, false) name
) SELECT path, CASE WHEN is_directory THEN '' ELSE substr(zone, 2) END FROM entry`

// listPostGISFilesSQL returns the libraryFiles that the session has mapped. Those of GEOS and PROJ have their version in their names.
const listPostGISFilesSQL = `
SELECT DISTINCT parts[1], '' FROM regexp_matches(pg_read_file('/proc/self/maps'), ' (/\S*/(?:postgis|lib(?:geos|proj|gdal|sfcgal))[^/\s]*[.]so[^/\s]*)', 'gi') parts`

// creationTimeSQL returns the time of the server's initdb, which is in the system identifier.
const creationTimeSQL = "(SELECT to_timestamp((system_identifier >> 32) + (system_identifier >> 12 & 1048575) / 1e6) FROM pg_control_system())"

// describeFileChangeSQL returns a fileChange. pg_stat_file truncates to seconds. A missing file has been replaced.
const describeFileChangeSQL = `
SELECT changed_at, started_at, pg_current_wal_insert_lsn()::text,
	EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database() AND (changed_at > started_at OR prepared < started_at))
	OR CASE WHEN changed_at > started_at THEN EXISTS (
		SELECT FROM pg_stat_activity WHERE datname = current_database() AND (backend_start >= changed_at) IS NOT TRUE
			AND (backend_type IN ('walsender', 'autovacuum worker')
				OR usename = session_user AND application_name = 'slipstream' AND pid <> pg_backend_pid()) IS NOT TRUE) ELSE false END,
	current_setting('max_prepared_transactions') <> '0' AND (changed_at > ` + creationTimeSQL + ` OR pg_walfile_name(pg_current_wal_insert_lsn()) !~ '^00000001')
FROM (SELECT coalesce(max(coalesce((pg_stat_file(path, true)).change, now())), now()) + interval '1 s' FROM unnest($1::text[]) path) files(changed_at),
	pg_postmaster_start_time() started_at`

// hasPassedSQL tests whether the store has reached a position, or a commit after a time. A seed leaves no commit time,
// and follows the creation of the store.
const hasPassedSQL = `
SELECT position >= $1::pg_lsn OR coalesce(CASE
	WHEN commit_time = 0 THEN ` + creationTimeSQL + `
	WHEN abs(commit_time) < 1::bigint << 62 THEN timestamptz '2000-01-01 UTC' + abs(commit_time) * interval '1 microsecond' END >= $2, false)
FROM slipstream.progress ORDER BY position DESC LIMIT 1`

// libraryFile is a file or directory of the primary.
type libraryFile struct {
	Path string
	// Zone is the name of the file's time zone in lower case, or empty.
	Zone string
}

// fileChange describes the last change of some libraryFiles.
type fileChange struct {
	// ChangeTime is not earlier than the change. StartTime is that of the postmaster.
	ChangeTime, StartTime time.Time
	// Position is the primary's. HasOlderWriters is set if a session or prepared transaction there can precede the change.
	Position        string
	HasOlderWriters bool
	// CanFollowPrepare is set if a transaction can have been prepared before the change, or on another server, and have outlived a restart.
	CanFollowPrepare bool
}

// fileVersion identifies the data that new sessions have. They inherit what the postmaster has loaded, so startTime is set if that can be older.
type fileVersion struct{ changeTime, startTime int64 }

// checkLibraryFiles returns an error that satisfies IsDefinitionFailure if the writer of a row that store has just received
// can have had other data for check.SessionColumns than the session that has confirmed it.
func (c *RowComparer) checkLibraryFiles(ctx context.Context, store *pgx.Conn, check *tablestate.RowCheck) error {
	var last fileChange
	if err := c.usePrimary(ctx, func(ctx context.Context, primary *pgx.Conn) error {
		paths, err := listLibraryPaths(ctx, primary, check)
		if err != nil {
			return err
		}
		return primary.QueryRow(ctx, describeFileChangeSQL, paths).Scan(&last.ChangeTime, &last.StartTime, &last.Position, &last.HasOlderWriters, &last.CanFollowPrepare)
	}); err != nil {
		return err
	}
	version, restartTime := fileVersion{changeTime: last.ChangeTime.UnixMicro()}, &last.StartTime
	if last.ChangeTime.After(last.StartTime) {
		version.startTime, restartTime = last.StartTime.UnixMicro(), nil
	} else if last.CanFollowPrepare {
		restartTime = nil
	}
	position, isKnown := c.uniformPositions.Load(version)
	if !isKnown {
		if last.HasOlderWriters {
			return errUpdatedLibrary
		}
		position, _ = c.uniformPositions.LoadOrStore(version, last.Position)
	}
	if position == "" {
		return nil
	}
	if hasPassed, err := pgclient.QueryValue[bool](ctx, store, hasPassedSQL, position, restartTime); err != nil {
		return err
	} else if !hasPassed {
		return errEarlierRows
	}
	c.uniformPositions.Store(version, "")
	return nil
}

// listLibraryPaths returns the files that check's table can use. The check of a shadow table names no library, and so uses all.
func listLibraryPaths(ctx context.Context, primary *pgx.Conn, check *tablestate.RowCheck) (paths []string, err error) {
	var files []libraryFile
	isShadow := check.DigestSQL == "" && !check.ComparesPostGIS
	if isShadow || check.DigestSQL != "" {
		if files, err = loadLibraryFiles(ctx, primary, listZoneFilesSQL); err != nil {
			return nil, err
		}
	}
	if isShadow || check.ComparesPostGIS {
		versions, err := loadPostGISVersions(ctx, primary) // This also maps the libraries.
		if err != nil {
			return nil, err
		} else if len(versions) > 0 {
			libraries, err := loadLibraryFiles(ctx, primary, listPostGISFilesSQL)
			if err != nil {
				return nil, err
			}
			files = slices.Concat(files, libraries)
		}
	}
	usesAllZones, expressions := isShadow || check.AbbreviationSQL != "", strings.ToLower(check.DigestSQL)
	for _, file := range files {
		if usesAllZones || strings.Contains(expressions, file.Zone) {
			paths = append(paths, file.Path)
		}
	}
	return paths, nil
}

// loadLibraryFiles runs sql once for each connection.
func loadLibraryFiles(ctx context.Context, primary *pgx.Conn, sql string) (files []libraryFile, err error) {
	if files, _ = primary.PgConn().CustomData()[sql].([]libraryFile); files == nil {
		if files, err = pgclient.QueryRows(ctx, primary, pgx.RowToStructByPos[libraryFile], sql); err == nil {
			primary.PgConn().CustomData()[sql] = files
		}
	}
	return files, err
}
