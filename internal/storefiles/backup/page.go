package backup

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
)

const (
	// PageBytes is the size of a relation's page.
	PageBytes = 8 << 10
	// SegmentPages is the number of pages after which a relation continues in another file.
	SegmentPages = 1 << 30 / PageBytes

	// These are the offsets of pd_checksum and pd_upper. A page that was never initialized has no checksum, and zero in both.
	checksumOffset, upperOffset = 8, 14
)

var segmentPathPattern = regexp.MustCompile(`^((?:global|base/\d+)/\d+)(_fsm|_vm)?(?:\.(\d+))?$`)

// Segment is a file of a relation.
type Segment struct {
	// RelationPath is the path of the main fork's first segment.
	RelationPath string
	// IsMap is set for a free space map and a visibility map.
	IsMap bool
	// FirstPage is the number of the file's first page in its fork.
	FirstPage int64
}

// ParseSegmentPath reports whether path, in a data directory, is that of a relation's pages.
func ParseSegmentPath(path string) (_ Segment, isRelation bool) {
	match := segmentPathPattern.FindStringSubmatch(path)
	if match == nil {
		return Segment{}, false
	}
	segmentIndex, _ := strconv.ParseInt(match[3], 10, 32) // The first segment has no suffix.
	return Segment{match[1], match[2] != "", segmentIndex * SegmentPages}, true
}

// FormatSegmentPath returns the path of the file with a page of a relation's main fork.
func FormatSegmentPath(relationPath string, pageNumber uint32) string {
	if pageNumber < SegmentPages {
		return relationPath
	}
	return fmt.Sprint(relationPath, ".", pageNumber/SegmentPages)
}

// checksumSeeds are the initial values of the 32 interleaved hashes that PostgreSQL's page format defines.
var checksumSeeds = [32]uint32{
	0x5b1f36e9, 0xb8525960, 0x02ab50aa, 0x1de66d2a, 0x79ff467a, 0x9bb9f8a3, 0x217e7cd2, 0x83e13d2c,
	0xf8d4474f, 0xe39eb970, 0x42c6ae16, 0x993216fa, 0x7b093b5d, 0x98daff3c, 0xf718902a, 0x0b1c9cdb,
	0xe58f764b, 0x187636bc, 0x5d7b3bb1, 0xe73de7de, 0x92bec979, 0xcca6c0b2, 0x304a0979, 0x85aa43d4,
	0x783125bb, 0x6ca8eaa2, 0xe407eac6, 0x4b5cfc3e, 0x9fbf8c76, 0x15ca20be, 0xf2ca9fd3, 0x959bd756,
}

func mixChecksum(hash, word uint32) uint32 { return (hash^word)*16777619 ^ (hash^word)>>17 }

// IsPageNew reports whether the page has never been initialized, or has been zeroed.
func IsPageNew(page *[PageBytes]byte) bool {
	return binary.NativeEndian.Uint16(page[upperOffset:]) == 0
}

// IsPageValid reports whether the page is new or has the right checksum. It changes the page while it runs.
func IsPageValid(page *[PageBytes]byte, pageNumber uint32) bool {
	if IsPageNew(page) {
		return true
	}
	stored := [2]byte(page[checksumOffset:])
	SetPageChecksum(page, pageNumber)
	isValid := [2]byte(page[checksumOffset:]) == stored
	copy(page[checksumOffset:], stored[:])
	return isValid
}

// SetPageChecksum computes the checksum of a page that is not new.
func SetPageChecksum(page *[PageBytes]byte, pageNumber uint32) {
	binary.NativeEndian.PutUint16(page[checksumOffset:], 0)
	combined := pageNumber
	// Four hashes at a time stay in registers.
	for lane := 0; lane < len(checksumSeeds); lane += 4 {
		a, b, c, d := checksumSeeds[lane], checksumSeeds[lane+1], checksumSeeds[lane+2], checksumSeeds[lane+3]
		for offset := 4 * lane; offset <= PageBytes-16; offset += 4 * len(checksumSeeds) {
			words := (*[16]byte)(page[offset:])
			a, b = mixChecksum(a, binary.NativeEndian.Uint32(words[0:])), mixChecksum(b, binary.NativeEndian.Uint32(words[4:]))
			c, d = mixChecksum(c, binary.NativeEndian.Uint32(words[8:])), mixChecksum(d, binary.NativeEndian.Uint32(words[12:]))
		}
		for _, hash := range [...]uint32{a, b, c, d} {
			combined ^= mixChecksum(mixChecksum(hash, 0), 0)
		}
	}
	binary.NativeEndian.PutUint16(page[checksumOffset:], uint16(combined%65535+1))
}
