package checker

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
)

// FormatVersion is the version of the history file: JSON lines, one Event each, the first a Run.
const FormatVersion = 1

const maxEventBytes = 16 << 20

// Event is one line of a history file. Exactly one field is set.
type Event struct {
	Run           *Run           `json:"run,omitempty"`
	Transaction   *Transaction   `json:"transaction,omitempty"`
	Commit        *Commit        `json:"commit,omitempty"`
	Read          *Read          `json:"read,omitempty"`
	Sample        *Sample        `json:"sample,omitempty"`
	PrimarySample *PrimarySample `json:"primary_sample,omitempty"`
	Fault         *Fault         `json:"fault,omitempty"`
	Exit          *Exit          `json:"exit,omitempty"`
	Promotion     *Promotion     `json:"promotion,omitempty"`
	HostStall     *HostStall     `json:"host_stall,omitempty"`
	LoadEnd       Time           `json:"load_end,omitempty"`

	RoutedWrite *RoutedWrite `json:"routed_write,omitempty"`
	RoutedRow   *RoutedRow   `json:"routed_row,omitempty"`

	FreightWrite     *FreightWrite     `json:"freight_write,omitempty"`
	FreightRead      *FreightRead      `json:"freight_read,omitempty"`
	FreightChecksums *FreightChecksums `json:"freight_checksums,omitempty"`

	Migration     *Migration     `json:"migration,omitempty"`
	DashboardRead *DashboardRead `json:"dashboard_read,omitempty"`
}

// ReadHistory parses a history file.
func ReadHistory(reader io.Reader) (*History, error) {
	history := &History{}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxEventBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		var event Event
		if err := json.Unmarshal(scanner.Bytes(), &event); err != nil {
			return nil, fmt.Errorf("history line %d: %w", lineNumber, err)
		}
		switch {
		case event.Run != nil:
			history.Run = *event.Run
		case event.Transaction != nil:
			history.Transactions = append(history.Transactions, *event.Transaction)
		case event.Commit != nil:
			history.Commits = append(history.Commits, *event.Commit)
		case event.Read != nil:
			history.Reads = append(history.Reads, *event.Read)
		case event.Sample != nil:
			history.Samples = append(history.Samples, *event.Sample)
		case event.PrimarySample != nil:
			history.PrimarySamples = append(history.PrimarySamples, *event.PrimarySample)
		case event.Fault != nil:
			history.Faults = append(history.Faults, *event.Fault)
		case event.Exit != nil:
			history.Exits = append(history.Exits, *event.Exit)
		case event.Promotion != nil:
			history.Promotions = append(history.Promotions, *event.Promotion)
		case event.RoutedWrite != nil:
			history.RoutedWrites = append(history.RoutedWrites, *event.RoutedWrite)
		case event.RoutedRow != nil:
			history.RoutedRows = append(history.RoutedRows, *event.RoutedRow)
		case event.HostStall != nil:
			history.HostStalls = append(history.HostStalls, *event.HostStall)
		case event.FreightWrite != nil:
			history.FreightWrites = append(history.FreightWrites, *event.FreightWrite)
		case event.Migration != nil:
			history.Migrations = append(history.Migrations, *event.Migration)
		case event.DashboardRead != nil:
			history.DashboardReads = append(history.DashboardReads, *event.DashboardRead)
		case event.FreightRead != nil:
			history.FreightReads = append(history.FreightReads, *event.FreightRead)
		case event.FreightChecksums != nil:
			history.FreightChecksums = append(history.FreightChecksums, *event.FreightChecksums)
		case event.LoadEnd != 0:
			history.LoadEnd = event.LoadEnd
		default:
			return nil, fmt.Errorf("history line %d holds no known event", lineNumber)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	if history.Run.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("history has format_version %d, expected %d", history.Run.FormatVersion, FormatVersion)
	}
	return history, nil
}
