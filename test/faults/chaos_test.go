// Package faults_test checks the promises on real processes while nodes fail.
package faults_test

import (
	"log/slog"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/lab/chaos"
	"slipstream/internal/lab/checker"
	"slipstream/internal/storefiles"
)

// minSharedCPUCount is the number of CPUs from which a run shares them with other tests. Its load has a fixed rate.
const minSharedCPUCount = 8

// exclusiveRunMutex separates the parallel subtests of one test below minSharedCPUCount.
var exclusiveRunMutex sync.Mutex

func allowParallelRun(t *testing.T) {
	if runtime.NumCPU() >= minSharedCPUCount {
		t.Parallel()
	}
}

// generalFaultKinds is explicit, and in a fixed order, because a seed draws other faults from any other list.
var generalFaultKinds = []string{
	"replica-kill", "replica-restart", "replica-pause", "replica-partition", "replica-empty-disk", "replica-old-disk", "replica-damaged-disk",
	"store-kill", "store-pause", "backend-kill", "backend-pause", "backend-hang", "recovery-hang",
	"relay-kill", "relay-restart", "relay-pause", "relay-partition", "relay-empty-disk", "relay-old-disk", "relay-damaged-disk", "relay-lost-slot",
	"primary-kill", "primary-restart", "primary-pause", "primary-partition",
	"crash-before-prepare", "crash-after-prepare", "crash-after-decision", "crash-after-commit-prepared", "crash-before-pending-commit", "crash-before-publish",
	"crash-mid-spill", "crash-after-shadow-creation", "crash-after-table-action", "crash-before-shadow-drop", "crash-before-table-ready",
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	allowParallelRun(t)
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		runChaos(t, chaos.Options{Source: source, Seed: map[string]uint64{"pgoutput": 1, "wal": 2}[source], FaultCount: 10, Kinds: generalFaultKinds})
	})
}

func TestPromisesHoldWhenMemoryIsLost(t *testing.T) {
	allowParallelRun(t)
	if kind, reason := storefiles.Choose(".", 3, 0); kind != storefiles.Memory {
		t.Skip(reason)
	}
	runChaos(t, chaos.Options{Seed: 3, FaultCount: 6, StoreMedium: storefiles.Memory, Kinds: []string{"replica-lost-memory", "store-kill", "crash-*-image*", "crash-after-restore"}})
}

func TestPromisesHoldWhenResumableWorkIsInterrupted(t *testing.T) {
	allowParallelRun(t)
	runChaos(t, chaos.Options{Source: "auto", Seed: 8, FaultCount: 3, ReplicaCount: 3, RecoveryTimeout: clustertest.Timeout,
		Kinds: []string{"crash-after-copy-record", "crash-mid-clone", "crash-after-manifest"}})
}

func TestPromisesHoldAcrossPromotions(t *testing.T) {
	allowParallelRun(t)
	runChaos(t, chaos.Options{Source: "auto", Seed: 4, FaultCount: 3, HasStandby: true, FollowingRelayCount: 1, Kinds: []string{"primary-*over"}})
}

func TestPromisesHoldAcrossRestoreAndReturnOfPrimary(t *testing.T) {
	allowParallelRun(t)
	runChaos(t, chaos.Options{
		Source: "auto", Seed: 5, FaultCount: 2, HasStandby: true, Kinds: []string{"primary-restore", "primary-return"}, RecoveryTimeout: clustertest.Timeout,
	})
}

func TestPromisesHoldThroughRouters(t *testing.T) {
	allowParallelRun(t)
	runChaos(t, chaos.Options{Source: "auto", Seed: 6, FaultCount: 7, RouterCount: 1,
		Kinds: []string{"router-*", "replica-kill", "replica-pause", "replica-partition", "store-kill"}})
}

func TestPromisesHoldForWritesThroughRouters(t *testing.T) {
	allowParallelRun(t)
	runChaos(t, chaos.Options{Source: "auto", Seed: 7, FaultCount: 3, RouterCount: 1, WritingRouterCount: 1,
		Kinds: []string{"primary-kill", "router-partition", "replica-kill"}})
}

// runChaos judges no delay if options.RecoveryTimeout is set.
func runChaos(t *testing.T, options chaos.Options) {
	if runtime.NumCPU() < minSharedCPUCount {
		exclusiveRunMutex.Lock()
		defer exclusiveRunMutex.Unlock()
	}
	// Not t.TempDir: a failed run keeps its history and logs.
	directory, err := os.MkdirTemp("", "slipstream-chaos-")
	if err != nil {
		t.Fatal(err)
	}
	options.OutputDirectory, options.Executable, options.Logger = directory, clustertest.BuildExecutable(t), slog.New(slog.NewTextHandler(t.Output(), nil))
	options.Load, options.RelayCount, options.ReplicaCount, options.MaxFaultDuration, options.WarmUp = 0.2, 2, max(options.ReplicaCount, 2), 3*time.Second, 2*time.Second
	options.JobRowCount, options.JobPause, options.ExcusesStoreCrashes = 10_000, 3*time.Second, true
	ignoresDelays := options.RecoveryTimeout != 0
	// The checker bounds each recovery, so the run's own timeout only has to outlast the host stalls.
	options.ExcusesHostStalls, options.RecoveryTimeout = true, clustertest.Timeout
	report, err := chaos.Run(t.Context(), options)
	if report != nil {
		var text strings.Builder
		report.Print(&text)
		t.Log(text.String())
		report.Violations = slices.DeleteFunc(report.Violations, func(violation checker.Violation) bool { return violation.IsDelay && ignoresDelays })
	}
	if err != nil || len(report.Violations) > 0 || report.FaultCount == 0 {
		failureTime := time.Now()
		if report != nil && len(report.Violations) > 0 {
			failureTime = report.Run.StartedAt.Add(report.Violations[0].Time)
		}
		t.Fatalf("the run with seed %d failed (error: %v); its history and logs are in %s\n%s", options.Seed, err, directory, chaos.FormatLogExcerpt(directory, failureTime))
	}
	if err := os.RemoveAll(directory); err != nil {
		t.Error(err)
	}
}
