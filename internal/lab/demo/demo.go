// Package demo runs the freight workload on a local cluster and shows the replicas live.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/bench"
)

const (
	// diskBytesPerShipment covers one server's table, indexes, old row versions and WAL, and its bookings at the same scale.
	diskBytesPerShipment = 900
	// plainFrameInterval is the number of updates per table when the output is not a terminal.
	plainFrameInterval = 5
)

// Machine is what a demo may use.
type Machine struct {
	CPUCount                   int
	MemoryBytes, FreeDiskBytes int64
}

// NewOptions scales the full load to a machine. 32 CPUs, 48 GiB of memory and 60 GB of disk get all of it.
func NewOptions(machine Machine) (bench.Options, error) {
	options, err := bench.NewOptions("full")
	if err != nil {
		return bench.Options{}, err
	}
	scale := min(float64(machine.CPUCount)/32, float64(machine.MemoryBytes)/(48<<30), 1)
	options.Scenario, options.RouterCount = bench.DefaultScenario, 1
	options.ReplicaCount = max(2, int(float64(options.ReplicaCount)*scale))
	scale = min(scale, float64(machine.FreeDiskBytes)/float64(options.Dataset.ShipmentCount*diskBytesPerShipment*int64(options.ReplicaCount+1)))
	options.BookingRate = max(500, float64(int(options.BookingRate*scale/500)*500))
	options.Dataset.ShipmentCount = max(10_000, int64(float64(options.Dataset.ShipmentCount)*scale/10_000)*10_000)
	options.ClientCount = max(3, int(float64(options.ClientCount)*scale))
	if machine.CPUCount < 8 {
		options.ProbeInterval *= 4
	}
	options.WarmUp = 2 * time.Second
	return options, options.Dataset.Validate()
}

// Display describes the output of a demo.
type Display struct {
	Output io.Writer
	// IsTerminal redraws one table in place.
	IsTerminal bool
	// Hold keeps the cluster running after the report, until the context ends.
	Hold bool
}

// Run runs the demo. It returns an error unless every answer was right and every replica ended equal to the primary.
func Run(ctx context.Context, options bench.Options, display Display) error {
	output := display.Output
	fmt.Fprintf(output, "Starting a primary, a relay, a router and %d replicas. The load is %.0f bookings/s and one transaction that reprices %d shipments.\n",
		options.ReplicaCount, options.BookingRate, options.Dataset.ShipmentCount)
	view := &liveView{Display: display}
	result, err := bench.Run(ctx, options, bench.Observer{
		Logger: slog.New(messageHandler{slog.NewTextHandler(view, nil), view}),
		OnReady: func(manifest cluster.Manifest) {
			fmt.Fprintf(view, "\nRead through the router from another terminal (--hold keeps the cluster after the run):\n  psql '%s' -c 'SELECT count(*), slipstream.position() FROM freight.booking'\n\n", manifest.Routers[0].DSN)
		},
		OnProgress: view.draw,
		OnResult: func(result *bench.Result) {
			fmt.Fprintln(view)
			result.WriteReport(view)
			if display.Hold {
				fmt.Fprintln(view, "\nThe cluster is still running. Interrupt to remove it.")
				<-ctx.Done()
			}
		},
	})
	switch {
	case err != nil && ctx.Err() != nil:
		return errors.New("interrupted")
	case err != nil:
		return err
	case len(result.Failures) > 0:
		return fmt.Errorf("%d checks failed", len(result.Failures))
	}
	fmt.Fprintln(output, "Every answer was right. The cluster has been stopped.")
	return nil
}

// messageHandler prints only the message of an informational record, and other records in full.
type messageHandler struct {
	slog.Handler
	output io.Writer
}

func (h messageHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level != slog.LevelInfo {
		return h.Handler.Handle(ctx, record)
	}
	_, err := fmt.Fprintf(h.output, "%s ...\n", record.Message)
	return err
}
