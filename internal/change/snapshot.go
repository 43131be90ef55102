package change

// Snapshot describes an ordinary snapshot of the primary, so that a relay can find its position.
type Snapshot struct {
	// The snapshot sees the top-level transactions whose ids precede NextXID and are not in Running.
	NextXID uint32   `json:"next_xid"`
	Running []uint32 `json:"running"`
	// After precedes the snapshot, which sees every commit through After unless its transaction is in Active.
	After  Position `json:"after"`
	Active []uint32 `json:"active"`
}
