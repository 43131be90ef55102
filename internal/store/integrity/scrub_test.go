package integrity

import (
	"os"
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/rangeset"
)

func TestScrubContinuesAfterARestartAndReadsFilledGaps(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, startGuardedServer(t))
	f.guard.memoryBytes = 0
	// Each row has a page, and the table is larger than one call's share. A vacuum offers the zero page before them.
	gapIndex := f.getTableSize() / pageBytes
	f.require(os.Truncate(f.getFilePath("big"), (gapIndex+2)*pageBytes))
	f.exec("ALTER TABLE big ADD padding char(1000), SET (fillfactor = 10)", "INSERT INTO big SELECT generate_series(10001, 11500), ''")
	scrubAfterCheckpoint := func() {
		f.recordSizes()
		f.exec("CHECKPOINT")
		f.require(f.scrubStore())
	}
	scrubAfterCheckpoint()
	isGapUsed := func() bool {
		return f.guard.record.Files[pgtest.QueryValue[string](t, f.conn, "SELECT pg_relation_filepath('big')")].UsedPages.Contains(gapIndex)
	}
	if isGapUsed() {
		t.Fatalf("page %d is no gap", gapIndex)
	}
	f.exec("VACUUM big", "INSERT INTO big SELECT generate_series(12001, 12005), ''")
	if scrubAfterCheckpoint(); !isGapUsed() {
		t.Errorf("the scrub has not read page %d again", gapIndex)
	}

	f.require(zeroPage(f.getFilePath("big"), 1400))
	f.guard.record.Scrub, f.guard.scrubQueue = scrubPosition{}, nil
	var err error
	for restartCount := 0; restartCount < 5 && err == nil; restartCount++ {
		f.exec("SELECT pg_logical_emit_message(true, '', ''::text), pg_switch_wal()", "CHECKPOINT") // The record changes with the segment.
		f.recordSizes()
		f.server.Kill()
		f.startServer()
		f.guard.memoryBytes = 0
		f.require(f.guard.CheckRelations(t.Context(), f.conn))
		err = f.guard.ScrubPages(t.Context(), f.conn)
	}
	f.expectResult(err, true)
}

func TestScrubBudgetFollowsTheStoreUntilItsDeadline(t *testing.T) {
	t.Parallel()
	const storePages = 5 << 40 / pageBytes
	var guard Guard
	countPages := func(timeLeft time.Duration) (pageCount int64) {
		budget := guard.newScrubBudget(minVerifiedPages, storePages, verifyPassTime)
		budget.deadline = time.Now().Add(timeLeft)
		for pages := rangeset.NewRange[int64](0, 1); pages.Len() > 0; pageCount += pages.Len() {
			pages = budget.takePages(rangeset.NewRange[int64](0, storePages))
		}
		return pageCount
	}
	if passTime := time.Duration(storePages/countPages(time.Hour)) * ScrubPeriod; passTime.Round(time.Minute) != verifyPassTime {
		t.Errorf("a pass over 5 TiB takes %s, expected %s", passTime, verifyPassTime)
	}
	if pageCount := countPages(-time.Second); pageCount != minVerifiedPages {
		t.Errorf("a slow disk reads %d pages, expected %d", pageCount, minVerifiedPages)
	}
	guard.IsLagging = func() bool { return true }
	if pageCount := countPages(time.Hour); pageCount != minVerifiedPages {
		t.Errorf("a lagging replica reads %d pages, expected %d", pageCount, minVerifiedPages)
	}
}

func TestLargeRecordIsWrittenRarelyUnlessAFileShrinks(t *testing.T) {
	t.Parallel()
	file := &fileRecord{Pages: 1 << 30}
	for index := range int64(150_000) {
		file.UsedPages.Add(rangeset.NewRange(2048*index, 2048*index+2000))
	}
	record := recordFile{path: t.TempDir() + "/sizes.json", guardRecord: guardRecord{Files: map[string]*fileRecord{"a": file}}}
	expectPages := func(expected int64) {
		t.Helper()
		saved := recordFile{path: record.path}
		record.checkTime = time.Now().Add(time.Hour)
		if err := record.writeIfDue(); err != nil || saved.read() != nil || saved.Files["a"].Pages != expected {
			t.Fatalf("the saved record does not have %d pages (error %v)", expected, err)
		}
	}
	expectPages(1 << 30)
	file.Pages++
	expectPages(1 << 30)
	file.limitPages(7)
	expectPages(7)
}
