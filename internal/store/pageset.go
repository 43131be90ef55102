package store

import (
	"cmp"
	"slices"
)

// pageRange holds the page indexes from Start up to, but not including, End.
type pageRange struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

func (r pageRange) getPageCount() int64 { return r.End - r.Start }

// pageSet is a sorted list of ranges that are neither empty nor adjacent.
type pageSet []pageRange

func (s pageSet) intersect(bounds pageRange) (result pageSet) {
	for _, pages := range s {
		if pages = (pageRange{max(pages.Start, bounds.Start), min(pages.End, bounds.End)}); pages.getPageCount() > 0 {
			result = append(result, pages)
		}
	}
	return result
}

// complement returns the pages within bounds that are not in the set.
func (s pageSet) complement(bounds pageRange) (result pageSet) {
	start := bounds.Start
	for _, pages := range s {
		result, start = append(result, pageRange{start, pages.Start}), pages.End
	}
	return append(result, pageRange{start, bounds.End}).intersect(bounds)
}

// add returns the set with the pages of added. It reuses the set's memory.
func (s pageSet) add(added pageRange) pageSet {
	first, _ := slices.BinarySearchFunc(s, added.Start, func(pages pageRange, start int64) int { return cmp.Compare(pages.End, start) })
	last := first
	for ; last < len(s) && s[last].Start <= added.End; last++ {
		added = pageRange{min(added.Start, s[last].Start), max(added.End, s[last].End)}
	}
	return slices.Replace(s, first, last, added)
}
