package integrity

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/rangeset"
)

// ScrubPeriod is the time between two calls of ScrubPages that its rates assume.
const ScrubPeriod = 2 * time.Second

// One call of ScrubPages verifies minVerifiedPages and reads minNewPages, which is larger because a page is unprotected until it has been read once.
// A large store gets more, so that a pass takes verifyPassTime and the first reading newPassTime.
const (
	minVerifiedPages, minNewPages = 8 << 20 / pageBytes, 64 << 20 / pageBytes
	verifyPassTime, newPassTime   = 12 * time.Hour, 3 * time.Hour
	// Each kind of reading of an uncached store exceeds minVerifiedPages only within maxScrubTime, so a slow disk lengthens the pass.
	maxScrubTime = ScrubPeriod / 10
)

// scrubBudget is what remains of one kind of reading in one call.
type scrubBudget struct {
	requiredPages, allowedPages int64
	deadline                    time.Time
}

func (g *Guard) newScrubBudget(minPages, storePages int64, passTime time.Duration) *scrubBudget {
	budget := &scrubBudget{minPages, max(minPages, storePages/int64(passTime/ScrubPeriod)), time.Now().Add(maxScrubTime)}
	if storePages*pageBytes > g.memoryBytes {
		if budget.requiredPages = minVerifiedPages; g.IsLagging != nil && g.IsLagging() {
			budget.allowedPages = minVerifiedPages
		}
	}
	return budget
}

// takePages returns the beginning of pages that may be read next, which is empty once the budget is used up.
func (b *scrubBudget) takePages(pages pageRange) pageRange {
	pages.End = min(pages.End, pages.Start+min(b.allowedPages, minVerifiedPages))
	if b.requiredPages <= 0 && time.Now().After(b.deadline) {
		pages.End = pages.Start
	}
	b.requiredPages, b.allowedPages = b.requiredPages-pages.Len(), b.allowedPages-pages.Len()
	return pages
}

// scrubPosition is the next page of the present pass over the used pages, which takes the files in the order of their paths.
type scrubPosition struct {
	Path      string `json:"path"`
	PageIndex int64  `json:"page_index"`
}

// ScrubPages reads the next part of the tables and B-tree indexes. It returns an error that wraps
// store.ErrDamaged if a page that had content is zero. It does nothing until CheckRelations has passed.
func (g *Guard) ScrubPages(ctx context.Context, conn *pgx.Conn) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isChecked {
		return nil
	}
	var storePages int64
	for _, file := range g.record.Files {
		storePages += file.Pages
	}
	// A store that exceeds the memory would lose its cached pages to the scrub.
	g.reader.isDirect = storePages*pageBytes > g.memoryBytes
	if err := g.verifyUsedPages(ctx, conn, g.newScrubBudget(minVerifiedPages, storePages, verifyPassTime)); err != nil {
		return err
	}
	return g.readNewPages(g.newScrubBudget(minNewPages, storePages, newPassTime))
}

// VerifyFiles is RecordSizes and a whole pass of ScrubPages.
func (g *Guard) VerifyFiles(ctx context.Context, conn *pgx.Conn) error {
	if err := g.RecordSizes(ctx, conn); err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.scrubQueue, g.record.Scrub = nil, (scrubPosition{}); g.isChecked && ctx.Err() == nil; {
		if err := g.verifyUsedPages(ctx, conn, g.newScrubBudget(minVerifiedPages, 0, verifyPassTime)); err != nil || len(g.scrubQueue) == 0 {
			return err
		}
	}
	return ctx.Err()
}

// CheckZeroPages is ScrubPages for some pages of the relation at path, which a reader of its files has found to be zero.
func (g *Guard) CheckZeroPages(ctx context.Context, conn *pgx.Conn, path string, pages rangeset.Set[int64]) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	file, losses := g.record.Files[path], map[string]pageLoss{}
	if !g.isChecked || file == nil {
		return nil
	}
	for _, zeroPages := range pages {
		for _, usedPages := range file.UsedPages.Intersect(zeroPages) {
			if err := g.findZeroedPage(path, usedPages, losses); err != nil {
				return err
			}
		}
	}
	return g.checkLosses(ctx, conn, losses)
}

// verifyUsedPages advances only past pages without damage, so a later call reports the same error.
func (g *Guard) verifyUsedPages(ctx context.Context, conn *pgx.Conn, budget *scrubBudget) error {
	position := &g.record.Scrub
	if len(g.scrubQueue) == 0 {
		g.scrubQueue = slices.DeleteFunc(slices.Sorted(maps.Keys(g.record.Files)), func(path string) bool { return path < position.Path })
	}
	for len(g.scrubQueue) > 0 {
		path := g.scrubQueue[0]
		if path != position.Path {
			*position = scrubPosition{Path: path}
		}
		var pages pageRange
		if file := g.record.Files[path]; file != nil {
			pages = file.UsedPages.FindFirst(rangeset.NewRange(position.PageIndex, file.Pages))
		}
		if pages.Len() == 0 {
			g.scrubQueue = g.scrubQueue[1:]
			continue
		} else if pages = budget.takePages(pages); pages.Len() == 0 {
			return nil
		}
		losses := map[string]pageLoss{}
		if err := g.findZeroedPage(path, pages, losses); err != nil {
			return err
		}
		if err := g.checkLosses(ctx, conn, losses); err != nil {
			return err
		}
		position.PageIndex = pages.End
	}
	*position = scrubPosition{}
	return nil
}

// findZeroedPage adds the first of the pages that is zero to losses.
func (g *Guard) findZeroedPage(path string, pages pageRange, losses map[string]pageLoss) error {
	return g.reader.readHeaders(g.getFilePath(path), pages, func(pageIndex int64, header *pageHeader) {
		if _, isFound := losses[path]; header.isNew() && !isFound {
			losses[path] = pageLoss{PageIndex: pageIndex, Description: fmt.Sprintf("has zeros in page %d, which had content", pageIndex)}
		}
	})
}

// readNewPages extends UsedPages: first by the ends of the files, and then by the gaps that may have been filled.
// It stops at DurablePages, because most later pages are still only in the server's buffers.
func (g *Guard) readNewPages(budget *scrubBudget) error {
	for _, readsGaps := range []bool{false, true} {
		for path, file := range g.record.Files {
			next, end := &file.nextUnreadPage, file.DurablePages
			if readsGaps {
				next, end = &file.nextGapPage, min(file.nextUnreadPage, end)
			} else if count := len(file.UsedPages); count > 0 {
				*next = max(*next, file.UsedPages[count-1].End) // An earlier process has read the others.
			}
			for file.isScrubbed && *next < end {
				pages := file.UsedPages.FindFirstMissing(rangeset.NewRange(*next, end))
				if pages.Len() == 0 {
					*next = end
					break
				} else if pages = budget.takePages(pages); pages.Len() == 0 {
					return nil
				}
				if err := g.reader.readHeaders(g.getFilePath(path), pages, func(pageIndex int64, header *pageHeader) {
					if header.isUsed() {
						file.UsedPages.Add(rangeset.NewRange(pageIndex, pageIndex+1))
					}
				}); err != nil {
					return err
				}
				if !readsGaps && file.nextGapPage == *next {
					file.nextGapPage = pages.End
				}
				*next = pages.End
			}
		}
	}
	return nil
}
