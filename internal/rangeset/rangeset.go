// Package rangeset stores sets of integers as sorted ranges.
package rangeset

import (
	"slices"
	"sort"
)

// Integer is the type of a set's elements.
type Integer interface{ ~int64 | ~uint64 }

// Range holds the integers from Start up to, but not including, End.
type Range[T Integer] struct {
	Start T `json:"start"`
	End   T `json:"end"`
}

// NewRange returns the range [start, end).
func NewRange[T Integer](start, end T) Range[T] { return Range[T]{start, end} }

// Len returns the number of integers in the range.
func (r Range[T]) Len() T { return r.End - r.Start }

// Set is a sorted list of ranges that are neither empty nor adjacent.
type Set[T Integer] []Range[T]

// findTouching returns the bounds of the elements that overlap or adjoin target.
func (s Set[T]) findTouching(target Range[T]) (low, high int) {
	low = sort.Search(len(s), func(index int) bool { return s[index].End >= target.Start })
	return low, low + sort.Search(len(s)-low, func(offset int) bool { return s[low+offset].Start > target.End })
}

// Add adds the integers of a range.
func (s *Set[T]) Add(added Range[T]) {
	if added.End <= added.Start {
		return
	}
	low, high := s.findTouching(added)
	if low < high {
		added = Range[T]{min(added.Start, (*s)[low].Start), max(added.End, (*s)[high-1].End)}
	}
	*s = slices.Replace(*s, low, high, added)
}

// Intersect returns a new set with the integers that are within bounds.
func (s Set[T]) Intersect(bounds Range[T]) (result Set[T]) {
	low, high := s.findTouching(bounds)
	for _, element := range s[low:high] {
		result.Add(Range[T]{max(element.Start, bounds.Start), min(element.End, bounds.End)})
	}
	return result
}

// Complement returns the integers within bounds that are not in the set.
func (s Set[T]) Complement(bounds Range[T]) (result Set[T]) {
	start := bounds.Start
	for _, element := range s.Intersect(bounds) {
		result.Add(Range[T]{start, element.Start})
		start = element.End
	}
	result.Add(Range[T]{start, bounds.End})
	return result
}

// FindFirst returns the first element of Intersect, or an empty range.
func (s Set[T]) FindFirst(bounds Range[T]) Range[T] {
	index := sort.Search(len(s), func(index int) bool { return s[index].End > bounds.Start })
	if index == len(s) || s[index].Start >= bounds.End || bounds.End <= bounds.Start {
		return Range[T]{}
	}
	return Range[T]{max(s[index].Start, bounds.Start), min(s[index].End, bounds.End)}
}

// FindFirstMissing returns the first element of Complement, or an empty range.
func (s Set[T]) FindFirstMissing(bounds Range[T]) Range[T] {
	if first := s.FindFirst(bounds); first.Len() > 0 && first.Start == bounds.Start {
		bounds.Start = first.End
	}
	if next := s.FindFirst(bounds); next.Len() > 0 {
		bounds.End = next.Start
	}
	return Range[T]{bounds.Start, max(bounds.Start, bounds.End)}
}

// CountMissing returns the number of integers within bounds that are not in the set.
func (s Set[T]) CountMissing(bounds Range[T]) T {
	count := bounds.Len()
	low, high := s.findTouching(bounds)
	for _, element := range s[low:high] {
		count -= min(element.End, bounds.End) - max(element.Start, bounds.Start)
	}
	return count
}

// Contains reports whether value is in the set.
func (s Set[T]) Contains(value T) bool { return s.CountMissing(Range[T]{value, value + 1}) == 0 }
