package checker

import (
	"slices"
	"strings"
)

// checkReadErrors checks the reasons for which reads failed:
//   - P1: no relation, column or function is ever missing, as no committed state lacks one;
//   - without a fault, a read fails only because the replica is stale, or because of DDL on a relation that it reads, or of a TypeChange.
func checkReadErrors(history *History, oracle *oracle, episodes map[string][]episode) []Violation {
	var violations violationList
	for _, node := range history.Run.Replicas {
		damages, faults := listDamagePeriods(history, node), history.listFaultsAffecting(node)
		typeChanges := listTypeChangePeriods(history, oracle, node)
		mayBeInFirstSeed := history.Run.Source == ExternalSource
		for _, read := range history.listReads(node) {
			mayBeInFirstSeed = mayBeInFirstSeed && read.Failure != nil
			if read.Failure == nil || slices.ContainsFunc(damages, func(damage period) bool { return damage.contains(read.End) }) {
				continue
			}
			code := read.Failure.SQLState
			// A session learns of the loss of its connection only at its next read.
			isLostConnection := (code == "" || strings.HasPrefix(code, "57P")) && overlapsAny(faults, 0, read.End)
			switch {
			case code == "57P03" && mayBeInFirstSeed:
			case code == "42883" && read.UsesNewFunction && oracle.positions[read.AfterTransaction] == 0: // The primary has lost that commit.
			case slices.Contains([]string{"42P01", "42703", "42883"}, code):
				violations.add(Prefix, node, read.End, "a read found no such object: %s", read.Failure.Message)
			case code == "72000" || (code == "40001" || code == "55000") && read.HasDDLTables || isLostConnection:
			case code == "40001" && slices.ContainsFunc(typeChanges, func(p period) bool { return p.start <= read.End && read.Start <= p.end }):
			case !overlapsEpisode(episodes, []string{node}, read.Start, read.End, acceptEveryEpisode):
				violations.add(ReadErrors, node, read.End, "a read failed without a fault or DDL on its tables: %s", read.Failure.Message)
			}
		}
	}
	return violations
}

// checkReaderDeadlocks checks that no reader deadlocks with apply without a fault.
// A read cannot show that: the gateway reports a deadlock as 40001, or repeats the query.
func checkReaderDeadlocks(history *History, episodes map[string][]episode) []Violation {
	var violations violationList
	for _, node := range history.Run.Replicas {
		for _, sample := range listIncrements(history.listSamples(node), func(sample Sample) int64 { return sample.ReaderDeadlocks }) {
			if !overlapsEpisode(episodes, []string{node}, sample.Start, sample.End, acceptEveryEpisode) {
				violations.add(ReadErrors, node, sample.End, "a reader deadlocked with apply without a fault")
			}
		}
	}
	return violations
}

// listTypeChangePeriods returns the periods from the COMMIT statement of each committed TypeChange until node showed it.
func listTypeChangePeriods(history *History, oracle *oracle, node string) (periods []period) {
	samples := history.listSamples(node)
	for _, transaction := range history.Transactions {
		position := oracle.positions[transaction.ID]
		if position == 0 || !transaction.hasOperation(TypeChange) {
			continue
		}
		start, end := max(transaction.Start, transaction.CommitStart), never
		if index := slices.IndexFunc(samples, func(sample Sample) bool { return sample.End > start && sample.Visible >= position }); index >= 0 {
			end = samples[index].End
		}
		periods = append(periods, period{start, end})
	}
	return periods
}

// listDamagePeriods returns the periods from each fault of a replica's disk until it had noticed the damage, which its next seed shows.
func listDamagePeriods(history *History, node string) (periods []period) {
	seeds := listSeeds(history.listSamples(node))
	for _, fault := range history.Faults {
		if index := slices.IndexFunc(seeds, func(seed Sample) bool { return seed.End > fault.Start }); index >= 0 && fault.Node == node && fault.LosesData {
			periods = append(periods, period{fault.Start, seeds[index].End + StallBound})
		}
	}
	return periods
}
