package differential

import (
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

const (
	roundCount = 8
	// maxRefusedShare bounds the refusals among the queries that the standby answers.
	maxRefusedShare = 0.1
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first episode")
	seedCount = flag.Uint64("seeds", 2, "number of episodes on each source")
	hasFaults = flag.Bool("faults", false, "kill relays, replicas and stores between the statements")
)

func TestReplicasAnswerAsStandby(t *testing.T) { runEpisodes(t, (*episode).run) }

// runEpisodes calls run with an episode of each source and seed, and bounds their refusals.
func runEpisodes(t *testing.T, run func(*episode)) { runFirstEpisodes(t, *seedCount, run) }

func runFirstEpisodes(t *testing.T, episodeCount uint64, run func(*episode)) {
	testsupport.SkipIfShort(t)
	var mutex sync.Mutex
	var total tally
	t.Cleanup(func() {
		share := float64(total.refusalCount) / float64(total.refusalCount+total.equalCount)
		t.Logf("%d equal answers, %d of them with rows; %d errors on both servers; %d refusals (%.1f%%)", total.equalCount, total.nonEmptyCount, total.equalErrorCount, total.refusalCount, 100*share)
		if share > maxRefusedShare || 3*total.nonEmptyCount <= total.equalCount {
			t.Errorf("expected at most %.0f%% refusals, and rows in over a third of the answers", 100*maxRefusedShare)
		}
	})
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		for seed := *firstSeed; seed < *firstSeed+episodeCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				var replicaArguments []string
				if seed%2 == 0 {
					replicaArguments = []string{deferAllArgument}
				}
				e := startEpisode(t, source, seed, replicaArguments...)
				run(e)
				for reason, count := range e.refusalReasons {
					t.Logf("refused %d times: %s", count, reason)
				}
				mutex.Lock()
				defer mutex.Unlock()
				total.equalCount += e.equalCount
				total.nonEmptyCount += e.nonEmptyCount
				total.equalErrorCount += e.equalErrorCount
				total.refusalCount += e.refusalCount
			})
		}
	})
}

// run covers the three ways in which an object reaches a store: a seed from the primary, the change log, and a seed from a peer.
func (e *episode) run() {
	for _, template := range []string{"CREATE EXTENSION {extension} SCHEMA {schema}", "{create_table}", "{create_table}", "{insert}", "{insert}", "{insert}", "{create}"} {
		e.runStatement(template)
		e.runStatement(template)
	}
	for range 1 + e.random.IntN(3) {
		e.runRound()
	}
	e.addRelay()
	e.addReplica()
	e.compareServers()
	for round := range roundCount {
		e.runRound()
		e.compareServers()
		if round == roundCount-3 {
			e.addReplica()
		}
	}
	e.verifyReplicas()
}

// verifyReplicas accepts no missing object but an index that calls a user's function.
func (e *episode) verifyReplicas() {
	for index := range e.cluster.Replicas {
		for _, problem := range e.cluster.GetReplicaStatus(e.T, index).SchemaProblems {
			if !strings.HasSuffix(problem, "apply runs no user-defined code") {
				e.Errorf("replica %d lacks %s", index, problem)
			}
		}
	}
	if output, err := exec.CommandContext(e.Context(), clustertest.BuildExecutable(e.T), "verify", "--admin-url", e.cluster.Relays[0].AdminURL()).CombinedOutput(); err != nil {
		e.Errorf("verify: %v\n%s", err, output)
	}
}

func TestComparisonAcceptsOnlyEqualAnswersAndRefusals(t *testing.T) {
	rows, denied := answer{lines: []string{"id|", "1|"}}, answer{err: &pgconn.PgError{Code: "42501"}}
	counts := tally{refusalReasons: map[string]int{}}
	for _, pair := range [][2]answer{{rows, {lines: []string{"id|", "2|"}}}, {rows, {lines: []string{"id|", "1|", "1|"}}}, {rows, denied}, {denied, rows}, {denied, {err: errors.New("EOF")}}} {
		if counts.addComparison(pair[0], pair[1]) == "" {
			t.Errorf("%v was accepted for %v", pair[1], pair[0])
		}
	}
	if difference := counts.addComparison(rows, answer{err: &pgconn.PgError{Code: refusalSQLState}}); difference != "" || counts.refusalCount != 1 {
		t.Errorf("a refusal gave %q and was counted %d times", difference, counts.refusalCount)
	}
}
