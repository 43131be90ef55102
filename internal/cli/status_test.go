package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"slipstream/internal/admin"
)

func serveStatus(t *testing.T, getStatus func() any) string {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { admin.WriteJSON(response, getStatus()) }))
	t.Cleanup(server.Close)
	return server.URL
}

func serveRelay(t *testing.T, subscriberURLs ...string) string {
	status := admin.RelayStatus{Role: roleRelay, State: "streaming"}
	for _, url := range subscriberURLs {
		status.Subscribers = append(status.Subscribers, admin.SubscriberStatus{AdminURL: url})
	}
	return serveStatus(t, func() any { return status })
}

func TestStatusFindsFleetThroughRelays(t *testing.T) {
	t.Parallel()
	serving := serveStatus(t, func() any {
		return admin.ReplicaStatus{Role: roleReplica, State: admin.ReplicaServing, StalenessSeconds: new(0.042),
			Streams: []admin.StreamStatus{{TransactionID: 731, ReceivedChanges: 900, AppliedChanges: 800, WorkerCount: 4}}}
	})
	seeding := serveStatus(t, func() any {
		return admin.ReplicaStatus{Role: roleReplica, State: admin.ReplicaSeeding, Reason: "the store is empty", NextAction: "wait",
			Seed: &admin.SeedProgress{Phase: "copying rows", Source: "primary", CopiedBytes: 1 << 30, TotalBytes: 4 << 30, RemainingSeconds: new(90.0)}}
	})
	foreign := serveStatus(t, func() any { return []int{1} })

	if status, stdout, _ := runProgram(t, nil, "status", "--admin-url", serveRelay(t, serving)); status != exitSuccess {
		t.Errorf("a healthy fleet gave status %d:\n%s", status, stdout)
	}
	root := serveRelay(t, serving, serveRelay(t, serving, seeding), foreign)
	status, stdout, _ := runProgram(t, nil, "status", "--admin-url", strings.TrimPrefix(root, "http://"))
	for _, expected := range []string{"42ms", "open transaction 731: 800 of 900", "reason: the store is empty", "next action: wait",
		"1.0 GiB of 4.0 GiB", "time remaining 1m30s", "not that of a Slipstream node"} {
		if status != exitFailure || !strings.Contains(stdout, expected) {
			t.Errorf("status %d, expected %d and %q in:\n%s", status, exitFailure, expected, stdout)
		}
	}
	_, stdout, _ = runProgram(t, nil, "status", "--json", "--admin-url", root)
	var result fleet
	if err := json.Unmarshal([]byte(stdout), &result); err != nil || result.IsHealthy || len(result.Relays) != 2 || len(result.Replicas) != 2 || len(result.Unreachable) != 1 {
		t.Errorf("unexpected JSON (%v): %s", err, stdout)
	}
}

func TestWatchKeepsNodeThatItsRelayStopsListing(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	replica := serveStatus(t, func() any { return admin.ReplicaStatus{Role: roleReplica, State: admin.ReplicaServing} })
	relay := serveStatus(t, func() any {
		if requestCount.Add(1) > 1 {
			return admin.RelayStatus{Role: roleRelay}
		}
		return admin.RelayStatus{Role: roleRelay, Subscribers: []admin.SubscriberStatus{{AdminURL: replica}}}
	})
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		if status := Run(ctx, []string{"status", "--watch", "--json", "--interval", "1ms", "--admin-url", relay}, nil, writer, io.Discard); status != exitSuccess {
			t.Errorf("an interrupted watch gave status %d", status)
		}
	}()
	lineCount := 0
	for lines := bufio.NewScanner(reader); lines.Scan(); {
		var result fleet
		if err := json.Unmarshal(lines.Bytes(), &result); err != nil || len(result.Replicas) != 1 {
			t.Errorf("unexpected update (%v): %s", err, lines.Text())
		}
		if lineCount++; lineCount == 3 {
			cancel()
		}
	}
	cancel()
	if lineCount < 3 {
		t.Errorf("got %d updates, expected at least 3", lineCount)
	}
}
