package server

import (
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestRelaysThatFollowEachOtherReturnToTheFirstRelay(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	primary := newFakePrimary(1)
	first := startRelay(t, primary, Config{})
	second := startRelay(t, primary, Config{Upstreams: []string{first.address}})
	third := startRelay(t, primary, Config{Upstreams: []string{first.address, second.address}})
	second.stop()
	second.config.Upstreams = []string{first.address, third.address}
	second.start()
	second.waitForState(admin.RelayStreaming)

	first.stop()
	pgtest.WaitUntil(t, "the relays follow each other, or have given up", func() bool {
		secondStatus, thirdStatus := second.node.getStatus(), third.node.getStatus()
		return len(secondStatus.Subscribers) > 0 && len(thirdStatus.Subscribers) > 0 || secondStatus.State == admin.RelayConnecting
	})
	primary.writeCommits(1, 10)
	first.config.DataDirectory = t.TempDir()
	first.start()
	first.waitForState(admin.RelayStreaming)
	position := primary.writeCommits(1, 10)
	second.waitUntilDurable(position)
	third.waitUntilDurable(position)
}
