package integrity

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres"
	"slipstream/internal/store"
)

// pageLoss is a recorded page that a file no longer has. It is damage unless the relation is gone or VACUUM truncated it.
type pageLoss struct {
	// PageIndex is the first such page, or missingFilePages.
	PageIndex int64 `json:"page_index"`
	// Description continues a sentence whose subject is the file.
	Description string `json:"description"`
	// IsWALMissing is set if a VACUUM could have truncated the file in WAL that has been recycled.
	IsWALMissing bool `json:"is_wal_missing"`
}

func newSizeLoss(pageCount, expectedPageCount int64) pageLoss {
	if pageCount == missingFilePages {
		return pageLoss{PageIndex: pageCount, Description: "is missing"}
	}
	return pageLoss{PageIndex: pageCount, Description: fmt.Sprintf("has %d bytes, but %d were on disk", pageCount*pageBytes, expectedPageCount*pageBytes)}
}

// checkLosses returns an error that wraps store.ErrDamaged unless the running server has caused every loss.
func (g *Guard) checkLosses(ctx context.Context, conn *pgx.Conn, losses map[string]pageLoss) error {
	if len(losses) == 0 {
		return nil
	}
	// The server removes a file only after the commit that drops or rewrites its relation is visible.
	relations, err := listRelations(ctx, conn)
	if err != nil {
		return err
	}
	maps.DeleteFunc(losses, func(path string, _ pageLoss) bool { return relations[path].Path == "" })
	// Redo repeats truncations, and the pages that it restores afterwards are zero on disk until the next checkpoint.
	start := g.record.WALStart
	if g.redoLSN == g.recoveryStart.LSN && !g.isRecycled(g.recoveryStart) {
		start = g.recoveryStart
	}
	if err := g.excludeTruncations(ctx, losses, start); err != nil {
		return err
	}
	return g.reportLosses(losses, relations)
}

var (
	walSegmentPattern = regexp.MustCompile(`^[0-9A-F]{24}$`)
	// An odd value of flags includes the main fork.
	truncationPattern = regexp.MustCompile(`desc: TRUNCATE (\S+) to (\d+) blocks flags [1357]`)
)

// excludeTruncations deletes the losses that a truncation in the WAL explains, and applies the truncations to
// the record. It reads from the record's WALStart or from latestStart, whichever is earlier and still exists.
func (g *Guard) excludeTruncations(ctx context.Context, losses map[string]pageLoss, latestStart walLocation) error {
	if len(losses) == 0 {
		return nil
	}
	start := g.record.WALStart
	if latestStart.LSN < start.LSN || g.isRecycled(start) {
		start = latestStart
	}
	output, err := g.dumpStorageRecords(ctx, start.LSN)
	if err != nil {
		return err
	}
	for _, match := range truncationPattern.FindAllStringSubmatch(output, -1) {
		path := match[1]
		pageCount, _ := strconv.ParseInt(match[2], 10, 64) // The pattern admits only digits.
		if file := g.record.Files[path]; file != nil {
			file.limitPages(pageCount)
		}
		if loss, ok := losses[path]; ok && pageCount <= loss.PageIndex {
			delete(losses, path)
		}
	}
	if g.isRecycled(g.record.WALStart) {
		for path, loss := range losses {
			loss.IsWALMissing = true
			losses[path] = loss
		}
	}
	return nil
}

// dumpStorageRecords returns the output of pg_waldump from start to the end of the WAL. It names the segments, because
// pg_waldump would otherwise take their size from an arbitrary one, and fail if that is preallocated and still zero.
func (g *Guard) dumpStorageRecords(ctx context.Context, start pglogrepl.LSN) (string, error) {
	entries, err := os.ReadDir(g.getFilePath("pg_wal"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	// Each crash recovery starts a timeline, and pg_waldump reads only one.
	segmentsByTimeline := map[string][]string{}
	var segmentBytes uint32
	for _, entry := range entries {
		// A segment that has been recycled since the listing has no Info.
		if info, err := entry.Info(); err == nil && info.Size() > 0 && walSegmentPattern.MatchString(entry.Name()) {
			timeline := entry.Name()[:8]
			segmentsByTimeline[timeline], segmentBytes = append(segmentsByTimeline[timeline], entry.Name()), max(segmentBytes, uint32(info.Size()))
		}
	}
	var records strings.Builder
	for timeline, segments := range segmentsByTimeline {
		arguments := []string{"--rmgr=Storage", "--path=" + postgres.ChildDirectory + "/data/pg_wal"}
		startSegment, lastSegment := fmt.Sprintf("%s%08X%08X", timeline, uint32(start>>32), uint32(start)/segmentBytes), segments[len(segments)-1]
		if startSegment > lastSegment {
			continue
		} else if startSegment >= segments[0] {
			arguments = append(arguments, "--start="+start.String())
		}
		output, err := g.server.ReadProgramOutput(ctx, "pg_waldump", append(arguments, max(startSegment, segments[0]), lastSegment)...)
		if err != nil {
			return "", err
		}
		records.WriteString(output)
	}
	return records.String(), nil
}

func (g *Guard) isRecycled(location walLocation) bool {
	_, err := os.Stat(filepath.Join(g.server.DataDirectory(), "pg_wal", location.Segment))
	return err != nil
}

// reportLosses returns an error that wraps store.ErrDamaged for a loss in any of relations. If the WAL
// is missing, it accepts the catalog as evidence: VACUUM stores the size to which it has truncated.
func (g *Guard) reportLosses(losses map[string]pageLoss, relations map[string]relation) error {
	for path, loss := range losses {
		listed, exists := relations[path]
		file := g.record.Files[path]
		switch {
		case !exists:
		case loss.IsWALMissing && file != nil && listed.isNewerThan(file.vacuumState) && listed.CatalogPages <= loss.PageIndex:
			file.limitPages(listed.CatalogPages)
		default:
			return fmt.Errorf("%w: file %s of relation %q %s", store.ErrDamaged, path, listed.Name, loss.Description)
		}
	}
	return nil
}
