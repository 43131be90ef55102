package clone

import (
	"sync"

	"slipstream/internal/rangeset"
	"slipstream/internal/storefiles/backup"
	"slipstream/internal/storefiles/image"
)

// RelationPages has page numbers of main forks, by backup.Segment.RelationPath.
type RelationPages map[string]rangeset.Set[int64]

func (p *RelationPages) add(relationPath string, added rangeset.Range[int64]) {
	if *p == nil {
		*p = RelationPages{}
	}
	pages := (*p)[relationPath]
	pages.Add(added)
	(*p)[relationPath] = pages
}

// zeroPageList collects the pages that have no checksum. It is safe for concurrent use.
type zeroPageList struct {
	mutex sync.Mutex
	pages RelationPages
}

// addExtents adds the zero pages of extents, whose bytes are content.
func (l *zeroPageList) addExtents(extents []image.Extent, content []byte) {
	for _, part := range extents {
		segment, isTracked := parseTrackedPath(part.Path)
		for offset := 0; isTracked && offset+backup.PageBytes <= part.Size; offset += backup.PageBytes {
			if backup.IsPageNew((*[backup.PageBytes]byte)(content[offset:])) {
				pageNumber := segment.FirstPage + (part.Offset+int64(offset))/backup.PageBytes
				l.mutex.Lock()
				l.pages.add(segment.RelationPath, rangeset.NewRange(pageNumber, pageNumber+1))
				l.mutex.Unlock()
			}
		}
		content = content[part.Size:]
	}
}

// take empties the list.
func (l *zeroPageList) take() (pages RelationPages) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pages, l.pages = l.pages, nil
	return pages
}

func (p *progress) addZeroPages(added RelationPages) {
	for path, pages := range added {
		for _, run := range pages {
			p.ZeroPages.add(path, run)
		}
	}
}

// GetZeroPages includes every page that is zero in the result of Fetch. The source has vouched only for those that its guard knows.
func (r *Receiver) GetZeroPages() RelationPages { return r.progress.ZeroPages }
