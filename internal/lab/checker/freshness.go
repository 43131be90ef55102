package checker

// checkFreshness checks P4. A read that demanded max_staleness d and began at t includes every commit
// that was acknowledged before t-d. A read that demanded min_lsn includes the write that preceded it.
// All times come from the recording process's clock, so the nodes' clocks play no part.
func checkFreshness(history *History, oracle *oracle) []Violation {
	var violations violationList
	for _, read := range history.Reads {
		if read.Position == 0 {
			continue
		}
		if lag := oracle.getLag(read.Position, read.Start); read.MaxStaleness > 0 && lag > read.MaxStaleness {
			violations.add(Freshness, read.Node, read.End, "a read with max_staleness=%s got position %s, which was %s stale when the read began",
				read.MaxStaleness, read.Position, lag)
		}
		if written := oracle.positions[read.AfterTransaction]; read.MinLSN != 0 && read.Position < written {
			violations.add(Freshness, read.Node, read.End, "a read with min_lsn=%s got position %s, which lacks transaction %d at %s",
				read.MinLSN, read.Position, read.AfterTransaction, written)
		}
	}
	return violations
}
