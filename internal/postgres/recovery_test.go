package postgres_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
)

func TestRecoveryByPromotionKeepsCommitsAcrossInterruptions(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"hot_standby": "off", "log_checkpoints": "on"})
	pgtest.Exec(t, server.Open(t), "CREATE TABLE item (id serial PRIMARY KEY)")
	pgtest.Exec(t, server.Open(t), "BEGIN; INSERT INTO item DEFAULT VALUES; PREPARE TRANSACTION 'kept'")
	const roundCount = 12
	var startDuration time.Duration
	for round := 1; round <= roundCount; round++ {
		pgtest.Exec(t, server.Open(t), "INSERT INTO item SELECT FROM generate_series(1, 5000)")
		server.Kill()
		// The timeout kills the server in a later phase of its recovery in each round.
		ctx, cancel := context.WithTimeout(t.Context(), startDuration*time.Duration(round)/roundCount)
		if err := server.Start(ctx); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		cancel()
		server.Kill()
		startTime := time.Now()
		if err := server.Start(t.Context()); err != nil {
			t.Fatal(err)
		}
		startDuration = time.Since(startTime)
		if rowCount := pgtest.QueryValue[int](t, server.Open(t), "SELECT count(*) FROM item"); rowCount != round*5000 {
			t.Fatalf("item has %d rows after round %d", rowCount, round)
		}
	}
	pgtest.Exec(t, server.Open(t), "COMMIT PREPARED 'kept'")
	if log, err := os.ReadFile(server.LogPath()); err != nil || strings.Contains(string(log), "starting: end-of-recovery") {
		t.Errorf("a recovery waited for a checkpoint (error %v)", err)
	}
}

// Release d656498 ran its store with wal_level = minimal, with which no standby starts.
func TestRecoveryOfMinimalWAL(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"hot_standby": "off"})
	if err := errors.Join(server.OverrideSettings(map[string]string{"wal_level": "minimal", "max_wal_senders": "0"}), server.Start(t.Context())); err != nil {
		t.Fatal(err)
	}
	pgtest.Exec(t, server.Open(t), "CREATE TABLE item AS SELECT current_setting('wal_level') AS level")
	server.Kill()
	if err := errors.Join(server.OverrideSettings(nil), server.Start(t.Context())); err != nil {
		t.Fatal(err)
	}
	if levels := pgtest.QueryValue[string](t, server.Open(t), "SELECT level || ' ' || current_setting('wal_level') FROM item"); levels != "minimal replica" {
		t.Errorf("the WAL levels before and after the crash are %q", levels)
	}
}
