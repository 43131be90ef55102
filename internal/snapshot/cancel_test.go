package snapshot

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"slipstream/internal/postgres/pgtest"
)

func TestCancelledPublishKeepsTheNewestSnapshot(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.commit(1)
	f.exporters.mutex.Lock()
	newest := f.exporters.newest
	newest.startedAt = time.Now().Add(time.Hour) // Prevents its rotation.
	f.exporters.mutex.Unlock()
	pid := int(newest.conn.PID())
	stopErr := syscall.Kill(pid, syscall.SIGSTOP)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	publishErr := f.Publish(ctx, 1)
	if err := errors.Join(stopErr, syscall.Kill(pid, syscall.SIGCONT)); err != nil || !errors.Is(publishErr, context.DeadlineExceeded) {
		t.Fatalf("signals: %v; Publish: %v; expected only Publish to fail, by its deadline", err, publishErr)
	}
	pgtest.WaitUntil(t, "the export has ended", func() bool {
		f.exporters.mutex.Lock()
		defer f.exporters.mutex.Unlock()
		return !newest.isExporting
	})
	if newest.conn.IsClosed() {
		t.Fatal("the exporter of the newest snapshot is closed")
	}
	for range 2 {
		lease, err := f.Acquire(t.Context(), anyPrefix, newReader())
		if err != nil {
			t.Fatal(err)
		}
		checkImport(t, f.store.Open(t), lease)
		f.commit(2)
	}
}

func TestPublishReplacesAnExporterThatDoesNotRespond(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.commit(1)
	f.exporters.mutex.Lock()
	newest := f.exporters.newest
	newest.startedAt = time.Now().Add(time.Hour) // Prevents its rotation.
	f.exporters.mutex.Unlock()
	pid := int(newest.conn.PID())
	// The context only ends a failing test: storeTimeout has to end the first attempt.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := errors.Join(syscall.Kill(pid, syscall.SIGSTOP), f.Publish(ctx, 1), syscall.Kill(pid, syscall.SIGCONT)); err != nil {
		t.Fatal(err)
	}
	lease, err := f.Acquire(t.Context(), anyPrefix, newReader())
	if err != nil {
		t.Fatal(err)
	} else if lease.snapshot.exporter == newest {
		t.Fatal("the published snapshot is that of the stopped exporter")
	}
	checkImport(t, f.store.Open(t), lease)
}
