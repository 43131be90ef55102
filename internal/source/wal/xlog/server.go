package xlog

// Operation codes of ManagerXLOG.
const (
	infoShutdownCheckpoint = 0x00
	infoSwitch             = 0x40
	infoParameterChange    = 0x60
	infoEndOfRecovery      = 0x90
	infoPageImages         = 0xB0
)

const (
	infoCopyDatabase = 0x00
	walLevelLogical  = 2
)

// IsRestart reports whether every transaction that is not prepared has ended. The server writes
// such a record at shutdown and at the end of recovery, before it accepts a write.
func (r *Record) IsRestart() bool {
	return r.Manager == ManagerXLOG && (r.Info == infoShutdownCheckpoint || r.Info == infoEndOfRecovery)
}

// GetShutdownNextXID returns the next transaction id of a shutdown checkpoint, and 0 for any other record.
func (r *Record) GetShutdownNextXID() uint32 {
	const offset = 24
	if r.Manager != ManagerXLOG || r.Info != infoShutdownCheckpoint || len(r.Main) < offset+8 {
		return 0
	}
	return uint32(native.Uint64(r.Main[offset:]))
}

// IsPageImages reports whether the record writes whole pages, as VACUUM FULL and CLUSTER do.
func (r *Record) IsPageImages() bool { return r.Manager == ManagerXLOG && r.Info == infoPageImages }

// DisablesLogicalLevel reports whether the server started with a wal_level below logical.
func (r *Record) DisablesLogicalLevel() bool {
	const levelOffset = 20
	return r.Manager == ManagerXLOG && r.Info == infoParameterChange &&
		(len(r.Main) < levelOffset+4 || native.Uint32(r.Main[levelOffset:]) < walLevelLogical)
}

// FindNewTablespace returns the new default tablespace if the record is that of
// ALTER DATABASE ... SET TABLESPACE, which copies a database to itself.
func (r *Record) FindNewTablespace(database uint32) (tablespace uint32, found bool) {
	if r.Manager != ManagerDatabase || r.Info != infoCopyDatabase || len(r.Main) < 16 ||
		native.Uint32(r.Main) != database || native.Uint32(r.Main[8:]) != database {
		return 0, false
	}
	return native.Uint32(r.Main[4:]), true
}
