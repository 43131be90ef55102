package chaos

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"slipstream/internal/lab/checker"
	"slipstream/internal/lab/workload"
	"slipstream/internal/postgres/pgtest"
)

func newSmallFreightOptions() *FreightOptions {
	return &FreightOptions{
		Dataset: workload.Dataset{ShipmentCount: 200, CustomerCount: 1000}, BookingRate: 200, RebillPause: 200 * time.Millisecond,
		ClientCount: 2, DashboardCount: 1, QueryInterval: 10 * time.Millisecond, DashboardInterval: 10 * time.Millisecond,
	}
}

// TestFreightRecordsWrongReplica uses a second server, on which a rebill is half applied, as the replica.
func TestFreightRecordsWrongReplica(t *testing.T) {
	t.Parallel()
	const replica = "replica-0"
	path := filepath.Join(t.TempDir(), historyFileName)
	recording, err := createRecording(path, Options{Seed: 1, Freight: newSmallFreightOptions()})
	if err != nil {
		t.Fatal(err)
	}
	dsnByNode := map[string]string{}
	for _, node := range []string{checker.PrimaryNode, replica} {
		dsnByNode[node] = pgtest.StartPrimary(t, nil).TCPDSN()
		if err := recording.freight.workload.Create(t.Context(), dsnByNode[node], 1, false); err != nil {
			t.Fatal(err)
		}
	}
	if err := workload.Exec(t.Context(), dsnByNode[replica], "UPDATE freight.shipment SET tariff_version = 1 WHERE number % 2 = 0"); err != nil {
		t.Fatal(err)
	}
	if err := recording.freight.recordChecksums(t.Context(), dsnByNode); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer recording.close()
	defer recording.observers.Wait()
	defer cancel()
	recording.observers.Go(func() { recording.freight.runClients(ctx, replica, dsnByNode[replica]) })

	var history *checker.History
	for _, kind := range []string{"count", "lookup", "dashboard"} {
		pgtest.WaitUntil(t, "the history has a wrong answer of kind "+kind, func() bool {
			history = readOpenHistory(t, recording.recorder)
			return slices.ContainsFunc(history.FreightReads, func(read checker.FreightRead) bool { return read.Kind == kind && read.WrongAnswer != "" })
		})
	}
	first, second := history.FreightChecksums[0].Tables, history.FreightChecksums[1].Tables
	if first["freight.shipment"] == second["freight.shipment"] || first["freight.customer"] != second["freight.customer"] {
		t.Errorf("checksums = %v and %v, expected them to differ only in freight.shipment", first, second)
	}
}

func readOpenHistory(t *testing.T, recorder *recorder) *checker.History {
	t.Helper()
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	if err := recorder.buffer.Flush(); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(recorder.file.Name())
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	history, err := checker.ReadHistory(file)
	if err != nil {
		t.Fatal(err)
	}
	return history
}
