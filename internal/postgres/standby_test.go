package postgres_test

import (
	"context"
	"errors"
	"testing"

	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
)

func TestCanceledBaseBackupEndsItsWALReceiver(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartPrimary(t, nil)
	standby, err := postgres.Open(postgres.Config{Installation: primary.Installation(), Directory: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer standby.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- standby.InitializeStandby(ctx, primary.TCPDSN(), "", "--max-rate", "32k") }()
	conn := primary.Open(t)
	isStreaming := func() bool {
		return pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming')")
	}
	pgtest.WaitUntil(t, "pg_basebackup's child receives WAL", isStreaming)
	cancel()
	pgtest.WaitUntil(t, "InitializeStandby has returned and the child has disconnected", func() bool { return len(result) > 0 && !isStreaming() })
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("InitializeStandby returned %v; expected context.Canceled", err)
	}
}
