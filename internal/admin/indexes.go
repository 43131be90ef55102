package admin

import "time"

// IndexState classifies an index in an IndexReport.
type IndexState string

// The states of an index. A partitioned index has the first one that any of its partitions' indexes has.
const (
	// IndexRequired cannot be excluded.
	IndexRequired IndexState = "required"
	// IndexUsed has been scanned by a reader.
	IndexUsed IndexState = "used"
	// IndexUncertain has been scanned, but apply can also find rows through it.
	IndexUncertain IndexState = "uncertain"
	// IndexUnused is maintained, and has not been scanned.
	IndexUnused IndexState = "unused"
	// IndexMissing has yet to be built or cannot be, or its table is not ready.
	IndexMissing IndexState = "missing"
	// IndexExcluded matches --exclude-index.
	IndexExcluded IndexState = "excluded"
)

// IndexUsage describes an index, or a partitioned one together with those of the partitions.
type IndexUsage struct {
	// Name has the form schema.index. That of a replica-only index is its statement.
	Name          string     `json:"name"`
	IsReplicaOnly bool       `json:"replica_only,omitempty"`
	State         IndexState `json:"state"`
	// Reason is set for IndexRequired.
	Reason string `json:"reason,omitempty"`
	// MatchesPattern is set if --exclude-index has a pattern for it, or for the index of one of its partitions.
	MatchesPattern bool  `json:"matches_pattern,omitempty"`
	Bytes          int64 `json:"bytes"`
	// ScanCount includes apply's lookups unless State is IndexUsed.
	ScanCount int64 `json:"scans"`
}

// IndexReport says which indexes a replica's readers use.
type IndexReport struct {
	// Since is the time from which scans are counted, for the indexes that existed then.
	Since time.Time `json:"since"`
	// Indexes begins with the largest.
	Indexes []IndexUsage `json:"indexes"`
	// UnmatchedPatterns are those of --exclude-index that match no index.
	UnmatchedPatterns []string `json:"unmatched_patterns,omitempty"`
}
