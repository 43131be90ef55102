package integrity

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/rangeset"
)

// One call of ScrubPages reads the headers of at most this many pages.
const (
	// maxNewPages is larger because a page is unprotected until it has been read once, and is then usually still cached.
	maxNewPages      = 64 << 20 / pageBytes
	maxVerifiedPages = 8 << 20 / pageBytes
)

// ScrubPages reads the next part of the tables and B-tree indexes. It returns an error that wraps
// store.ErrDamaged if a page that had content is zero. It does nothing until CheckRelations has passed.
func (g *Guard) ScrubPages(ctx context.Context, conn *pgx.Conn) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isChecked {
		return nil
	}
	if err := g.verifyUsedPages(ctx, conn); err != nil {
		return err
	}
	return g.readNewPages()
}

// VerifyFiles is RecordSizes and a whole pass of ScrubPages.
func (g *Guard) VerifyFiles(ctx context.Context, conn *pgx.Conn) error {
	if err := g.RecordSizes(ctx, conn); err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.scrubQueue, g.scrubPage = nil, 0; g.isChecked && ctx.Err() == nil; {
		if err := g.verifyUsedPages(ctx, conn); err != nil || len(g.scrubQueue) == 0 {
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
func (g *Guard) verifyUsedPages(ctx context.Context, conn *pgx.Conn) error {
	if len(g.scrubQueue) == 0 {
		g.scrubQueue = slices.Sorted(maps.Keys(g.record.Files))
	}
	for remainingPages := int64(maxVerifiedPages); remainingPages > 0 && len(g.scrubQueue) > 0; {
		path := g.scrubQueue[0]
		var unverified pageSet
		if file := g.record.Files[path]; file != nil {
			unverified = file.UsedPages.Intersect(rangeset.NewRange(g.scrubPage, file.Pages))
		}
		if len(unverified) == 0 {
			g.scrubQueue, g.scrubPage = g.scrubQueue[1:], 0
			continue
		}
		pages := rangeset.NewRange(unverified[0].Start, min(unverified[0].End, unverified[0].Start+remainingPages))
		losses := map[string]pageLoss{}
		if err := g.findZeroedPage(path, pages, losses); err != nil {
			return err
		}
		if err := g.checkLosses(ctx, conn, losses); err != nil {
			return err
		}
		g.scrubPage, remainingPages = pages.End, remainingPages-pages.Len()
	}
	return nil
}

// findZeroedPage adds the first of the pages that is zero to losses.
func (g *Guard) findZeroedPage(path string, pages pageRange, losses map[string]pageLoss) error {
	return readPageHeaders(g.getFilePath(path), pages, func(pageIndex int64, header *pageHeader) {
		if _, isFound := losses[path]; header.isNew() && !isFound {
			losses[path] = pageLoss{PageIndex: pageIndex, Description: fmt.Sprintf("has zeros in page %d, which had content", pageIndex)}
		}
	})
}

// readNewPages extends UsedPages. It stops at DurablePages, because most later pages are still only in the server's buffers.
func (g *Guard) readNewPages() error {
	remainingPages := int64(maxNewPages)
	for path, file := range g.record.Files {
		if !file.isScrubbed {
			continue
		}
		for _, pages := range file.UsedPages.Complement(rangeset.NewRange(file.nextUnreadPage, file.DurablePages)) {
			pages.End = min(pages.End, pages.Start+remainingPages)
			if err := readPageHeaders(g.getFilePath(path), pages, func(pageIndex int64, header *pageHeader) {
				if header.isUsed() {
					file.UsedPages.Add(rangeset.NewRange(pageIndex, pageIndex+1))
				}
			}); err != nil {
				return err
			}
			file.nextUnreadPage = pages.End
			if remainingPages -= pages.Len(); remainingPages == 0 {
				return nil
			}
		}
	}
	return nil
}
