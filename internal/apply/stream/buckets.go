package stream

import "math/bits"

// bucket is the destination of a change. Those below keyBucketCount divide the keys, and each belongs to one worker.
type bucket uint8

const (
	keyBucketBits  = 7
	keyBucketCount = 1 << keyBucketBits
	// firstBucket gets every key that a stream writes while it has one worker.
	firstBucket bucket = 0
	// pendingBucket is applied at the commit, after all others.
	pendingBucket bucket = keyBucketCount
	// skippedBucket has the voided changes, and those of tables that the store does not apply.
	skippedBucket bucket = keyBucketCount + 1
)

// destination has the buckets of a change's old and new key. If they differ, the change is applied as a delete and an insert.
type destination struct{ old, new bucket }

func newDestination(both bucket) destination { return destination{both, both} }

// bucketRange has the key buckets in [first, end).
type bucketRange struct{ first, end bucket }

var allBuckets = bucketRange{0, keyBucketCount}

func (r bucketRange) countBuckets() int { return int(r.end - r.first) }

func (r bucketRange) containsRange(other bucketRange) bool {
	return r.first <= other.first && other.end <= r.end
}

// selectPart returns one of count nearly equal parts.
func (r bucketRange) selectPart(index, count int) bucketRange {
	return bucketRange{r.first + bucket(r.countBuckets()*index/count), r.first + bucket(r.countBuckets()*(index+1)/count)}
}

// bucketSet is a bitmap of key buckets.
type bucketSet [keyBucketCount / 64]uint64

func newBucketSet(members bucketRange) (set bucketSet) {
	for member := members.first; member < members.end; member++ {
		set.addBucket(member)
	}
	return set
}

// addBucket ignores a bucket that is no key bucket.
func (s *bucketSet) addBucket(added bucket) {
	if added < keyBucketCount {
		s[added/64] |= 1 << (added % 64)
	}
}

func (s *bucketSet) addSet(added bucketSet) {
	for index, word := range added {
		s[index] |= word
	}
}

func (s *bucketSet) hasBucket(member bucket) bool {
	return member < keyBucketCount && s[member/64]>>(member%64)&1 != 0
}

// countShared returns the size of the intersection.
func (s bucketSet) countShared(other bucketSet) (count int) {
	for index, word := range s {
		count += bits.OnesCount64(word & other[index])
	}
	return count
}
