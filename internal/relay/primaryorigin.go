package relay

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/datadir"
	"slipstream/internal/primary"
	"slipstream/internal/schema"
	"slipstream/internal/source"
	"slipstream/internal/source/pgoutput"
)

const (
	identityFileName = "relay.json"

	lineageTimeout   = 10 * time.Second
	heartbeatTimeout = 3 * time.Second
	// setupTimeout bounds set-up on a restart, where it must not keep the relay from streaming.
	setupTimeout = 2 * time.Second
	pollInterval = time.Second
	pollTimeout  = 10 * time.Second
)

// identity is what a relay decides once and keeps.
type identity struct {
	ID           string `json:"id"`
	Source       string `json:"source"`
	SourceReason string `json:"source_reason"`
}

var identityPattern = regexp.MustCompile(`^[0-9a-f]{12}$`)

// primaryOrigin reads the primary through one slot.
type primaryOrigin struct {
	source.Source // set by prepare
	config        Config
	directory     string

	mutex                             sync.Mutex
	identity                          identity // Source is empty before the first start
	slotRetainedBytes, slotLimitBytes int64
}

// newPrimaryOrigin reads the relay's identity. A new id is derived from the host name and the data
// directory, so that a relay whose disk was emptied replaces its old slot and does not abandon it.
func newPrimaryOrigin(config Config, directory string) (*primaryOrigin, error) {
	o := &primaryOrigin{config: config, directory: directory}
	content, err := os.ReadFile(filepath.Join(directory, identityFileName))
	if err == nil && json.Unmarshal(content, &o.identity) == nil && identityPattern.MatchString(o.identity.ID) &&
		(o.identity.Source == SourceWAL || o.identity.Source == SourcePgoutput) {
		return o, nil
	}
	if err == nil {
		config.Logger.Error("the relay's identity file is damaged: starting as a new relay", "file", identityFileName)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	host, err := os.Hostname()
	hash := sha256.Sum256([]byte(host + "\x00" + directory))
	o.identity = identity{ID: hex.EncodeToString(hash[:6])}
	return o, err
}

func (o *primaryOrigin) getSlotName() string { return primary.SlotPrefix + o.identity.ID }

func (o *primaryOrigin) describe(status *admin.RelayStatus) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	status.Source, status.SourceReason, status.Slot = o.identity.Source, o.identity.SourceReason, o.getSlotName()
	status.SlotRetainedBytes, status.SlotLimitBytes = o.slotRetainedBytes, o.slotLimitBytes
}

func (o *primaryOrigin) prepare(ctx context.Context) error {
	if o.identity.Source == "" || (o.config.Source != SourceAuto && o.config.Source != o.identity.Source) {
		if err := o.chooseSource(ctx); err != nil {
			return err
		}
	} else {
		setupCtx, cancel := context.WithTimeout(ctx, setupTimeout)
		defer cancel()
		if err := errors.Join(o.checkPrimary(setupCtx), primary.Setup(setupCtx, o.config.PrimaryDSN)); err != nil {
			o.config.Logger.Warn("cannot check or prepare the primary: continuing with the earlier set-up", "error", err)
		}
	}
	o.config.Logger.Info("using a source", "source", o.identity.Source, "reason", o.identity.SourceReason, "slot", o.getSlotName())
	config := source.Config{
		PrimaryDSN: o.config.PrimaryDSN, SlotName: o.getSlotName(), StateDirectory: filepath.Join(o.directory, "source"), Logger: o.config.Logger,
	}
	o.Source = newSource(o.identity.Source, config)
	return os.MkdirAll(config.StateDirectory, 0o700)
}

func newSource(_ string, config source.Config) source.Source { return pgoutput.New(config) }

func checkWALSupport(context.Context, string) error {
	return errors.New("this build has no WAL decoder")
}

func (o *primaryOrigin) checkPrimary(ctx context.Context) error {
	report, err := primary.Preflight(ctx, o.config.PrimaryDSN)
	if err != nil {
		return fmt.Errorf("check the primary: %w", err)
	}
	for _, problem := range report.Problems {
		if problem.Severity == primary.SeverityWarning {
			o.config.Logger.Warn("preflight", "problem", problem.Message, "fix", problem.Fix)
		}
	}
	return report.Err()
}

// chooseSource records the choice and removes any log of another source.
func (o *primaryOrigin) chooseSource(ctx context.Context) error {
	if err := o.checkPrimary(ctx); err != nil {
		return err
	}
	chosen := identity{ID: o.identity.ID, Source: o.config.Source, SourceReason: "named in the configuration"}
	if chosen.Source != SourcePgoutput {
		err := checkWALSupport(ctx, o.config.PrimaryDSN)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil && chosen.Source == SourceWAL:
			return fmt.Errorf("the primary does not support source %s: %w", SourceWAL, err)
		case err != nil:
			chosen.Source, chosen.SourceReason = SourcePgoutput, "the WAL decoder cannot be used: "+err.Error()
		case chosen.Source == SourceAuto:
			chosen.Source, chosen.SourceReason = SourceWAL, "the primary supports the WAL decoder"
		}
	}
	if o.identity.Source != "" {
		o.config.Logger.Warn("changing the source: starting a new slot and a new log", "from", o.identity.Source, "to", chosen.Source)
	}
	if err := changelog.Remove(getLogDirectory(o.directory)); err != nil {
		return err
	}
	o.mutex.Lock()
	o.identity = chosen
	o.mutex.Unlock()
	return datadir.WriteJSON(filepath.Join(o.directory, identityFileName), chosen)
}

// Initialize repeats the set-up, as the primary may be a different one by now.
func (o *primaryOrigin) Initialize(ctx context.Context) (change.History, change.Position, error) {
	if err := primary.Setup(ctx, o.config.PrimaryDSN); err != nil {
		return change.History{}, 0, err
	}
	return o.Source.Initialize(ctx)
}

func (o *primaryOrigin) readLineage(ctx context.Context) (change.Lineage, error) {
	ctx, cancel := context.WithTimeout(ctx, lineageTimeout)
	defer cancel()
	conn, err := primary.ConnectReplication(ctx, o.config.PrimaryDSN, true)
	if err != nil {
		return change.Lineage{}, err
	}
	defer primary.Close(conn)
	return primary.ReadHistory(ctx, conn)
}

func (o *primaryOrigin) runBackground(ctx context.Context, f *feed) {
	var polling sync.WaitGroup
	defer polling.Wait()
	polling.Go(func() { o.pollPrimary(ctx) })
	session := primary.NewSession(o.config.PrimaryDSN)
	defer session.Close()
	f.heartbeats.run(ctx, o.config.Logger, func(ctx context.Context, write heartbeat) error {
		f.counters.heartbeats.Add(1)
		return session.Run(ctx, heartbeatTimeout, func(ctx context.Context, conn *pgx.Conn) error {
			return primary.WriteHeartbeat(ctx, conn, o.identity.ID, write.nonce)
		})
	})
}

// pollPrimary captures the catalog changes that fire no event trigger, and measures the slot.
func (o *primaryOrigin) pollPrimary(ctx context.Context) {
	session := primary.NewSession(o.config.PrimaryDSN)
	defer session.Close()
	var failures errorLog
	for ctx.Err() == nil {
		err := session.Run(ctx, pollTimeout, func(ctx context.Context, conn *pgx.Conn) error {
			return errors.Join(schema.CaptureUntriggered(ctx, conn), o.measureSlot(ctx, conn))
		})
		if sleep(ctx, pollInterval) && err != nil {
			failures.warn(o.config.Logger, "cannot poll the primary for role changes and slot retention", err)
		}
	}
}

func (o *primaryOrigin) measureSlot(ctx context.Context, conn *pgx.Conn) error {
	var retainedBytes, limitBytes int64
	err := conn.QueryRow(ctx, `SELECT
		coalesce((SELECT pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots WHERE slot_name = $1), 0)::bigint,
		greatest(pg_size_bytes(current_setting('max_slot_wal_keep_size')), 0)`, o.getSlotName()).Scan(&retainedBytes, &limitBytes)
	if err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.slotRetainedBytes, o.slotLimitBytes = retainedBytes, limitBytes
	return nil
}
