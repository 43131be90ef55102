package clone

import (
	"bytes"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"io"
	"iter"
	"maps"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"slipstream/internal/storefiles/backup"
	"slipstream/internal/storefiles/image"
)

const progressVersion = 2

// parseTrackedPath reports whether path is that of a main fork's segment, whose every change the WAL names.
func parseTrackedPath(path string) (_ backup.Segment, isTracked bool) {
	segment, isRelation := backup.ParseSegmentPath(path)
	return segment, isRelation && !segment.IsMap
}

// pageSet has a bit for each page of a file.
type pageSet []byte

func (s pageSet) contains(page int) bool { return page/8 < len(s) && s[page/8]>>(page%8)&1 != 0 }

// getEnd returns the page that follows the last one in the set.
func (s pageSet) getEnd() int {
	end := 8 * len(s)
	for end > 0 && !s.contains(end-1) {
		end--
	}
	return end
}

func (s pageSet) add(page int) pageSet {
	if page/8 >= len(s) {
		s = append(s, make(pageSet, page/8+1-len(s))...)
	}
	s[page/8] |= 1 << (page % 8)
	return s
}

func (s pageSet) remove(page int) {
	if page/8 < len(s) {
		s[page/8] &^= 1 << (page % 8)
	}
}

// progress is the receiver's durable state. doc.go has its invariants.
type progress struct {
	Version int
	CloneID string
	// Peer is the address of the latest source, and Duration the time that has been spent on the transfer.
	Peer     string
	Duration time.Duration
	Cursor   cursor
	// Pages has the pages that need not be fetched again, by the path of their file.
	Pages map[string]pageSet
	// ZeroPages includes every page that is zero and has been in Pages.
	ZeroPages RelationPages
	// Result is set once the files are complete.
	Result *Profile
	// FileSizes is set with Result, to that of measureTrackedFiles.
	FileSizes map[string]int64

	// changedPages and resetRelations have the changes since the start of the round.
	changedPages   map[string]pageSet
	resetRelations map[string]bool
}

func newProgress() *progress {
	return &progress{Version: progressVersion, CloneID: strings.ToLower(rand.Text()), Pages: map[string]pageSet{}}
}

func (p *progress) encode() ([]byte, error) {
	var encoded bytes.Buffer
	compressor := s2.NewWriter(&encoded) // Its frames have checksums.
	err := errors.Join(gob.NewEncoder(compressor).Encode(p), compressor.Close())
	return encoded.Bytes(), err
}

// decodeProgress returns a new progress unless encoded is valid. That costs only the transfer of the blocks that have changed.
func decodeProgress(encoded io.Reader) *progress {
	decoded := &progress{Pages: map[string]pageSet{}}
	if gob.NewDecoder(s2.NewReader(encoded)).Decode(decoded) != nil || decoded.Version != progressVersion || !cloneIDPattern.MatchString(decoded.CloneID) {
		return newProgress()
	}
	return decoded
}

// startRound follows the changes through the round's start. It forgets the pages that files lacks.
func (p *progress) startRound(files []image.Extent) {
	p.changedPages, p.resetRelations = map[string]pageSet{}, map[string]bool{}
	kept := map[string]pageSet{}
	for _, file := range files {
		if pages := p.Pages[file.Path]; pages != nil {
			for page := file.Size / backup.PageBytes; page < 8*len(pages); page++ {
				pages.remove(page)
			}
			kept[file.Path] = pages
		}
	}
	p.Pages = kept
}

func (p *progress) applyChanges(applied changes) {
	for path, pages := range applied.Pages {
		valid, changed := p.Pages[path], p.changedPages[path]
		for _, page := range pages {
			valid.remove(int(page % backup.SegmentPages))
			changed = changed.add(int(page % backup.SegmentPages))
		}
		p.changedPages[path] = changed
	}
	for _, path := range applied.ResetRelations {
		p.resetRelations[path] = true
	}
	if len(applied.ResetRelations) > 0 {
		maps.DeleteFunc(p.Pages, func(path string, _ pageSet) bool { return p.isReset(path) })
	}
	p.Cursor = applied.Cursor
}

func (p *progress) isReset(path string) bool {
	relationPath, _, _ := strings.Cut(path, ".")
	return p.resetRelations[relationPath]
}

// addFetched records an extent that was read before the cursor.
func (p *progress) addFetched(part image.Extent) {
	if _, isTracked := parseTrackedPath(part.Path); !isTracked || p.isReset(part.Path) {
		return
	}
	valid, changed := p.Pages[part.Path], p.changedPages[part.Path]
	for page := int(part.Offset / backup.PageBytes); page < (int(part.Offset)+part.Size)/backup.PageBytes; page++ {
		if !changed.contains(page) {
			valid = valid.add(page)
		}
	}
	p.Pages[part.Path] = valid
}

// listMissing returns the parts of file that are not in pages.
func listMissing(file image.Extent, pages pageSet) iter.Seq[image.Extent] {
	return func(yield func(image.Extent) bool) {
		for start := 0; start < file.Size; {
			end := start
			for end < file.Size && !pages.contains(end/backup.PageBytes) {
				if end += backup.PageBytes; end/backup.PageBytes >= 8*len(pages) {
					end = file.Size
				}
			}
			if end > start && !yield(image.Extent{Path: file.Path, Offset: int64(start), Size: min(end, file.Size) - start}) {
				return
			}
			start = end + backup.PageBytes
		}
	}
}
