package checker

import "fmt"

// checkPrefix checks P1: every table that a read returned equals the primary's table at the position
// that the read reported, and that position holds no transaction that began after the read ended.
func checkPrefix(history *History, oracle *oracle) []Violation {
	var violations violationList
	for _, read := range history.Reads {
		if read.Node == PrimaryNode {
			continue
		}
		if read.Position == 0 {
			if len(read.Digests) > 0 {
				violations.add(Prefix, read.Node, read.End, "the read returned rows but no position")
			}
			continue
		}
		if mismatch := findMismatch(read, oracle); mismatch != "" {
			violations.add(Prefix, read.Node, read.End, "%s", mismatch)
		}
		if oracle.includesWriteAfter(read.Position, read.End+1) {
			violations.add(Prefix, read.Node, read.End, "position %s includes a transaction that began after the read ended", read.Position)
		}
	}
	return violations
}

// findMismatch describes the first table of read that differs from the oracle, or returns "".
func findMismatch(read Read, oracle *oracle) string {
	commitCount := oracle.countCommits(read.Position)
	for _, table := range allTables {
		actual, wasRead := read.Digests[table]
		if expected := oracle.digests[table][commitCount]; wasRead && actual != expected {
			return fmt.Sprintf("table %s at position %s is %+v, expected %+v; %s",
				table, read.Position, actual, expected, describeNearestMatch(oracle, table, actual, commitCount))
		}
	}
	return ""
}

// describeNearestMatch distinguishes a wrongly reported position from a state that never existed.
func describeNearestMatch(oracle *oracle, table Table, actual Digest, commitCount int) string {
	digests := oracle.digests[table]
	for distance := 1; distance < len(digests); distance++ {
		for _, offset := range []int{-distance, distance} {
			if index := commitCount + offset; index >= 0 && index < len(digests) && digests[index] == actual {
				return fmt.Sprintf("the primary had that content %+d commits from there", offset)
			}
		}
	}
	return "the primary never had that content"
}
