package xlog

const (
	infoRunningTransactions = 0x10
	nextXIDOffset           = 12
	oldestXIDOffset         = 16

	infoLocks = 0x00
	lockSize  = 12
)

// RunningTransactions is what the server logs at each checkpoint, and every 15 s while it writes WAL.
type RunningTransactions struct {
	// NextXID and all later ids are assigned after the record, because the server holds XidGenLock until it is inserted.
	NextXID uint32
	// Every id that precedes OldestXID has ended.
	OldestXID uint32
}

func (r *Record) isRunningTransactions() bool {
	return r.Manager == ManagerStandby && r.Info == infoRunningTransactions && len(r.Main) >= oldestXIDOffset+4
}

// FindRunningTransactions returns false for any other kind of record.
func (r *Record) FindRunningTransactions() (running RunningTransactions, found bool) {
	if !r.isRunningTransactions() {
		return running, false
	}
	return RunningTransactions{NextXID: native.Uint32(r.Main[nextXIDOffset:]), OldestXID: native.Uint32(r.Main[oldestXIDOffset:])}, true
}

func (r *Record) isLockList() bool { return r.Manager == ManagerStandby && r.Info == infoLocks }

// ListLockedRelations returns the OIDs of the relations of database that the record locks in ACCESS EXCLUSIVE mode.
func (r *Record) ListLockedRelations(database uint32) (oids []uint32) {
	// A count precedes the locks. Each has a transaction, a database and a relation.
	for offset := 4; r.isLockList() && offset+lockSize <= len(r.Main); offset += lockSize {
		if native.Uint32(r.Main[offset+4:]) == database {
			oids = append(oids, native.Uint32(r.Main[offset+8:]))
		}
	}
	return oids
}
