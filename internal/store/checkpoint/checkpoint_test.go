package checkpoint

import (
	"fmt"
	"math"
	"path/filepath"
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
)

func TestSamplerEstimatesAnOpenTransactionAndTriggersItsCheckpoint(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, DeriveSettings(0))
	conn, writer := server.Open(t), server.Open(t)
	pgtest.Exec(t, conn, "CREATE TABLE item WITH (fillfactor = 49, autovacuum_enabled = off) AS SELECT id, repeat('x', 200) FROM generate_series(1, 400000) id")
	pgtest.Exec(t, conn, "CHECKPOINT")
	const redoSQL = "SELECT redo_lsn - '0/0' FROM pg_control_checkpoint()"
	redoLSN := pgtest.QueryValue[int64](t, conn, redoSQL)
	pgtest.Exec(t, writer, "BEGIN")
	plan := pgtest.QueryValue[[]struct{ Plan map[string]any }](t, writer, "EXPLAIN (ANALYZE, WAL, TIMING off, FORMAT json) UPDATE item SET id = -id")[0].Plan

	sampler := walSampler{directory: filepath.Join(server.DataDirectory(), "pg_wal"), segmentBytes: 16 << 20}
	contents, err := sampler.estimateContents(redoLSN, pgtest.QueryValue[int64](t, conn, "SELECT pg_current_wal_lsn() - '0/0'"))
	if err != nil {
		t.Fatal(err)
	}
	for name, estimate := range map[string]int64{"WAL Records": contents.recordCount, "WAL FPI": contents.imageCount} {
		if actual := plan[name].(float64); math.Abs(float64(estimate)/actual-1) > 0.15 {
			t.Errorf("the estimate of %s is %d; the server counted %.0f", name, estimate, actual)
		}
	}

	if err := server.OverrideSettings((&observation{walContents: contents}).formatTrigger()); err != nil {
		t.Fatal(err)
	}
	pgtest.WaitUntil(t, "the server has reloaded", func() bool { return pgtest.QueryValue[string](t, conn, "SHOW max_wal_size") != "704MB" })
	pgtest.Exec(t, writer, "INSERT INTO item TABLE item")
	pgtest.WaitUntil(t, "a checkpoint ends", func() bool { return pgtest.QueryValue[int64](t, conn, redoSQL) > redoLSN })
}

// policyDriver passes observations of a disk that keeps flushing to a policy.
type policyDriver struct {
	t *testing.T
	policy
	observed observation
}

func (d *policyDriver) finishCheckpointAfter(duration time.Duration) {
	d.observed.time = d.observed.time.Add(duration)
	d.observed.redoLSN, d.observed.redoStartTime = d.observed.redoLSN+1, d.observed.time
	d.expectSettings(0, 0, "")
}

func (d *policyDriver) expectSettings(elapsed, redoTime time.Duration, expected string) {
	d.t.Helper()
	d.observed.time, d.observed.redoTime, d.observed.flushLSN = d.observed.time.Add(elapsed), redoTime, d.observed.flushLSN+1
	if actual := fmt.Sprint(d.chooseSettings(d.observed)); actual != "map["+expected+"]" {
		d.t.Fatalf("the settings at a redo time of %s are %s; expected %q", redoTime, actual, expected)
	}
}

func TestPolicy(t *testing.T) {
	d := &policyDriver{t: t, observed: observation{time: time.Now(), walContents: walContents{imageCount: 100_000, byteCount: 1000 << 20}}}
	const overdue = "checkpoint_completion_target:0 max_wal_size:1300MB"
	d.finishCheckpointAfter(0)
	d.expectSettings(time.Minute, time.Second, "")
	d.expectSettings(time.Minute, redoLimit-1, "checkpoint_timeout:120s")
	d.expectSettings(time.Second, redoLimit-1, "checkpoint_timeout:120s")

	d.finishCheckpointAfter(time.Minute)
	d.expectSettings(5*time.Second, redoLimit-1, "max_wal_size:1300MB")
	d.expectSettings(period, redoLimit, overdue)
	d.observed.isWALBacklogged = true
	d.expectSettings(period, redoLimit, "")
	d.observed.isWALBacklogged = false
	for range slowDiskPeriods {
		d.expectSettings(period, redoLimit, overdue)
	}

	// The disk is too slow for this load, but not for a tenth of it.
	d.finishCheckpointAfter(0)
	d.expectSettings(5*time.Second, redoLimit, "")
	d.expectSettings(30*time.Second, slowDiskRedoLimit-1, "checkpoint_completion_target:0.6 checkpoint_timeout:35s")
	d.finishCheckpointAfter(0)
	d.expectSettings(5*time.Second, redoLimit, "")
	d.expectSettings(30*time.Second, redoLimit, "")
	d.expectSettings(2*time.Minute, redoLimit, "checkpoint_completion_target:0.3 checkpoint_timeout:155s")
	d.finishCheckpointAfter(0)
	d.expectSettings(50*time.Second, redoLimit-1, "checkpoint_timeout:50s")

	// Postponing saves little if records fill the WAL, as those of a mass update do.
	d.finishCheckpointAfter(0)
	d.observed.recordCount = maxRecordsPerImage * d.observed.imageCount
	d.expectSettings(5*time.Second, redoLimit, overdue)
	d.observed.recordCount = 0

	d.finishCheckpointAfter(slowDiskExpiry)
	d.expectSettings(5*time.Second, redoLimit, overdue)
	d.observed.isCheckpointRunning = true
	d.expectSettings(period, redoLimit, "checkpoint_completion_target:0")

	// A backlog of WAL postpones one checkpoint, unless the disk flushes quickly.
	d.observed.isCheckpointRunning, d.observed.isWALBacklogged = false, true
	d.finishCheckpointAfter(0)
	for range slowWALPeriods {
		d.expectSettings(period, time.Second, "")
	}
	d.observed.isWALBacklogged = false
	d.expectSettings(period, redoLimit, "")
	d.expectSettings(period, slowDiskRedoLimit, overdue)
	d.observed.isWALBacklogged = true
	d.finishCheckpointAfter(2 * slowWALExpiry)
	for range slowWALPeriods {
		d.observed.flushLSN += 2 * maxSlowBytesPerPeriod
		d.expectSettings(period, time.Second, "")
	}
	d.observed.isWALBacklogged = false
	d.expectSettings(period, redoLimit, overdue)
}

func TestBacklogOfImagesStopsTheCheckpointWhileTheDiskHasRoom(t *testing.T) {
	d := &policyDriver{t: t, observed: observation{time: time.Now(), walContents: walContents{imageCount: 100_000, byteCount: 1000 << 20}, maxWALBytes: 8 << 30}}
	d.finishCheckpointAfter(0)
	d.observed.isWALBacklogged = true
	d.expectSettings(period, redoLimit, "checkpoint_timeout:1d max_wal_size:1TB")
	d.expectSettings(period, slowDiskRedoLimit, "checkpoint_completion_target:0 max_wal_size:1300MB")
	d.observed.maxWALBytes = d.observed.byteCount
	d.expectSettings(period, redoLimit, "")
	d.observed.maxWALBytes, d.observed.recordCount = 8<<30, maxRecordsPerImage*d.observed.imageCount
	d.expectSettings(period, redoLimit, "")
}
