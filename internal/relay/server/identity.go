package server

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/changelog"
	"slipstream/internal/datadir"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
	"slipstream/internal/primary/slot"
	"slipstream/internal/source/wal"
)

const identityFileName = "relay.json"

// identity is what a relay decides once and keeps.
type identity struct {
	ID string `json:"id"`
	// Source is SourceWAL or SourcePgoutput, and empty before the first start.
	Source       string `json:"source"`
	SourceReason string `json:"source_reason"`
	// Database is the name of the database that the relay last connected to.
	Database datadir.RawString `json:"database,omitempty"`
}

var idPattern = regexp.MustCompile(`^[0-9a-f]{12}$`)

func (i identity) getSlotName() string { return slot.Prefix + i.ID }

// readIdentity returns the stored identity, or a new one. A new id is derived from the host name and
// the data directory, so that a relay whose disk was emptied takes over its slot and does not abandon it.
func readIdentity(directory string, logger *slog.Logger) (identity, error) {
	var stored identity
	path := filepath.Join(directory, identityFileName)
	content, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return stored, err
	case json.Unmarshal(content, &stored) == nil && idPattern.MatchString(stored.ID) && (stored.Source == SourceWAL || stored.Source == SourcePgoutput):
		return stored, nil
	default:
		logger.Error("the relay's identity file is damaged: starting as a new relay", "path", path)
	}
	host, err := os.Hostname()
	return identity{ID: deriveID(host + "\x00" + directory)}, err
}

func deriveID(text string) string {
	hash := sha256.Sum256([]byte(text))
	return hex.EncodeToString(hash[:6])
}

// findUnusedID returns id, unless a running relay has it: one whose directory was moved or copied, or whose host has the same name.
// The next ids are derived too, so that a relay whose disk was emptied finds its slot again.
func findUnusedID(ctx context.Context, dsn, id string) (string, error) {
	session := primary.NewSession(dsn)
	defer session.Close()
	for ; ; id = deriveID(id) {
		var isRunning bool
		if err := session.Run(ctx, time.Minute, func(ctx context.Context, conn *pgx.Conn) (err error) {
			isRunning, err = slot.IsRelayRunning(ctx, conn, id)
			return err
		}); err != nil || !isRunning {
			return id, err
		}
	}
}

// chooseSource resolves the configured source for a primary that has been set up, and says why.
func chooseSource(ctx context.Context, configured, dsn string) (name, reason string, err error) {
	const namedReason = "named in the configuration"
	if configured == SourcePgoutput {
		return SourcePgoutput, namedReason, nil
	}
	err = wal.CheckSupport(ctx, dsn)
	switch {
	case ctx.Err() != nil:
		return "", "", ctx.Err()
	case primary.IsUnavailable(err): // The choice is permanent, so a failed connection must not decide it.
		return "", "", err
	case configured == SourceWAL && err != nil:
		return "", "", fmt.Errorf("the primary does not support source %s: %w", SourceWAL, err)
	case configured == SourceWAL:
		return SourceWAL, namedReason, nil
	case err != nil:
		return SourcePgoutput, err.Error(), nil
	}
	return SourceWAL, "the primary supports the WAL decoder", nil
}

// checkDatabase refuses a DSN that has changed to another database of the server, while that of the log still exists.
func (o *primaryOrigin) checkDatabase(ctx context.Context, conn *pgx.Conn) error {
	if err := setup.RejectFirstReleaseRelay(ctx, conn); err != nil {
		return err
	}
	updated := o.getIdentity()
	previousName := updated.Database
	if err := conn.QueryRow(ctx, "SELECT current_database()::text").Scan(&updated.Database); err != nil || updated.Database == previousName {
		return err
	}
	if checkpoint, err := changelog.ReadCheckpoint(getLogDirectory(o.directory)); err == nil && previousName != "" {
		var loggedName datadir.RawString // previousName can be invalid as a parameter in the database's encoding.
		if err := conn.QueryRow(ctx, "SELECT concat((SELECT datname FROM pg_database WHERE oid = $1))", checkpoint.History.DatabaseOID).Scan(&loggedName); err != nil {
			return err
		} else if loggedName == previousName {
			return fmt.Errorf("--primary names database %q, but the relay's log is of database %q; correct --primary, or empty the data directory", updated.Database, previousName)
		}
	}
	o.mutex.Lock()
	o.identity = updated
	o.mutex.Unlock()
	_ = datadir.WriteJSON(filepath.Join(o.directory, identityFileName), updated) // A full disk must not keep the relay from connecting.
	return nil
}
