/*
 * Package commit on three sessions. Positions 1 and 2 are the slices of a batch, each with an early insert.
 * Position 3 is a stream with two prepared transactions and a pending schema change, which needs a barrier and installs a shadow table.
 * The replica's process may crash, and the store may lose power. A backend outlives its client and finishes
 * a command that it has received. Commits are asynchronous; PREPARE and the end of a prepared transaction flush the WAL.
 * Checked: every published state is a prefix with each change once, and no older snapshot is readable
 * beside the schema change. Each DEFECT_* macro removes one mechanism.
 */
#define MAX_CRASHES 2
#define STREAM 3
#define IF(condition, body) if :: condition -> body :: else fi

mtype = { IDLE, INSERT, PREPARE, DECIDE, COMMIT_PREPARED, COMMIT_PENDING };

/* Arrays are indexed by session, which for an early insert is also its position. The counts are of applications. */
typedef Database {
	byte position, insertCount[3], partCount[3], schemaChangeCount;
	bool hasUndoRecord[3], isPrepared[3], hasPendingRecord, hasShadow
};
Database memory, disk;
mtype command[3] = IDLE;
byte crashCount, index;
bool hasCrashed, hasReaders;

inline copyState(from, to) {
	to.position = from.position; to.schemaChangeCount = from.schemaChangeCount; to.hasPendingRecord = from.hasPendingRecord; to.hasShadow = from.hasShadow;
	for (index : 1 .. 2) {
		to.insertCount[index] = from.insertCount[index]; to.partCount[index] = from.partCount[index];
		to.hasUndoRecord[index] = from.hasUndoRecord[index]; to.isPrepared[index] = from.isPrepared[index]
	}
}

inline endPrepared(part, isCommitted) {
	IF(memory.isPrepared[part], memory.partCount[part] = memory.partCount[part] + isCommitted; memory.isPrepared[part] = false; copyState(memory, disk))
}

proctype backend(byte session) {
end:
	do
	:: atomic {
		if
		:: command[session] == INSERT -> memory.insertCount[session]++; memory.hasUndoRecord[session] = true
		:: command[session] == PREPARE -> memory.isPrepared[session] = true; copyState(memory, disk)
		:: command[session] == DECIDE -> memory.position++; memory.hasPendingRecord = (memory.position == STREAM)
		:: command[session] == COMMIT_PREPARED -> endPrepared(session, true)
		:: command[session] == COMMIT_PENDING ->
			assert(!hasReaders && memory.hasShadow && memory.partCount[1] == 1 && memory.partCount[2] == 1);
			memory.schemaChangeCount++;
#ifndef DEFECT_REMOVE_RECORD_LATER
			memory.hasPendingRecord = false
#endif
		fi;
		command[session] = IDLE
	}
	od
}

active proctype faults() {
end:
	do
	:: atomic { crashCount < MAX_CRASHES -> crashCount++; hasCrashed = true }
	:: atomic {
		crashCount < MAX_CRASHES -> crashCount++; hasCrashed = true; hasReaders = false;
		command[0] = IDLE; command[1] = IDLE; command[2] = IDLE; copyState(disk, memory)
	}
	:: atomic { true -> copyState(memory, disk) } /* the WAL writer */
	od
}

#define ARE_IDLE (command[0] == IDLE && command[1] == IDLE && command[2] == IDLE)

inline decide() { command[0] = DECIDE; ARE_IDLE; position++ }

inline publish() {
	atomic {
		assert(memory.position == position && memory.insertCount[1] == (position >= 1) && memory.insertCount[2] == (position >= 2));
		assert(memory.partCount[1] == (position == STREAM) && memory.partCount[2] == (position == STREAM) && memory.schemaChangeCount == (position == STREAM));
		hasReaders = true
	}
}

inline commitPending() {
#ifndef DEFECT_NO_BARRIER
	hasReaders = false;
#endif
	command[0] = COMMIT_PENDING; ARE_IDLE;
#ifdef DEFECT_REMOVE_RECORD_LATER
	memory.hasPendingRecord = false
#endif
}

inline dropUnusedShadow() { atomic { memory.hasShadow = memory.hasShadow && (memory.isPrepared[1] || memory.isPrepared[2]) } }

inline recoverSession(session) {
	atomic {
		if
#ifdef DEFECT_ROLL_BACK_ALL
		:: endPrepared(session, false)
#else
		:: endPrepared(session, (position == STREAM))
#endif
		:: position < STREAM /* The next engine keeps it. */
		fi
	};
#ifndef DEFECT_NO_UNDO
	atomic { IF(memory.hasUndoRecord[session] && session > position, memory.insertCount[session]--; memory.hasUndoRecord[session] = false) }
#endif
}

active proctype leader() {
	byte position;
	atomic { run backend(0); run backend(1); run backend(2) };
start:
	{
#ifndef DEFECT_NO_TERMINATION
		atomic { command[0] = IDLE; command[1] = IDLE; command[2] = IDLE };
#endif
		position = memory.position;
		recoverSession(1);
		recoverSession(2);
#ifdef DEFECT_DROP_SHADOW_EARLY
		dropUnusedShadow();
#endif
#ifndef DEFECT_NO_ROLL_FORWARD
		IF(memory.hasPendingRecord, commitPending());
#endif
		dropUnusedShadow();
		publish();
		if
		:: position < 2 ->
			IF(position == 0, command[1] = INSERT);
			command[2] = INSERT;
#ifndef DEFECT_SLICE_BEFORE_INSERTS
			ARE_IDLE;
#endif
			IF(position == 0, decide());
			decide();
			publish()
		:: else
		fi;
		if
		:: position < STREAM ->
			IF(!memory.isPrepared[1] && !memory.isPrepared[2], memory.hasShadow = true);
			IF(!memory.isPrepared[1], command[1] = PREPARE);
			IF(!memory.isPrepared[2], command[2] = PREPARE);
#ifndef DEFECT_DECIDE_EARLY
			ARE_IDLE;
#endif
			decide();
			command[1] = COMMIT_PREPARED; command[2] = COMMIT_PREPARED; ARE_IDLE;
			commitPending();
			dropUnusedShadow();
			publish()
		:: else
		fi;
		goto done
	} unless { atomic { hasCrashed -> hasCrashed = false } };
	goto start;
done:
	skip
}
