// Package verify compares a replica's rows, definitions, access rules and settings with the primary's at one position, online.
//
// A snapshot of the primary has a known position only if a replication slot made it, and a replica
// commits in batches, so it may never stop at that position. Verification therefore takes the
// primary's snapshot first and the store's next one after it, and replays the commits between the
// two positions, from the relay's log, on the primary's rows in memory. The result is what the
// store must hold, to the last row. Apply never waits for it.
//
// Both sides are reduced to sums of row hashes in buckets that are chosen by key. Only if a bucket
// differs is the table read again, to name the keys.
//
// After Config.MaxSnapshotAge it continues on a new pair of snapshots. So a large table is compared in parts, which are ranges of its key.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/notify"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
)

const (
	// maxAttempts bounds the snapshots that are taken for a table that schema changes keep invalidating.
	maxAttempts          = 5
	definitionRetryDelay = time.Second
)

// Config is the input of Run.
type Config struct {
	// LocateSnapshot, if set, spares the wait for the primary's open write transactions.
	LocateSnapshot scan.Locator
	PrimaryDSN     string
	// CheckRun, if set, fails unless the store follows the run of the primary's snapshot.
	CheckRun func(change.Run) error
	// OpenStore returns a snapshot of the store at the first possible position that is not before minimum.
	OpenStore func(ctx context.Context, minimum change.Position) (*scan.Snapshot, error)
	// Subscribe returns the log after a position.
	Subscribe func(history change.History, after change.Position) Subscription
	// Tables are the tables to compare.
	Tables []tablestate.Table
	// IsPartial limits the comparison of definitions to those of Tables.
	IsPartial bool
	// OverriddenSettings are the lower-case names of the settings that the replica does not take from the primary.
	OverriddenSettings []string
	// MaxSnapshotAge is the time after which no further table or part begins on a snapshot. RangeBytes are read under one lock. Both are optional.
	MaxSnapshotAge time.Duration
	RangeBytes     int64
}

// Result is the outcome of Run.
type Result struct {
	Tables []TableResult `json:"tables"`
	// IsPartial is set if the tables were named. Then one that is not replicated is a failure too.
	IsPartial             bool                   `json:"is_partial,omitempty"`
	DefinitionDifferences []DefinitionDifference `json:"definition_differences,omitempty"`
	// DefinitionError says why the definitions could not be compared.
	DefinitionError string `json:"definition_error,omitempty"`
}

// verification is the state of Run between its attempts.
type verification struct {
	Result
	config  Config
	pending map[change.TableID]*TableResult
	// started has the pending tables of which some parts have been compared.
	started map[change.TableID]tableProgress
	// suspects are the differences of the previous comparison of definitions. Deparsing ignores the snapshot, and a
	// reload has no position, so a difference counts only when two comparisons in a row have found it.
	suspects []DefinitionDifference
}

// Subscription is a relay's subscription.
type Subscription interface {
	Next(ctx context.Context) ([]change.Record, error)
	Close()
}

// Outcome is the verdict on one table.
type Outcome string

// The verdicts on a table.
const (
	OutcomeEqual     Outcome = "equal"
	OutcomeDifferent Outcome = "different"
	// OutcomeNotReplicated tables are refused to readers, so they have no rows to compare.
	OutcomeNotReplicated Outcome = "not_replicated"
	// OutcomeUnverified tables are being copied, or were changed by DDL during every attempt.
	OutcomeUnverified Outcome = "unverified"
)

// TableResult is the comparison of one table.
type TableResult struct {
	Name    string  `json:"name"`
	Outcome Outcome `json:"outcome"`
	Reason  string  `json:"reason,omitempty"`
	// Position is where both sides were compared. It is that of the last part of a table that needed several snapshots.
	Position    change.Position `json:"position"`
	PrimaryRows int64           `json:"primary_rows"`
	ReplicaRows int64           `json:"replica_rows"`
	Differences []Difference    `json:"differences,omitempty"`
	// HasMoreDifferences is set if Differences is only a sample.
	HasMoreDifferences bool `json:"has_more_differences,omitempty"`
}

// DifferenceKind says how the replica's row differs.
type DifferenceKind string

// The kinds of difference.
const (
	RowMissing DifferenceKind = "missing"
	RowExtra   DifferenceKind = "extra"
	RowChanged DifferenceKind = "changed"
)

// Difference names a differing row by its key, such as (id)=(7). The key of a keyless table is the whole row.
type Difference struct {
	Key  string         `json:"key"`
	Kind DifferenceKind `json:"kind"`
}

// Run compares the definitions and config.Tables. The result has one entry for each of those.
func Run(ctx context.Context, config Config) (Result, error) {
	v := &verification{config: config, pending: map[change.TableID]*TableResult{}, started: map[change.TableID]tableProgress{}, Result: Result{
		Tables: make([]TableResult, len(config.Tables)), IsPartial: config.IsPartial, DefinitionError: "they changed during every attempt",
	}}
	for index, table := range config.Tables {
		v.Tables[index] = TableResult{Name: table.FormatName(), Outcome: OutcomeUnverified}
		v.pending[table.ID] = &v.Tables[index]
	}
	for attempt := 0; attempt < maxAttempts && (len(v.pending) > 0 || v.DefinitionError != ""); attempt++ {
		if attempt > 0 && len(v.pending) == 0 && !notify.Sleep(ctx, definitionRetryDelay) {
			return Result{}, ctx.Err()
		}
		isExpired, err := v.comparePending(ctx)
		if isExpired {
			attempt = -1
		} else if isCausedByOtherWork(err) {
			for _, result := range v.pending {
				result.Reason = err.Error()
			}
			if v.DefinitionError != "" {
				v.DefinitionError = err.Error()
			}
		} else if err != nil {
			return Result{}, err
		}
	}
	return v.Result, nil
}

// comparePendingDefinitions clears DefinitionError once it has a verdict.
func (v *verification) comparePendingDefinitions(ctx context.Context, primary, store *scan.Snapshot) error {
	if v.DefinitionError == "" {
		return nil
	}
	differences, err := compareDefinitions(ctx, v.config, primary, store)
	if errors.Is(err, errCatalogChanged) {
		v.DefinitionError = err.Error()
		return nil
	} else if err != nil {
		return err
	}
	v.DefinitionDifferences = slices.DeleteFunc(slices.Clone(differences), func(difference DefinitionDifference) bool {
		_, isConfirmed := slices.BinarySearchFunc(v.suspects, difference, compareDifferences)
		return !isConfirmed
	})
	if v.suspects = differences; len(differences) == 0 || len(v.DefinitionDifferences) > 0 {
		v.DefinitionError = ""
	}
	return nil
}

// isCausedByOtherWork reports whether an attempt failed because of a commit that happened to coincide with it.
func isCausedByOtherWork(err error) bool {
	// Apply terminates a session whose lock keeps a schema change waiting. A session that is
	// sending rows at that moment ends without an error message.
	const adminShutdown = "57P01"
	pgErr, isServerError := errors.AsType[*pgconn.PgError](err)
	return errors.Is(err, errWindowUnusable) || errors.Is(err, scan.ErrTypeChanged) ||
		isServerError && pgErr.Code == adminShutdown || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)
}

func (v *verification) checkRun(primary *scan.Snapshot) error {
	if v.config.CheckRun == nil {
		return nil
	}
	if err := v.config.CheckRun(change.Run{History: primary.History, StartTime: primary.PrimaryStartTime.UnixMicro()}); err != nil {
		return fmt.Errorf("the primary's snapshot cannot be compared: %w", err)
	}
	return nil
}

// comparePending compares the pending tables at one position, and removes those that have a verdict.
// It reports whether it has made progress and then stopped because of Config.MaxSnapshotAge.
func (v *verification) comparePending(ctx context.Context) (isExpired bool, _ error) {
	config, pending := v.config, v.pending
	primary, err := scan.OpenPrimary(ctx, config.PrimaryDSN, config.LocateSnapshot, func(string) {})
	if err != nil {
		return false, fmt.Errorf("take a snapshot of the primary: %w", err)
	}
	defer primary.Close()
	if err := v.checkRun(primary); err != nil {
		return false, err
	}
	store, err := config.OpenStore(ctx, primary.Position)
	if err != nil {
		return false, fmt.Errorf("take a snapshot of the replica at %s: %w", primary.Position, err)
	}
	defer store.Close()

	subscription := config.Subscribe(primary.History, primary.Position)
	window, err := readWindow(ctx, subscription, primary.Position, store.Position, func(id change.TableID) bool { return pending[id] != nil })
	subscription.Close()
	if err = cmp.Or(err, v.checkRun(primary)); err != nil {
		return false, err
	}
	var tables []tablestate.Table
	if err := store.QueryCatalog(ctx, func(conn *pgx.Conn) error {
		tables, err = tablestate.LoadTables(ctx, conn)
		return err
	}); err != nil {
		return false, err
	}
	tables = slices.DeleteFunc(tables, func(table tablestate.Table) bool { return pending[table.ID] == nil })

	verdicts := map[change.TableID]tableProgress{}
	if err := primary.RunMonitored(ctx, func(ctx context.Context) error {
		return store.RunMonitored(ctx, func(ctx context.Context) error {
			if err := v.comparePendingDefinitions(ctx, primary, store); err != nil {
				return err
			}
			comparer, err := newComparer(ctx, config, primary, store)
			if err != nil {
				return err
			}
			defer comparer.close()
			for _, table := range tables {
				if verdicts[table.ID] = v.started[table.ID]; isExpired {
					continue
				}
				if verdicts[table.ID], err = comparer.compareTable(ctx, table, window[table.ID], v.started[table.ID]); err != nil {
					return err
				}
				outcome := verdicts[table.ID].Outcome
				isExpired = outcome == "" || outcome != OutcomeUnverified && time.Now().After(comparer.deadline)
			}
			if err := primary.CheckTypes(ctx); err != nil {
				return err
			}
			return store.CheckTypes(ctx)
		})
	}); err != nil {
		return false, err
	}
	for id, result := range pending {
		verdict, exists := verdicts[id]
		if !exists {
			verdict.TableResult = TableResult{Outcome: OutcomeNotReplicated, Reason: "it was dropped"}
		} else if verdict.Outcome == "" {
			v.started[id] = verdict
			continue
		}
		verdict.Name, verdict.Position = result.Name, store.Position
		if *result = verdict.TableResult; verdict.Outcome != OutcomeUnverified {
			delete(pending, id)
		}
	}
	return isExpired, nil
}
