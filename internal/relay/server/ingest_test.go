package server

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRelayRestoredFromAnOldDiskStartsANewLog(t *testing.T) {
	t.Parallel()
	primary, backup := newFakePrimary(1), t.TempDir()
	relayNode := startRelay(t, primary, Config{})
	old := primary.writeRandom(100)
	relayNode.waitUntilDurable(old)
	relayNode.stop()
	testsupport.RequireNoError(t, os.CopyFS(backup, os.DirFS(relayNode.config.DataDirectory)))
	relayNode.start()
	end := primary.writeRandom(100)
	relayNode.waitUntilDurable(end)
	relayNode.stop()

	relayNode.config.DataDirectory = backup
	relayNode.start()
	subscribeTo(t, old, relayNode).requireFinalError(change.ErrGap)
	if status := relayNode.node.getStatus(); status.LogRestarts != 1 || status.CompleteFromLSN < end {
		t.Fatalf("status is %+v, expected one new log that starts after %s", status, end)
	}
}

func TestDamagedLogIsReplacedWithoutLosingCurrentSubscribers(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{})
	relayNode.waitUntilDurable(primary.writeRandom(300))
	relayNode.stop()
	current := primary.writeRandom(10)
	segments, err := filepath.Glob(filepath.Join(relayNode.node.logDirectory, "*.segment"))
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, os.Truncate(segments[0], 1000))

	relayNode.start()
	subscribeTo(t, current, relayNode).checkThrough(primary, primary.writeRandom(300))
	subscribeTo(t, logtest.StartPosition, relayNode).requireFinalError(change.ErrGap)
}

func TestFailoverRewindsTheLogAndRefusesTheLostHistory(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{})
	follower := startRelay(t, primary, Config{Upstreams: []string{relayNode.address}})
	// The standby's copy of the slot stays before the fork.
	primary.update(func() { relayNode.origin.isConfirmLost = true })
	early := primary.writeCommits(10, 100)
	fork := primary.writeCommits(10, 100)
	lost := primary.writeCommits(10, 100)
	var pastFork []*testSubscriber
	for _, node := range []*testRelay{relayNode, follower} {
		subscriber := subscribeTo(t, early, node)
		subscriber.checkThrough(primary, lost)
		node.waitUntilDurable(lost)
		pastFork = append(pastFork, subscriber)
	}
	primary.update(func() { relayNode.origin.confirmed = logtest.StartPosition })

	primary.forkTimeline(fork)
	end := primary.writeCommits(100, 50)
	for index, node := range []*testRelay{relayNode, follower} {
		committedCount := len(pastFork[index].Committed)
		pastFork[index].requireFinalError(change.ErrHistory)
		for _, transaction := range pastFork[index].Committed[committedCount:] {
			if len(transaction.Changes) > 0 {
				t.Fatalf("a subscriber past the fork got the commit at %s of the new timeline", transaction.Position)
			}
		}
		subscribeTo(t, early, node).checkThrough(primary, end)
		if status := node.node.getStatus(); status.LogRestarts != 0 || status.Timeline != 2 {
			t.Fatalf("status is %+v, expected the same log on timeline 2", status)
		}
	}
}

func TestFullDiskIsAStateThatHeals(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{RetentionBytes: minRetentionBytes})
	// Retention replaces the manifest through this file, and every write to /dev/full gives ENOSPC.
	link := filepath.Join(relayNode.node.logDirectory, "manifest.new")
	testsupport.RequireNoError(t, os.Symlink("/dev/full", link))
	primary.writeRandom(3000)
	relayNode.waitForState(admin.RelayDiskFull)
	if err := relayNode.node.checkReady(); err == nil || !strings.Contains(err.Error(), "no space left") {
		t.Fatalf("readiness is %v, expected the lack of space", err)
	}
	testsupport.RequireNoError(t, os.Remove(link))
	relayNode.waitForState(admin.RelayStreaming)
	pgtest.WaitUntil(t, "the log is trimmed", func() bool { return relayNode.node.getStatus().CompleteFromLSN > logtest.StartPosition })
}
