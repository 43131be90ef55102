package description

import "strings"

// ColumnStorage reveals an ALTER COLUMN TYPE that has converted the values and kept the type. That command writes an equal
// pg_attribute row, gives the table a new file and rebuilds its indexes. VACUUM FULL, CLUSTER and TRUNCATE write that row only to change it.
type ColumnStorage struct {
	// Xmin and Address, which is a ctid or empty, identify the version of the row.
	Xmin    uint32
	Address string
	File    uint32
	// OtherFields has atthasmissing, attinhcount and the hash of attacl, separated by spaces.
	OtherFields string
	// TOAST and Default are the OIDs of the TOAST table and of the column's default, or 0. Of those commands, only a conversion replaces them.
	TOAST, Default uint32
	// Options is a hash of the fields that only DDL changes, or 0 if it is unknown.
	Options int32
	// IsRebuilt is set if the row, and the pg_class rows of the table and of all its indexes, were written since the previous audit.
	IsRebuilt bool
	// PrecedesRewrite is false if no conversion can precede a VACUUM FULL or CLUSTER unreported: all relays use the WAL source, which reports each.
	// The catalogs cannot tell, because other commands can leave the same rows.
	PrecedesRewrite *bool
}

// IsConvertedSince reports whether the column's values can have been converted between the descriptions stored and s.
func (s ColumnStorage) IsConvertedSince(stored ColumnStorage) bool {
	keepsParts := s.TOAST != 0 && s.TOAST == stored.TOAST || s.Default != 0 && s.Default == stored.Default
	return s.IsRebuilt && s.File != stored.File && s.IsOtherVersion(stored) && !keepsParts && !s.isClearedByCluster(stored)
}

// HasMissingValue returns atthasmissing.
func (s ColumnStorage) HasMissingValue() bool { return strings.HasPrefix(s.OtherFields, "t ") }

// IsOtherVersion reports whether s and stored describe different versions of the row.
func (s ColumnStorage) IsOtherVersion(stored ColumnStorage) bool {
	return s.Xmin != stored.Xmin || s.Address != "" && stored.Address != "" && s.Address != stored.Address
}

// isClearedByCluster reports whether VACUUM FULL or CLUSTER has removed the missing value, and nothing else has changed.
func (s ColumnStorage) isClearedByCluster(stored ColumnStorage) bool {
	storedFields, hadMissingValue := strings.CutPrefix(stored.OtherFields, "t ")
	hasNewParts := s.TOAST != 0 && stored.TOAST != 0 && s.TOAST != stored.TOAST || stored.Default != 0 && s.Default != stored.Default
	return hadMissingValue && s.OtherFields == "f "+storedFields && !hasNewParts && (stored.Options == 0 || s.Options == stored.Options) &&
		s.PrecedesRewrite != nil && !*s.PrecedesRewrite
}
