package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres"
)

// shortFile is a relation file below its bound. That is damage if the relation still exists after recovery.
type shortFile struct {
	Bytes         int64 `json:"bytes"`
	ExpectedBytes int64 `json:"expected_bytes"`
	// IsWALMissing is set if a VACUUM could have truncated the file in WAL that has been recycled.
	IsWALMissing bool `json:"is_wal_missing"`
}

var (
	controlFilePattern = regexp.MustCompile(`Database cluster state: +(.+)\n(?s:.*)REDO location: +(\S+)\n.*REDO WAL file: +(\S+)`)
	// An odd value of flags includes the main fork.
	truncationPattern = regexp.MustCompile(`desc: TRUNCATE (\S+) to (\d+) blocks flags [1357]`)
)

// InspectFiles compares the files of the stopped server with their bounds, and stores the result for CheckRelations.
func (g *SizeGuard) InspectFiles(ctx context.Context) error {
	g.isChecked, g.previousFlush = false, walLocation{}
	if err := g.readRecord(); err != nil || len(g.record.Synced.Bytes) == 0 {
		return err
	}
	output, err := g.runProgram(ctx, "pg_controldata", postgres.ChildDirectory+"/data")
	if err != nil {
		return err
	}
	control := controlFilePattern.FindStringSubmatch(output)
	if control == nil {
		return fmt.Errorf("%w: pg_controldata reports no checkpoint: %.200s", ErrDamaged, output)
	}
	bounds, redo := g.record.Synced, walLocation{control[2], control[3]}
	if control[1] == "shut down" {
		bounds = g.record.Observed
	}
	_, statErr := os.Stat(filepath.Join(g.server.DataDirectory(), "pg_wal", bounds.Start.Segment))
	scanStart := bounds.Start
	if statErr != nil {
		scanStart = redo
	}

	next := g.record
	if next.ShortFiles == nil {
		next.ShortFiles = map[string]shortFile{}
	}
	var truncatedBytes map[string]int64
	for path, expected := range bounds.Bytes {
		size, _, err := g.measureFile(path)
		if err != nil {
			return err
		} else if size >= expected {
			continue
		}
		if truncatedBytes == nil {
			if truncatedBytes, err = g.findTruncations(ctx, scanStart); err != nil {
				return err
			}
		}
		if truncated, ok := truncatedBytes[path]; ok {
			expected = min(expected, truncated)
		}
		if _, isKnown := next.ShortFiles[path]; size < expected && !isKnown {
			next.ShortFiles[path] = shortFile{Bytes: size, ExpectedBytes: expected, IsWALMissing: statErr != nil}
		}
		// Recovery recycles the WAL that explains the size.
		next.Synced.Bytes[path], next.Observed.Bytes[path] = min(next.Synced.Bytes[path], expected), min(next.Observed.Bytes[path], expected)
	}
	if control[1] != "shut down" {
		// Pages that were never written can be lost in a crash, and the next shutdown must not expect them.
		next.Observed = next.Synced
	} else if truncatedBytes == nil {
		return nil
	}
	return g.writeRecord(next)
}

// findTruncations returns the smallest size to which the WAL from start on truncates each relation.
func (g *SizeGuard) findTruncations(ctx context.Context, start walLocation) (map[string]int64, error) {
	output, err := g.runProgram(ctx, "pg_waldump", "--rmgr=Storage", "--start="+start.LSN, "--path="+postgres.ChildDirectory+"/data/pg_wal")
	truncatedBytes := map[string]int64{}
	for _, match := range truncationPattern.FindAllStringSubmatch(output, -1) {
		pageCount, _ := strconv.ParseInt(match[2], 10, 64)
		if earlier, ok := truncatedBytes[match[1]]; !ok || pageCount*pageBytes < earlier {
			truncatedBytes[match[1]] = pageCount * pageBytes
		}
	}
	return truncatedBytes, err
}

// runProgram accepts any exit status: pg_waldump reports the end of the WAL as a failure.
func (g *SizeGuard) runProgram(ctx context.Context, program string, arguments ...string) (string, error) {
	output, err := g.server.NewCommand(ctx, program, arguments...).CombinedOutput()
	if exit, ok := errors.AsType[*exec.ExitError](err); err != nil && (!ok || !exit.Exited()) {
		return "", fmt.Errorf("run %s: %w", program, err)
	}
	return string(output), nil
}

// CheckRelations returns an error that wraps ErrDamaged if InspectFiles found a short file whose relation
// exists in the recovered database. The others were dropped, rewritten or never durably created.
func (g *SizeGuard) CheckRelations(ctx context.Context, conn *pgx.Conn) error {
	if g.isChecked {
		return nil
	}
	relations, err := listRelations(ctx, conn)
	if err != nil {
		return fmt.Errorf("list the store's relations: %w", err)
	}
	for _, listed := range relations {
		short, isShort := g.record.ShortFiles[listed.Path]
		switch {
		case !isShort:
		case short.Bytes == missingFileBytes:
			return fmt.Errorf("%w: file %s of relation %q is missing", ErrDamaged, listed.Path, listed.Name)
		case short.IsWALMissing && listed.PageCount*pageBytes <= short.Bytes:
			// A VACUUM that preceded a whole checkpoint has stored the new size in the catalog.
		default:
			return fmt.Errorf("%w: file %s of relation %q has %d bytes, but %d were on disk", ErrDamaged, listed.Path, listed.Name, short.Bytes, short.ExpectedBytes)
		}
	}
	g.record, g.isChecked = sizeRecord{}, true
	return nil
}
