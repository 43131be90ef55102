/*
 * The dispatcher with the leader, two workers of one stream, and the monitor, on one row per worker.
 * A worker that is asleep has no task, and wakeWorkers stands for the scheduling of its stream.
 * Each chunk may or may not run ahead of the commits before it.
 * An atomic block is a section under Engine.mutex. Checked: no deadlock, and at each commit the
 * store holds the primary's rows. Each DEFECT_* macro removes one mechanism.
 *
 * The primary is any sequence of MAX_RECORDS steps that its row locks allow. It may lose a
 * rollback until the commit, and may fall silent for good at any step.
 */
#ifndef MAX_RECORDS
#define MAX_RECORDS 4
#endif
#define MAX_CHUNKS 3
#define NONE 255

byte primaryRow[2], storeRow[2];    /* committed values: a hash of the writes, in order */
byte streamRow[2], workerRow[2];    /* the stream's uncommitted values, on each side */
bool primaryLock[2], workerLock[2];

byte chunkCount, chunkRow[MAX_CHUNKS], precedingCommit[MAX_CHUNKS];
bool isVoided[MAX_CHUNKS], isLost[MAX_CHUNKS];
byte received, committed, batchWrites[2];

byte next[2], yieldedAt[2] = NONE;
bool isRewinding[2], isAsleep[2], isCommitted, isDetached;
byte blockedRow = NONE;

#define HASH(value, write) ((value * 3 + write) % 251)

inline wakeWorkers() { isAsleep[0] = false; isAsleep[1] = false }

inline flushBatch() {
	for (row : 0 .. 1) {
		if
		:: batchWrites[row] > 0 ->
			blockedRow = row;
			atomic {
				!workerLock[row];
				blockedRow = NONE;
				do
				:: batchWrites[row] > 0 -> storeRow[row] = HASH(storeRow[row], 1); batchWrites[row]--
				:: else -> break
				od
			}
		:: else
		fi
	};
	atomic { committed = received; wakeWorkers(); assert(storeRow[0] == primaryRow[0] && storeRow[1] == primaryRow[1]) }
}

inline rollBack(first) {
	atomic {
		for (index : first .. chunkCount - 1) { isVoided[index] = isVoided[index] || isLost[index]; isLost[index] = false };
		for (row : 0 .. 1) { isRewinding[row] = isRewinding[row] || next[row] > first };
		wakeWorkers()
	}
}

active proctype leader() {
	byte step, row, index;
	do
	:: step < MAX_RECORDS ->
		step++;
		if
		:: row = 0
		:: row = 1
		fi;
		if
		:: !primaryLock[row] -> /* a small transaction */
			atomic { primaryRow[row] = HASH(primaryRow[row], 1); batchWrites[row]++; received++ }
		:: chunkCount < MAX_CHUNKS -> /* a chunk */
			atomic {
				streamRow[row] = HASH((primaryLock[row] -> streamRow[row] : primaryRow[row]), 2);
				primaryLock[row] = true;
				chunkRow[chunkCount] = row;
				if
				:: precedingCommit[chunkCount] = received
				:: received > committed -> precedingCommit[chunkCount] = committed
				fi;
				chunkCount++;
				wakeWorkers()
			}
		:: chunkCount > 0 -> /* a rollback of everything, sent now or lost */
			atomic {
				primaryLock[0] = false; primaryLock[1] = false;
				for (index : 0 .. chunkCount - 1) { isLost[index] = !isVoided[index] }
			};
			if
			:: rollBack(0)
			:: skip
			fi
		:: flushBatch()
		fi
	:: break
	od;
	flushBatch();
	if
	:: chunkCount > 0 ->
		if
		:: isLost[0] || isLost[1] || isLost[2] -> rollBack(0)
		:: else
		fi;
		atomic { isCommitted = true; wakeWorkers() };
		next[0] == chunkCount && next[1] == chunkCount && !isRewinding[0] && !isRewinding[1];
		for (row : 0 .. 1) { assert((workerLock[row] -> workerRow[row] : storeRow[row]) == (primaryLock[row] -> streamRow[row] : primaryRow[row])) }
	:: skip /* The stream stays open. */
	fi;
	atomic { isDetached = true; wakeWorkers() }
}

proctype worker(byte row) {
	do
	:: atomic {
		if
		:: isDetached -> break
		:: !isDetached && isRewinding[row] -> workerLock[row] = false; next[row] = 0; isRewinding[row] = false
		:: !isDetached && !isRewinding[row] && next[row] < chunkCount && precedingCommit[next[row]] <= committed && (isCommitted || yieldedAt[row] != committed) ->
			if
			:: chunkRow[next[row]] == row && !isVoided[next[row]] ->
				workerRow[row] = HASH((workerLock[row] -> workerRow[row] : storeRow[row]), 2);
				workerLock[row] = true
			:: else
			fi;
			next[row]++
		:: else ->
#ifdef DEFECT_WAIT_OUTSIDE_MUTEX
			goto sleep
#else
			isAsleep[row] = true
#endif
		fi
	};
	if
	:: false ->
sleep:	isAsleep[row] = true
	:: else
	fi;
	!isAsleep[row]
	od
}

#ifndef DEFECT_NO_MONITOR
active proctype monitor() {
end:
	do
	:: atomic {
		blockedRow != NONE && workerLock[blockedRow] && !isRewinding[blockedRow] ->
		isRewinding[blockedRow] = true; yieldedAt[blockedRow] = committed; wakeWorkers()
	}
	od
}
#endif

init { atomic { run worker(0); run worker(1) } }
