package statement

// snapshotFreeKeywords start the commands that take no snapshot and do not end a transaction block.
var snapshotFreeKeywords = makeSet("lock set reset show savepoint release begin start listen unlisten notify checkpoint")

// GetSnapshotFreePrefixSize returns the offset of the first statement of sql that may take a snapshot, or len(sql) if there is none.
// It returns 0 unless a LOCK or a SET TRANSACTION precedes that offset, whose effect depends on running before the transaction's first snapshot.
func GetSnapshotFreePrefixSize(sql string, dialect Dialect) int {
	size, mustPrecedeSnapshot := len(sql), false
	for s := NewScanner(sql, dialect); s.HasNext(); s.skipStatement() {
		if s.current.kind != tokenWord || !snapshotFreeKeywords[LowerASCII(s.current.text)] {
			size = s.current.offset
			break
		}
		lookahead := s
		command := lookahead.classify()
		mustPrecedeSnapshot = mustPrecedeSnapshot || s.current.isWord("lock") || command.HasIsolationLevel
		if lookahead = s; lookahead.acceptWords("set") && lookahead.current.isWord("transaction") {
			mustPrecedeSnapshot = true
		}
	}
	if !mustPrecedeSnapshot {
		return 0
	}
	return size
}
