package server

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/loopback"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/relay"
	"slipstream/internal/testsupport"
)

func TestStreamOfARestartedPrimaryIsNotTakenForTheEarlierRun(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	origin := &primaryOrigin{config: Config{PrimaryDSN: server.TCPDSN()}}
	run, err := primary.ReadRun(t.Context(), server.Open(t).PgConn())
	testsupport.RequireNoError(t, errors.Join(err, origin.confirmRun(t.Context(), run)))
	server.Stop()
	testsupport.RequireNoError(t, server.Start(t.Context()))
	if err := origin.confirmRun(t.Context(), run); !errors.Is(err, errLineageChanged) {
		t.Errorf("confirmRun returned %v after a restart", err)
	}
}

func TestPastRunsSurviveOnlyWithTheirLogOrAFork(t *testing.T) {
	t.Parallel()
	newLineage := func(timeline uint32, startTime int64) change.Lineage {
		return change.Lineage{History: change.History{SystemID: 1, Timeline: timeline}, StartTime: startTime, ResetTime: 1,
			Forks: []change.Fork{{Timeline: 1, Position: 1000}}}
	}
	first := newLineage(1, 10)
	for name, test := range map[string]struct {
		next                   change.Lineage
		hasNewLog, isRestarted bool
		expectedEnd            change.Position
	}{
		"a restart":                     {newLineage(1, 20), false, false, 150},
		"a restart together with relay": {newLineage(1, 20), false, true, 100},
		"a restart with a new log":      {newLineage(1, 20), true, false, 0},
		"a failover with a new log":     {newLineage(2, 20), true, false, 150},
	} {
		directory, tracker := t.TempDir(), &runTracker{}
		tracker.load(directory)
		tracker.beginRun(first, 50)
		if tracker.advanceEnd(150); test.isRestarted {
			tracker = &runTracker{}
			tracker.load(directory)
		}
		logEnd := change.Position(100)
		if test.hasNewLog {
			tracker.noteNewLog(test.next.History)
			logEnd = 900
		}
		tracker.noteLogEnd(logEnd)
		lineage := tracker.beginRun(test.next, logEnd)
		if test.expectedEnd != 0 && lineage.CheckRun(first.GetRun(), test.expectedEnd) != nil || lineage.CheckRun(first.GetRun(), test.expectedEnd+1) == nil {
			t.Errorf("%s: the past runs are %+v, expected an end of %d", name, lineage.PastRuns, test.expectedEnd)
		}
	}
}

func TestHoldAdoptsAnotherDatabaseOnlyIfEveryRelayHasIt(t *testing.T) {
	t.Parallel()
	other := newFakePrimary(2)
	other.lineage.DatabaseOID++
	own, foreign := startRelay(t, newFakePrimary(1), Config{}), startRelay(t, other, Config{})
	hold := func(ctx context.Context, addresses ...string) (change.History, error) {
		held, err := relay.Hold(ctx, relay.ClientConfig{Addresses: addresses, Database: logtest.History})
		if err != nil {
			return change.History{}, err
		}
		held.Close()
		return held.History, nil
	}
	for _, test := range []struct {
		addresses []string
		expected  change.History
	}{{[]string{foreign.address}, other.lineage.History}, {[]string{foreign.address, own.address}, logtest.History}} {
		if actual, err := hold(t.Context(), test.addresses...); err != nil || actual != test.expected {
			t.Errorf("with %v the hold has %+v and error %v, expected %+v", test.addresses, actual, err, test.expected)
		}
	}
	silentAddress := loopback.FormatAddress(pgtest.FindFreePort(t))
	pgtest.WaitUntil(t, "the hold waits for the silent relay", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		actual, err := hold(ctx, foreign.address, silentAddress)
		if err == nil {
			t.Fatalf("the hold has %+v", actual)
		}
		return strings.Contains(err.Error(), "another database")
	})
}
