package server

import (
	"slices"
	"time"

	"slipstream/internal/schema/capture"
	"slipstream/internal/schema/description"
)

// fileCheckDelay is the duration of a mark after which the relay writes a capture.FileCheck.
const fileCheckDelay = 200 * time.Millisecond

// fileWriters keeps replicas from publishing between two writes of a table's pg_class row that no probe has separated.
//
// TRUNCATE and VACUUM FULL write that row without changing its content, so they cause no audit. But its earlier versions since the previous probe
// can have had other privileges. The catalogs are known at the commit of the last of the writers that one probe reports, and from then until
// the writers of a later probe. At all other commits replicas are suspended, which a heartbeat that is requested after the mark also ends.
// So each probe with writers needs its own mark. If each probe has a writer that pgoutput does not show, only a capture.FileCheck ends the marks.
type fileWriters struct {
	// probes are in chronological order, and each has a writer that is not logged yet.
	probes []probedWriters
	// isMarked is set from a mark to its end, and isMarkCurrent while that mark follows all of probes.
	isMarked, isMarkCurrent bool
	// check is nil unless one has succeeded and is not logged yet.
	check        *capture.FileCheck
	checkDueTime time.Time
}

type probedWriters struct {
	xids []uint32
	// isCovered is set if the commitChecker's snapshot is newer than the probe.
	isCovered bool
}

func (f *fileWriters) addProbe(writerXIDs []uint32) {
	if len(writerXIDs) > 0 {
		f.probes, f.isMarkCurrent = append(f.probes, probedWriters{xids: writerXIDs}), false
	}
}

// expireProbes follows a commit that the commitChecker's snapshot lacks, and so follows the writers which that snapshot sees.
// pgoutput shows neither VACUUM FULL nor the ID of a subtransaction.
func (f *fileWriters) expireProbes() {
	f.probes = slices.DeleteFunc(f.probes, func(probe probedWriters) bool { return probe.isCovered })
	for index := range f.probes {
		f.probes[index].isCovered = true
	}
}

func (f *fileWriters) isAwaiting() bool { return len(f.probes) > 0 }

func (f *fileWriters) isCheckDue() bool {
	return f.isMarked && f.check == nil && time.Now().After(f.checkDueTime)
}

// resolvesCheck reports whether the commit of xid is that of check, or invalidates it.
func (f *fileWriters) resolvesCheck(xid uint32) bool {
	return f.check != nil && (xid == f.check.XID || !f.check.Snapshot.Includes(xid))
}

func (f *fileWriters) findProbe(xid uint32) int {
	return slices.IndexFunc(f.probes, func(probe probedWriters) bool { return slices.Contains(probe.xids, xid) })
}

// needsCheck reports whether checkCommit would have an effect.
func (f *fileWriters) needsCheck(xid uint32) bool {
	if !f.isAwaiting() {
		return f.isMarked || f.resolvesCheck(xid)
	}
	return !f.isMarkCurrent || f.findProbe(xid) >= 0 || f.resolvesCheck(xid)
}

// checkCommit returns the payload to add to the commit of xid, or nil.
func (f *fileWriters) checkCommit(xid uint32) []byte {
	isCatalogKnown := !f.isAwaiting()
	if index := f.findProbe(xid); index >= 0 {
		f.probes = f.probes[index:] // Earlier probes did not see xid, so their writers precede it.
		f.probes[0].xids = slices.DeleteFunc(f.probes[0].xids, func(writer uint32) bool { return writer == xid })
		if isCatalogKnown = len(f.probes[0].xids) == 0; isCatalogKnown {
			f.probes = f.probes[1:]
		}
	}
	if f.resolvesCheck(xid) {
		isCatalogKnown, f.check = isCatalogKnown || xid == f.check.XID, nil
	}
	switch {
	case isCatalogKnown && f.isMarked:
		f.isMarked, f.isMarkCurrent = false, false
		return description.EncodeFileMarkEnd()
	case !isCatalogKnown && !f.isMarkCurrent:
		if !f.isMarked {
			f.checkDueTime = time.Now().Add(fileCheckDelay)
		}
		f.isMarked, f.isMarkCurrent = true, true
		return description.EncodeFileMark(xid)
	}
	return nil
}
