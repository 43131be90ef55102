package integrity

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"slipstream/internal/datadir"
	"slipstream/internal/rangeset"
	"slipstream/internal/store"
)

const (
	recordVersion = 2
	// maxGrowthSteps bounds the record's size between two checkpoints.
	maxGrowthSteps = 16
	// maxPromptRecordBytes is the most that writing the record costs in each ScrubPeriod, on average. It holds 25,000 files or 100,000 gaps.
	maxPromptRecordBytes = 4 << 20
)

// walLocation is a position in the store's own WAL, with the name of the file that holds it.
type walLocation struct {
	LSN     pglogrepl.LSN `json:"lsn"`
	Segment string        `json:"segment"`
}

// vacuumState is what a completed VACUUM changes for a relation.
type vacuumState struct {
	// CatalogPages is pg_class.relpages, which ANALYZE and index builds also set.
	CatalogPages int64 `json:"catalog_pages"`
	// VacuumCount returns to zero in a crash.
	VacuumCount int64 `json:"vacuum_count,omitempty"`
}

func (s vacuumState) isNewerThan(earlier vacuumState) bool {
	return s.CatalogPages != earlier.CatalogPages || s.VacuumCount > earlier.VacuumCount
}

// growthStep is a size that a file had before the WAL passed LSN. A checkpoint whose redo point is at or after LSN syncs it.
type growthStep struct {
	LSN   pglogrepl.LSN `json:"lsn"`
	Pages int64         `json:"pages"`
}

// fileRecord is what the guard expects of a relation's main fork.
type fileRecord struct {
	// Pages is the latest size. It holds while the server runs, and after a shutdown checkpoint.
	Pages int64 `json:"pages"`
	// DurablePages also holds after a power loss.
	DurablePages int64 `json:"durable_pages"`
	// Growth lists ascending sizes above DurablePages.
	Growth []growthStep `json:"growth,omitempty"`
	// UsedPages have had content on disk. PostgreSQL never writes zeros over such a page.
	UsedPages pageSet `json:"used_pages,omitempty"`
	vacuumState

	modificationTime time.Time
	// isScrubbed is set if the relation's access method is known never to zero a page.
	isScrubbed bool
	// ScrubPages continues to extend UsedPages at nextUnreadPage, and below that at nextGapPage. The file had gapReadTime when the latter was last reset.
	nextUnreadPage, nextGapPage int64
	gapReadTime                 time.Time
	// isReduced is set while the record on disk expects more than this one.
	isReduced bool
}

// restartGapReading follows a checkpoint, which can have written pages that were zero on disk.
func (f *fileRecord) restartGapReading() {
	if f.nextGapPage >= min(f.nextUnreadPage, f.DurablePages) && !f.modificationTime.Equal(f.gapReadTime) {
		f.nextGapPage = 0
		// A write within the clock's tick could leave the time unchanged.
		if time.Since(f.modificationTime) > time.Second {
			f.gapReadTime = f.modificationTime
		}
	}
}

// limitPages removes every expectation from index pageCount on.
func (f *fileRecord) limitPages(pageCount int64) {
	f.isReduced = f.isReduced || pageCount < f.Pages
	f.Pages, f.DurablePages = min(f.Pages, pageCount), min(f.DurablePages, pageCount)
	f.nextUnreadPage, f.nextGapPage = min(f.nextUnreadPage, pageCount), min(f.nextGapPage, pageCount)
	f.Growth = slices.DeleteFunc(f.Growth, func(step growthStep) bool { return step.Pages > pageCount })
	if count := len(f.UsedPages); count > 0 && f.UsedPages[count-1].End > pageCount {
		f.UsedPages = f.UsedPages.Intersect(rangeset.NewRange(0, pageCount))
	}
}

func (f *fileRecord) applyCheckpoint(redoLSN pglogrepl.LSN) {
	for len(f.Growth) > 0 && f.Growth[0].LSN <= redoLSN {
		f.DurablePages, f.Growth = f.Growth[0].Pages, f.Growth[1:]
	}
}

// applyObservation records a measurement that was taken before the WAL passed insertLSN, and that shows no damage.
func (f *fileRecord) applyObservation(listed relation, measured *measurement, insertLSN pglogrepl.LSN) {
	if listed.AccessMethod == "heap" && listed.isNewerThan(f.vacuumState) {
		f.limitPages(listed.CatalogPages) // The file may have been truncated and have grown again since the previous measurement.
	}
	f.limitPages(measured.pageCount)
	f.Pages, f.vacuumState, f.modificationTime = measured.pageCount, listed.vacuumState, measured.getModificationTime()
	f.isScrubbed = listed.AccessMethod == "heap" || listed.AccessMethod == "btree"
	if measured.isDurable {
		f.DurablePages, f.Growth = f.Pages, nil
	}
	if f.Pages == f.DurablePages || len(f.Growth) > 0 && f.Pages == f.Growth[len(f.Growth)-1].Pages {
		return
	}
	if f.Growth = append(f.Growth, growthStep{insertLSN, f.Pages}); len(f.Growth) > maxGrowthSteps {
		f.removeSmallestStep()
	}
}

// removeSmallestStep deletes the inner step whose neighbours are closest in size.
func (f *fileRecord) removeSmallestStep() {
	getSpan := func(index int) int64 { return f.Growth[index+1].Pages - f.Growth[index-1].Pages }
	smallest := 1
	for index := 2; index < len(f.Growth)-1; index++ {
		if getSpan(index) < getSpan(smallest) {
			smallest = index
		}
	}
	f.Growth = slices.Delete(f.Growth, smallest, smallest+1)
}

// guardRecord is the content of a Guard's file.
type guardRecord struct {
	Version int `json:"version"`
	// WALStart precedes every truncation that Files does not reflect.
	WALStart walLocation `json:"wal_start"`
	// Files is keyed by the path in the data directory.
	Files map[string]*fileRecord `json:"files"`
	// Losses is the result of InspectFiles. It is stored because recovery can extend a short file with empty pages.
	Losses    map[string]pageLoss `json:"losses,omitempty"`
	CommitLog commitLogRecord     `json:"commit_log"`
	Scrub     scrubPosition       `json:"scrub,omitzero"`
}

// recordFile is a guardRecord with its location on disk.
type recordFile struct {
	guardRecord
	path string
	// written is the latest content of the file, without the LSN of WALStart and with a rounded Scrub. It was compared at checkTime.
	written   []byte
	checkTime time.Time
}

func (r *recordFile) read() error {
	r.guardRecord, r.written = guardRecord{Files: map[string]*fileRecord{}}, nil
	content, err := os.ReadFile(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := r.decode(content); err != nil {
		return fmt.Errorf("%w: read %s: %w", store.ErrDamaged, r.path, err)
	}
	return nil
}

func (r *guardRecord) decode(content []byte) error {
	if err := json.Unmarshal(content, r); err != nil {
		return err
	}
	switch {
	case r.Files == nil:
		return errors.New("the field files is null")
	case r.Version == 1:
		return r.decodeVersion1(content)
	case r.Version != recordVersion:
		return fmt.Errorf("its version is %d, expected 1 or %d", r.Version, recordVersion)
	}
	for path, file := range r.Files {
		if file == nil {
			return fmt.Errorf("the record of file %s is null", path)
		}
	}
	return nil
}

func (r *guardRecord) decodeVersion1(content []byte) error {
	var old struct {
		Synced, Observed struct {
			Start struct{ LSN, Segment string }
			Bytes map[string]int64
		}
		ShortFiles map[string]struct {
			Bytes         int64
			ExpectedBytes int64 `json:"expected_bytes"`
			IsWALMissing  bool  `json:"is_wal_missing"`
		} `json:"short_files"`
	}
	if err := json.Unmarshal(content, &old); err != nil {
		return err
	}
	r.WALStart.Segment, r.Losses = old.Observed.Start.Segment, map[string]pageLoss{}
	for path, size := range old.Observed.Bytes {
		// Version 1 has no vacuumState, and any that is read later counts as newer.
		r.Files[path] = &fileRecord{Pages: size / pageBytes, DurablePages: old.Synced.Bytes[path] / pageBytes, vacuumState: vacuumState{CatalogPages: -1}}
	}
	for path, short := range old.ShortFiles {
		loss := newSizeLoss(short.Bytes/pageBytes, short.ExpectedBytes/pageBytes)
		if short.Bytes < 0 {
			loss = newSizeLoss(missingFilePages, 0)
		}
		loss.IsWALMissing = short.IsWALMissing
		r.Losses[path] = loss
	}
	return r.WALStart.LSN.Scan(old.Observed.Start.LSN)
}

// writeIfDue is write, but lets a large record lag behind the growth of the files.
func (r *recordFile) writeIfDue() error {
	isDue := len(r.written) <= maxPromptRecordBytes || time.Since(r.checkTime) >= time.Duration(len(r.written)/maxPromptRecordBytes)*ScrubPeriod
	for _, file := range r.Files {
		isDue = isDue || file.isReduced
	}
	if !isDue {
		return nil
	}
	return r.write()
}

// write replaces the file, unless only WALStart and Scrub have advanced, and little.
func (r *recordFile) write() error {
	r.Version, r.checkTime = recordVersion, time.Now()
	rounded := r.guardRecord
	if rounded.WALStart.LSN, rounded.Scrub.PageIndex = 0, r.Scrub.PageIndex/segmentPages; rounded.Scrub.PageIndex == 0 {
		rounded.Scrub.Path = ""
	}
	summary, err := json.Marshal(rounded)
	if err != nil {
		return err
	}
	if !bytes.Equal(summary, r.written) {
		content, err := json.Marshal(r.guardRecord)
		if err != nil {
			return err
		}
		if err := datadir.WriteFile(r.path, content); err != nil {
			return err
		}
	}
	r.written = summary
	for _, file := range r.Files {
		file.isReduced = false
	}
	return nil
}
