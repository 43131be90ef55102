/*
 * The commit of UNIT_COUNT units on three sessions, with crashes of the replica process and power
 * losses. A backend outlives its client and finishes a command that it has received. The
 * decision's commit is asynchronous; PREPARE and COMMIT PREPARED flush the WAL.
 * Checked: every published state is a prefix. Each DEFECT_* macro removes one mechanism.
 */
#define UNIT_COUNT 2
#define MAX_CRASHES 2

mtype = { IDLE, PREPARE, DECIDE, FINISH };

typedef Database {
	byte applied[3];  /* units that each partition has committed; applied[0] is the position */
	byte prepared[3]  /* the unit that a part has prepared, or zero */
};
Database memory, disk;
mtype command[3] = IDLE;
byte commandUnit[3], crashCount;
bool hasCrashed;

inline copyState(from, to) {
	to.applied[0] = from.applied[0]; to.applied[1] = from.applied[1]; to.applied[2] = from.applied[2];
	to.prepared[1] = from.prepared[1]; to.prepared[2] = from.prepared[2]
}

inline finishPart(part) { memory.applied[part]++; memory.prepared[part] = 0; copyState(memory, disk) }

proctype backend(byte part) {
end:
	do
	:: atomic { command[part] == PREPARE -> memory.prepared[part] = commandUnit[part]; copyState(memory, disk); command[part] = IDLE }
	:: atomic { command[part] == DECIDE -> memory.applied[0]++; command[part] = IDLE }
	:: atomic {
		command[part] == FINISH ->
		if
		:: memory.prepared[part] != 0 -> finishPart(part)
		:: else
		fi;
		command[part] = IDLE
	}
	od
}

active proctype faults() {
end:
	do
	:: atomic { crashCount < MAX_CRASHES -> crashCount++; hasCrashed = true }
	:: atomic {
		crashCount < MAX_CRASHES -> crashCount++; hasCrashed = true;
		command[0] = IDLE; command[1] = IDLE; command[2] = IDLE; copyState(disk, memory)
	}
	:: atomic { copyState(memory, disk) } /* the WAL writer */
	od
}

inline send(part, sent) { commandUnit[part] = position + 1; command[part] = sent }

inline resolvePart(part) {
	atomic {
		if
#ifndef DEFECT_ROLL_BACK_ALL
		:: memory.prepared[part] != 0 && memory.prepared[part] == position -> finishPart(part)
#endif
		:: else -> memory.prepared[part] = 0
		fi
	}
}

active proctype leader() {
	byte position;
	atomic { run backend(0); run backend(1); run backend(2) };
start:
	{
#ifndef DEFECT_NO_TERMINATION
		atomic { command[0] = IDLE; command[1] = IDLE; command[2] = IDLE };
#endif
		position = memory.applied[0];
		resolvePart(1);
		resolvePart(2);
		do
		:: assert(memory.applied[0] == position && memory.applied[1] == position && memory.applied[2] == position);
			if
			:: position == UNIT_COUNT -> goto done
			:: else
			fi;
			send(1, PREPARE); send(2, PREPARE);
#ifndef DEFECT_DECIDE_EARLY
			command[1] == IDLE && command[2] == IDLE;
#endif
			send(0, DECIDE);
			command[0] == IDLE && command[1] == IDLE && command[2] == IDLE;
			send(1, FINISH); send(2, FINISH);
			command[1] == IDLE && command[2] == IDLE;
			position++
		od
	} unless { atomic { hasCrashed -> hasCrashed = false } };
	goto start;
done:
	skip
}
