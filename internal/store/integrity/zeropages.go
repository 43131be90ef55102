package integrity

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/pgclient"
	"slipstream/internal/rangeset"
)

// maxConcurrentIndexReads keeps a disk's queue filled.
const maxConcurrentIndexReads = 8

// SuspectTable has a zero page, or one in its TOAST table, that may have held rows.
type SuspectTable struct {
	OID          uint32
	Schema, Name string
}

// listHeapsSQL describes the heaps with the paths $1, and gives the path of the smallest B-tree that has an entry for each row.
const listHeapsSQL = `
SELECT path, owner.oid, nspname::text, owner.relname::text, coalesce((
	SELECT pg_relation_filepath(i.oid) FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_am a ON a.oid = i.relam
	WHERE indrelid = c.oid AND amname = 'btree' AND indisvalid AND indisready AND indpred IS NULL AND i.relfilenode <> ALL ($2::oid[])
	ORDER BY i.relpages, i.oid LIMIT 1), '')
FROM pg_class c LEFT JOIN pg_class toasted ON toasted.reltoastrelid = c.oid JOIN pg_class owner ON owner.oid = coalesce(toasted.oid, c.oid)
	JOIN pg_namespace n ON n.oid = owner.relnamespace, pg_relation_filepath(c.oid) path
WHERE c.relkind IN ('r', 'm', 't') AND c.relpersistence = 'p' AND path = ANY ($1::text[])`

// FindSuspectTables is for files that have no record, such as a clone's. candidates must include every zero page, by its relation's path.
// Such a page has held no row if no entry of a complete index names it. incompleteIndexFiles has the file numbers of the other valid indexes.
//
// The server at dataDirectory, to which conn is connected, must have flushed its buffers, and must write no index meanwhile.
func FindSuspectTables(ctx context.Context, conn *pgx.Conn, dataDirectory string, candidates map[string]rangeset.Set[int64],
	incompleteIndexFiles []uint32) (suspects []SuspectTable, _ error) {
	type heap struct {
		Path string
		SuspectTable
		IndexPath string
	}
	heaps, err := pgclient.QueryRows(ctx, conn, pgx.RowToStructByPos[heap], listHeapsSQL,
		slices.Collect(maps.Keys(candidates)), append([]uint32{}, incompleteIndexFiles...))
	if err != nil {
		return nil, fmt.Errorf("list the tables with zero pages: %w", err)
	}
	var reader pageReader
	for _, listed := range heaps {
		zeroPages, err := reader.selectZeroPages(filepath.Join(dataDirectory, listed.Path), candidates[listed.Path])
		if err != nil {
			return nil, err
		}
		isSuspect := len(zeroPages) > 0
		if isSuspect && listed.IndexPath != "" {
			if isSuspect, err = findReference(ctx, filepath.Join(dataDirectory, listed.IndexPath), zeroPages, candidates[listed.IndexPath]); err != nil {
				return nil, err
			}
		}
		if isSuspect && !slices.Contains(suspects, listed.SuspectTable) {
			suspects = append(suspects, listed.SuspectTable)
		}
	}
	return suspects, nil
}

func (r *pageReader) selectZeroPages(path string, candidates pageSet) (zeroPages pageSet, _ error) {
	for _, pages := range candidates {
		if err := r.readHeaders(path, pages, func(pageIndex int64, header *pageHeader) {
			if header.isNew() {
				zeroPages.Add(rangeset.NewRange(pageIndex, pageIndex+1))
			}
		}); err != nil {
			return nil, err
		}
	}
	return zeroPages, nil
}

// findReference reports whether the B-tree at indexPath names one of heapPages, or has itself lost a page.
func findReference(ctx context.Context, indexPath string, heapPages, indexCandidates pageSet) (bool, error) {
	indexPages, err := new(pageReader).selectZeroPages(indexPath, indexCandidates)
	if err != nil {
		return false, err
	}
	measured, err := measureFile(indexPath)
	if err != nil || measured.pageCount <= 0 || indexPages.Contains(0) {
		return true, err
	}
	var isFound atomic.Bool
	var nextPage atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(maxConcurrentIndexReads, 1+measured.pageCount/readPageCount) {
		group.Go(func() error {
			var reader pageReader
			for end := nextPage.Add(readPageCount); end-readPageCount < measured.pageCount && !isFound.Load() && ctx.Err() == nil; end = nextPage.Add(readPageCount) {
				if err := reader.readPages(indexPath, rangeset.NewRange(end-readPageCount, end), func(_ int64, page *[pageBytes]byte) {
					if (*btreePage)(page).hasReference(heapPages, indexPages) {
						isFound.Store(true)
					}
				}); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	err = group.Wait()
	return isFound.Load(), err
}

// btreePage has the layout of PostgreSQL's nbtree.h.
type btreePage [pageBytes]byte

const (
	// These are offsets of BTPageOpaqueData's fields, and of btm_root.
	previousLinkOffset, nextLinkOffset, btreeFlagsOffset, rootLinkOffset = pageBytes - 16, pageBytes - 12, pageBytes - 4, pageHeaderBytes + 8

	leafFlag, deletedFlag, metaFlag = 1, 4, 8
	// postingFlag is INDEX_ALT_TID_MASK in t_info, and BT_IS_POSTING in the offset number.
	postingFlag, postingCountMask          = 0x2000, 0xfff
	linePointerBytes, tidBytes, entryBytes = 4, 6, 8
)

func (p *btreePage) getUint16(offset int) int { return int(binary.NativeEndian.Uint16(p[offset:])) }

func (p *btreePage) getLink(offset int) int64 { return int64(binary.NativeEndian.Uint32(p[offset:])) }

func (p *btreePage) getTIDPage(offset int) int64 {
	return int64(p.getUint16(offset))<<16 | int64(p.getUint16(offset+2))
}

// hasReference reports whether an entry names one of heapPages, a link names one of indexPages, or the page is malformed.
// Dead entries count, because a scan marks those of a zeroed page.
func (p *btreePage) hasReference(heapPages, indexPages pageSet) bool {
	switch flags := p.getUint16(btreeFlagsOffset); {
	case (*pageHeader)(p[:]).isNew() || flags&deletedFlag != 0:
		return false
	case flags&metaFlag != 0:
		return indexPages.Contains(p.getLink(rootLinkOffset))
	case indexPages.Contains(p.getLink(previousLinkOffset)) || indexPages.Contains(p.getLink(nextLinkOffset)):
		return true
	case flags&leafFlag == 0:
		return false
	}
	pointer := pageHeaderBytes
	if p.getLink(nextLinkOffset) != 0 {
		pointer += linePointerBytes // The first item is the high key.
	}
	for end := min((*pageHeader)(p[:]).getLinePointerEnd(), pageBytes); pointer+linePointerBytes <= end; pointer += linePointerBytes {
		offset, tidCount := getItemOffset(p[pointer:]), 1
		if offset+entryBytes > pageBytes {
			return true
		} else if position := p.getUint16(offset + 4); p.getUint16(offset+6)&position&postingFlag != 0 {
			offset, tidCount = offset+int(min(p.getTIDPage(offset), pageBytes)), position&postingCountMask
		}
		for ; tidCount > 0; offset, tidCount = offset+tidBytes, tidCount-1 {
			if offset+tidBytes > pageBytes || heapPages.Contains(p.getTIDPage(offset)) {
				return true
			}
		}
	}
	return false
}

// getItemOffset returns lp_off, the first bit field of a line pointer on a little-endian machine.
func getItemOffset(linePointer []byte) int {
	return int(binary.LittleEndian.Uint16(linePointer) & 0x7fff)
}
