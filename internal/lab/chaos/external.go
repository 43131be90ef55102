package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/datadir"
	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

const maxFaultFileBytes = 16 << 20

// Observe runs the load against the deployment in manifest for duration and then until every node has
// caught up, and records the history. The primary's database must be a scratch one: Observe creates its tables there.
func Observe(ctx context.Context, options Options, manifest cluster.Manifest, duration time.Duration) error {
	options.RelayCount, options.ReplicaCount, options.Source = len(manifest.Relays), len(manifest.Replicas), checker.ExternalSource
	recording, err := options.startRecording()
	if err != nil {
		return err
	}
	if err := recording.preparePrimary(ctx, manifest.Primary.DSN, true); err != nil {
		return errors.Join(err, recording.close())
	}
	if err = recording.start(ctx, manifest); err == nil {
		options.Logger.Info("the load is running; faults may begin", "duration", duration)
		notify.Sleep(ctx, duration)
		err = recording.waitUntilRecovered(ctx)
	}
	return errors.Join(err, recording.finish(ctx), recording.close())
}

// ExternalFault is a fault that was injected from outside. Start and End are Unix times in seconds,
// by the clock of the machine that recorded the history.
type ExternalFault struct {
	Kind string `json:"kind"`
	// Node is "primary", "relay-N" or "replica-N", where N is the index in the manifest.
	Node      string  `json:"node"`
	Start     float64 `json:"start"`
	End       float64 `json:"end"`
	LosesData bool    `json:"loses_data"`
}

// ReadExternalFaults parses a sequence of JSON objects.
func ReadExternalFaults(reader io.Reader) ([]ExternalFault, error) {
	decoder := json.NewDecoder(io.LimitReader(reader, maxFaultFileBytes))
	decoder.DisallowUnknownFields()
	var faults []ExternalFault
	for {
		var fault ExternalFault
		switch err := decoder.Decode(&fault); {
		case errors.Is(err, io.EOF):
			return faults, nil
		case err != nil:
			return nil, fmt.Errorf("fault %d: %w", len(faults)+1, err)
		case fault.Kind == "" || fault.End < fault.Start:
			return nil, fmt.Errorf("fault %d has kind %q, start %f and end %f", len(faults)+1, fault.Kind, fault.Start, fault.End)
		}
		faults = append(faults, fault)
	}
}

// CheckDirectory checks the history in an output directory, with externalFaults added, and writes report.json there.
func CheckDirectory(directory string, externalFaults []ExternalFault) (*checker.Report, error) {
	file, err := os.Open(filepath.Join(directory, historyFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	history, err := checker.ReadHistory(file)
	if err != nil {
		return nil, err
	}
	nodes := slices.Concat([]string{checker.PrimaryNode}, history.Run.Relays, history.Run.Replicas)
	convertTime := func(unixSeconds float64) checker.Time {
		return time.UnixMicro(int64(unixSeconds * 1e6)).Sub(history.Run.StartedAt)
	}
	for _, external := range externalFaults {
		fault := checker.Fault{Kind: external.Kind, Node: external.Node, Start: convertTime(external.Start), End: convertTime(external.End), LosesData: external.LosesData}
		if !slices.Contains(nodes, fault.Node) || fault.Start < 0 || fault.End > history.LoadEnd {
			return nil, fmt.Errorf("fault %+v is not on one of %v, or not within the %s of load", fault, nodes, history.LoadEnd)
		}
		history.Faults = append(history.Faults, fault)
	}
	report, err := checker.Check(history)
	if err != nil {
		return nil, err
	}
	return report, datadir.WriteJSON(filepath.Join(directory, "report.json"), report)
}
