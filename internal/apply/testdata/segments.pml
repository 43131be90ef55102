/*
 * One worker applies a stream of five changes to three keys. At any time it may prepare a segment or
 * reopen one. A change of a segment's key is deferred. The store may lose power, after which the
 * engine keeps its segments, and the replica's process may crash, after which it keeps none.
 * A set of changes is a bit mask. Commits are asynchronous; PREPARE and COMMIT PREPARED flush the WAL.
 * Checked: no change is applied twice, before an earlier one of its key, or to a locked row,
 * and every published state has all changes or none. Each DEFECT_* macro removes one mechanism.
 */
#define CHANGE_COUNT 5
#define ALL_CHANGES 31
#define SEGMENT_COUNT 3
#define MAX_CRASHES 2
/* The changes of the key of a change: 0 and 3 share a key, and so do 1 and 4. */
#define SAME_KEY(index) ((9 << (index % 3)) & ALL_CHANGES)
#define BEFORE(index) ((1 << index) - 1)

typedef Database {
	byte committed;
	byte prepared[SEGMENT_COUNT];
	byte deferredRecord[SEGMENT_COUNT];
	bool isDecided
};
Database memory, disk;

/* A segment is in the stream's list if its end is positive. keys has every change of its keys. */
typedef Segment { byte first, end, keys, deferred };
Segment segments[SEGMENT_COUNT];
byte start, next, transaction, transactionKeys, crashCount, slot;
bool hasCrashed, hasHandover;

#define FOR_EACH_SLOT(body) slot = 0; do :: slot < SEGMENT_COUNT -> body; slot++ :: else -> break od; slot = 0
#define IF(condition, body) if :: condition -> body :: else fi

inline copyState(from, to) {
	to.committed = from.committed; to.isDecided = from.isDecided;
	to.prepared[0] = from.prepared[0]; to.prepared[1] = from.prepared[1]; to.prepared[2] = from.prepared[2];
	to.deferredRecord[0] = from.deferredRecord[0]; to.deferredRecord[1] = from.deferredRecord[1]; to.deferredRecord[2] = from.deferredRecord[2]
}

inline commitChanges(changes) { assert((memory.committed & changes) == 0); memory.committed = memory.committed | changes }

inline removeSegment(index) { segments[index].first = 0; segments[index].end = 0; segments[index].keys = 0; segments[index].deferred = 0 }

inline applyNextChange() {
	FOR_EACH_SLOT(IF(segments[slot].keys & (1 << next), segments[slot].deferred = segments[slot].deferred | 1 << next));
	if
	:: (segments[0].keys | segments[1].keys | segments[2].keys) & (1 << next)
	:: else ->
		assert((transaction & SAME_KEY(next)) == (SAME_KEY(next) & BEFORE(next)));
		transaction = transaction | 1 << next; transactionKeys = transactionKeys | SAME_KEY(next)
	fi;
	next++
}

inline prepareSegment(index) {
	atomic { start < next && segments[index].end == 0 -> memory.prepared[index] = transaction; copyState(memory, disk) };
	atomic {
		segments[index].first = start; segments[index].end = next; segments[index].keys = transactionKeys;
		start = next; transaction = 0; transactionKeys = 0
	}
}

inline reopenSegment(index) {
	atomic {
		segments[index].end > 0 -> IF(segments[index].first < start, start = segments[index].first);
		transaction = transaction | segments[index].keys & BEFORE(segments[index].end) & ~BEFORE(segments[index].first) | segments[index].deferred;
		transactionKeys = transactionKeys | segments[index].keys; removeSegment(index)
	};
	atomic { memory.prepared[index] = 0; copyState(memory, disk) }
}

inline commitSegment(index) { atomic { commitChanges(memory.prepared[index]); memory.prepared[index] = 0; copyState(memory, disk) } }

inline commitDeferred(index) {
#ifdef DEFECT_REMOVE_RECORD_LATER
	atomic { commitChanges(memory.deferredRecord[index]) }; memory.deferredRecord[index] = 0
#else
	atomic { assert(memory.prepared[index] == 0); commitChanges(memory.deferredRecord[index]); memory.deferredRecord[index] = 0 }
#endif
}

/* The transaction is lost. Each pass discards the segments that follow its start, which may move that start back. */
inline discardDependentSegments() {
	FOR_EACH_SLOT(IF(segments[slot].end > start, IF(segments[slot].first < start, start = segments[slot].first); removeSegment(slot)))
}

inline recoverSegments() {
	IF(!hasHandover, start = 0);
#ifdef DEFECT_KEEP_AFTER_GAP
	IF(!hasHandover, discardDependentSegments());
#else
	discardDependentSegments(); discardDependentSegments(); discardDependentSegments();
#endif
	next = 0; transaction = 0; transactionKeys = 0; hasHandover = true;
	FOR_EACH_SLOT(IF(segments[slot].end > next, next = segments[slot].end));
	start = next;
	FOR_EACH_SLOT(segments[slot].deferred = segments[slot].deferred & BEFORE(next));
	FOR_EACH_SLOT(IF(!memory.isDecided && segments[slot].end == 0, memory.prepared[slot] = 0));
	copyState(memory, disk)
}

active proctype faults() {
end:
	do
	:: atomic { crashCount < MAX_CRASHES -> crashCount++; hasCrashed = true; hasHandover = false }
	:: atomic { crashCount < MAX_CRASHES -> crashCount++; hasCrashed = true; copyState(disk, memory) }
	:: atomic { copyState(memory, disk) } /* the WAL writer */
	od
}

active proctype engine() {
recover:
	{
		atomic { recoverSegments(); skip };
		if
		:: memory.isDecided ->
			commitSegment(0); commitSegment(1); commitSegment(2);
#ifndef DEFECT_NO_ROLL_FORWARD
			commitDeferred(0); commitDeferred(1); commitDeferred(2)
#endif
		:: else ->
			assert(memory.committed == 0);
			do
			:: atomic { next < CHANGE_COUNT -> applyNextChange() }
			:: prepareSegment(0) :: prepareSegment(1) :: prepareSegment(2)
			:: reopenSegment(0) :: reopenSegment(1) :: reopenSegment(2)
			:: next == CHANGE_COUNT -> break
			od;
			atomic { commitChanges(transaction); FOR_EACH_SLOT(memory.deferredRecord[slot] = segments[slot].deferred); memory.isDecided = true };
			commitSegment(0); commitDeferred(0); commitSegment(1); commitDeferred(1); commitSegment(2); commitDeferred(2)
		fi;
		assert(memory.committed == ALL_CHANGES);
		goto done
	} unless { atomic { hasCrashed -> hasCrashed = false } };
	goto recover;
done:
	skip
}
