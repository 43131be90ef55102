package description

import (
	"strings"
)

// ColumnStorage reveals an ALTER COLUMN TYPE that has converted the values and kept the type. That command writes an equal
// pg_attribute row, gives the table a new file and rebuilds its indexes. VACUUM FULL, CLUSTER and TRUNCATE write that row only to change it.
type ColumnStorage struct {
	Xmin, File  uint32
	OtherFields string
	// Cmin tells apart the versions that one transaction has written. It is nil if the row has an xmax, because an update overwrites it.
	Cmin *uint32
	// TOAST and Default are the OIDs of the TOAST table and of the column's default, or 0. Of those commands, only a conversion replaces them.
	TOAST, Default uint32
	// Options is a hash of the fields that only DDL changes, or 0 if it is unknown.
	Options int32
	// IsRebuilt is set by an audit if the writer of the row, a later one, or one since the previous audit has also written those of the table's indexes.
	IsRebuilt bool
	// PrecedesRewrite is set if that writer has written the pg_class rows of the table and its indexes later.
	// A conversion clears atthasmissing before it rewrites the table, and the other commands afterwards.
	// It is nil if other transactions have replaced all those rows, and the primary has a pgoutput slot.
	PrecedesRewrite *bool
}

// minClusterCommandID is a lower bound of the command ID with which VACUUM FULL and CLUSTER clear a missing value.
// They have created, filled, swapped and dropped a transient table by then.
const minClusterCommandID = 4

// IsConvertedSince compares s with the description that the transaction writer has last changed. An earlier release's GRANT describes no storage.
func (s ColumnStorage) IsConvertedSince(stored ColumnStorage, writer uint64) bool {
	if s.TOAST != 0 && s.TOAST == stored.TOAST || s.Default != 0 && s.Default == stored.Default {
		return false
	}
	hasNewParts := s.TOAST != 0 && stored.TOAST != 0 && s.TOAST != stored.TOAST || stored.Default != 0 && s.Default != stored.Default
	hasNewOptions := stored.Options != 0 && s.Options != 0 && s.Options != stored.Options
	hasMissingValue, parentCount, privilegesHash := s.splitOtherFields()
	hadMissingValue, storedParentCount, storedPrivilegesHash := stored.splitOtherFields()
	// A description without Options is from release 76adb19, whose File can precede any number of audited rewrites.
	mayBeFromReassign := stored.Options == 0 && stored.File != 0 && privilegesHash != storedPrivilegesHash
	isFromEarlierRelease := stored.Options == 0 || s.Options == 0
	mayBeFromDetach := isFromEarlierRelease && parentCount != storedParentCount // Its DETACH PARTITION describes no column.
	mayFollowRewrite := isFromEarlierRelease
	if s.PrecedesRewrite != nil {
		mayFollowRewrite = !*s.PrecedesRewrite
	}
	mayBeFromCluster := hadMissingValue && !hasMissingValue && mayFollowRewrite && !hasNewParts && !hasNewOptions && (s.Cmin == nil || *s.Cmin >= minClusterCommandID)
	isUnexplained := !mayBeFromDetach && !mayBeFromCluster && !mayBeFromReassign
	return s.IsRebuilt && s.File != stored.File && isUnexplained && (s.Xmin != stored.Xmin && s.Xmin != uint32(writer) || s.IsFromLaterCommand(stored))
}

// splitOtherFields returns atthasmissing, attinhcount and the hash of attacl.
func (s ColumnStorage) splitOtherFields() (hasMissingValue bool, parentCount, privilegesHash string) {
	flag, rest, _ := strings.Cut(s.OtherFields, " ")
	parentCount, privilegesHash, _ = strings.Cut(rest, " ")
	return flag == "t", parentCount, privilegesHash
}

// IsFromLaterCommand reports whether the transaction that wrote the stored version has replaced it with s.
func (s ColumnStorage) IsFromLaterCommand(stored ColumnStorage) bool {
	return s.Xmin == stored.Xmin && s.Cmin != nil && stored.Cmin != nil && *s.Cmin > *stored.Cmin
}
