// Package faults_test checks the promises on real processes while nodes fail.
package faults_test

import (
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/lab/chaos"
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		// Not t.TempDir: a failed run keeps its history and logs.
		directory, err := os.MkdirTemp("", "slipstream-chaos-")
		if err != nil {
			t.Fatal(err)
		}
		options := chaos.Options{
			OutputDirectory: directory, Executable: clustertest.BuildExecutable(t), Source: source,
			Seed: map[string]uint64{"pgoutput": 1, "wal": 2}[source], Load: 0.2, RelayCount: 2, ReplicaCount: 2,
			FaultCount: 10, MaxFaultDuration: 3 * time.Second, WarmUp: 2 * time.Second,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}
		report, err := chaos.Run(t.Context(), options)
		if report != nil {
			var text strings.Builder
			report.Print(&text)
			t.Log(text.String())
		}
		if err != nil || len(report.Violations) > 0 || report.FaultCount == 0 {
			t.Fatalf("the run with seed %d failed (error: %v); its history and logs are in %s", options.Seed, err, directory)
		}
		if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
}
