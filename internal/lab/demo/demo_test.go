package demo

import (
	"os"
	"strings"
	"testing"
	"time"

	"slipstream/internal/cluster/clustertest"
)

func TestOptionsFollowMachine(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		machine       Machine
		replicaCount  int
		bookingRate   float64
		shipmentCount int64
	}{
		{Machine{64, 128 << 30, 200e9}, 12, 40_000, 5_000_000},
		{Machine{32, 128 << 30, 6e9}, 12, 4000, 510_000},
		{Machine{16, 8 << 30, 200e9}, 2, 6500, 830_000},
		{Machine{2, 24 << 30, 50e9}, 2, 2500, 310_000},
	} {
		options, err := NewOptions(test.machine)
		if err != nil || options.ReplicaCount != test.replicaCount || options.BookingRate != test.bookingRate || options.Dataset.ShipmentCount != test.shipmentCount {
			t.Errorf("expected %+v, but got %d replicas, %.0f bookings/s and %d shipments (%v)", test, options.ReplicaCount, options.BookingRate, options.Dataset.ShipmentCount, err)
		}
	}
}

func TestDemoShowsReplicasVerifiesAndCleansUp(t *testing.T) {
	options, err := NewOptions(Machine{CPUCount: 1, MemoryBytes: 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	options.Executable = clustertest.BuildExecutable(t)
	options.PrimarySettings, options.StoreSettings = clustertest.GetSmallPrimarySettings(nil), clustertest.GetSmallSettings(nil)
	options.Dataset.CustomerCount, options.WarmUp, options.Margin, options.Duration = 1000, 0, time.Second, time.Second
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)

	var output strings.Builder
	if err := Run(t.Context(), options, Display{Output: &output, IsTerminal: true}); err != nil {
		t.Fatalf("%v\n%s", err, output.String())
	}
	for _, expected := range []string{"psql 'postgres://", "spilled MiB", "replica-1", "equal the primary's on 2 replicas"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output.String())
		}
	}
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the demo left %v behind (%v)", entries, err)
	}
}
