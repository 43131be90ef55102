package chaos

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/checker"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/storefiles"
	"slipstream/internal/testsupport"
)

// TestOracleMatchesPrimaryAcrossCrashes checks the oracle without the product: after a crash and a restart
// under load, the state computed from what the clients sent must equal the primary's.
func TestOracleMatchesPrimaryAcrossCrashes(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartPrimary(t, map[string]string{"deadlock_timeout": "200ms"})
	directory := t.TempDir()
	recording, err := createRecording(filepath.Join(directory, historyFileName), Options{Seed: 1, Load: 4, JobRowCount: 6000, Freight: newSmallFreightOptions()})
	if err != nil {
		t.Fatal(err)
	}
	if err := recording.preparePrimary(t.Context(), primary.TCPDSN(), false); err != nil {
		t.Fatal(err)
	}
	if err := recording.start(t.Context(), cluster.Manifest{}); err != nil {
		t.Fatal(err)
	}
	waitForTransactions := func() {
		target := recording.writeLog.lastTransactionID.Load() + 2000
		pgtest.WaitUntil(t, "the writers make progress", func() bool { return recording.writeLog.latest.Load().transactionID > target })
	}
	for _, stop := range []func(){primary.Kill, primary.Stop} {
		waitForTransactions()
		fault := checker.Fault{Kind: "primary-crash", Node: checker.PrimaryNode, Start: recording.now()}
		stop()
		if err := primary.Start(t.Context()); err != nil {
			t.Error(err)
		}
		fault.End = recording.now()
		recording.record(checker.Event{Fault: &fault})
	}
	waitForTransactions()
	waitForWholeWorkload(t, recording)
	if err := recording.finish(context.Background()); err != nil {
		t.Fatal(err)
	}
	if err := recording.close(); err != nil {
		t.Fatal(err)
	}
	report, err := CheckDirectory(directory, nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Violations) > 0 || report.Transactions[checker.Committed] < 1000 || report.Transactions[checker.Aborted] == 0 {
		t.Errorf("transactions = %v, violations = %+v; expected commits, aborts and no violation", report.Transactions, report.Violations)
	}
	if len(report.Jobs) < len(jobs)/2 {
		t.Errorf("committed jobs = %v, expected at least half of the %d kinds", report.Jobs, len(jobs))
	}
	if freight := report.Freight; freight.BookingRate == 0 || freight.Rebills[checker.Rebill] == 0 {
		t.Errorf("freight = %+v, expected bookings and rebills", freight)
	}
}

// waitForWholeWorkload waits until the history has commits, an abort, half of the job kinds, a rebill, and bookings after this call.
func waitForWholeWorkload(t *testing.T, recording *recording) {
	startTime := recording.now()
	pgtest.WaitUntil(t, "every part of the workload has run", func() bool {
		recording.mutex.Lock()
		flushErr := recording.buffer.Flush()
		content, readErr := os.ReadFile(recording.file.Name())
		recording.mutex.Unlock()
		history, err := checker.ReadHistory(bytes.NewReader(content))
		testsupport.RequireNoError(t, errors.Join(flushErr, readErr, err))
		outcomeCounts, jobKinds := map[checker.Outcome]int{}, map[string]bool{}
		for _, transaction := range history.Transactions {
			if outcomeCounts[transaction.Outcome]++; transaction.IsJob && transaction.Outcome == checker.Committed {
				jobKinds[transaction.Kind] = true
			}
		}
		var hasRebill, hasBookings bool
		for _, write := range history.FreightWrites {
			hasRebill = hasRebill || write.Kind == checker.Rebill && write.Failure == nil
			hasBookings = hasBookings || write.Kind == checker.Bookings && write.Count > 0 && write.Start > startTime
		}
		return outcomeCounts[checker.Committed] >= 1000 && outcomeCounts[checker.Aborted] > 0 && len(jobKinds) >= len(jobs)/2 && hasRebill && hasBookings
	})
}

func TestScheduleIsSeededAndCoversEveryKind(t *testing.T) {
	t.Parallel()
	options := Options{Seed: 7, RelayCount: 2, ReplicaCount: 4, RouterCount: 2, FaultCount: 500, MaxFaultDuration: time.Second, Tmpfs: true, HasStandby: true, StoreMedium: storefiles.Memory, Freight: &FreightOptions{}}
	first, err := buildSchedule(options)
	if err != nil {
		t.Fatal(err)
	}
	if second, _ := buildSchedule(options); !reflect.DeepEqual(first, second) {
		t.Error("the same seed gave two schedules")
	}
	kinds, faultCount := map[string]bool{}, 0
	for _, faults := range first {
		nodes := map[string]bool{}
		for _, fault := range faults {
			kinds[fault.kind.name], nodes[fault.node] = true, true
		}
		if faultCount += len(faults); len(nodes) != len(faults) {
			t.Errorf("a round has %d faults on %d nodes", len(faults), len(nodes))
		}
	}
	if faultCount != options.FaultCount || len(kinds) != len(faultKinds) {
		t.Errorf("%d faults of %d kinds, expected %d of %d", faultCount, len(kinds), options.FaultCount, len(faultKinds))
	}
	options.Kinds = []string{"relay-*", "misspelled"}
	if _, err := buildSchedule(options); err == nil || !strings.Contains(err.Error(), "misspelled") {
		t.Errorf("error = %v, expected one that names the unknown kind", err)
	}
}

func FuzzReadExternalFaults(f *testing.F) {
	f.Add(`{"kind": "power-loss", "node": "relay-0", "start": 1.5, "end": 2}`)
	f.Add(`{"kind": "power-loss", "node": "relay-0", "start": 3, "end": 2}`)
	f.Fuzz(func(t *testing.T, content string) {
		faults, _ := ReadExternalFaults(strings.NewReader(content))
		for _, fault := range faults {
			if fault.End < fault.Start {
				t.Errorf("accepted %+v, which ends before it starts", fault)
			}
		}
	})
}
