package schema

import (
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestSchedulerKeepsASlotForSmallTables(t *testing.T) {
	t.Parallel()
	const large = largeTableBytes + 1
	scheduler := &jobScheduler{slotCount: 3, running: map[uint32]*runningJob{}}
	scheduler.replaceJobs([]job{
		{jobKey{buildJob, 1, "large"}, large, nil}, {jobKey{buildJob, 2, "larger"}, large + 1, nil}, {jobKey{buildJob, 3, "largest"}, large + 2, nil},
		{jobKey{buildJob, 4, "small"}, 2, nil}, {jobKey{buildJob, 5, "smallest"}, 1, nil}, {jobKey{buildJob, 5, "sibling"}, 1, nil}, {jobKey{analyzeJob, 1, "analysis"}, 0, nil},
	})
	expectStarts := func(expected ...string) {
		t.Helper()
		var names []string
		for index := scheduler.selectJob(); index >= 0; index = scheduler.selectJob() {
			started := scheduler.queue[index]
			names, scheduler.running[started.tableOID] = append(names, started.name), &runningJob{job: started}
			scheduler.queue = slices.Delete(scheduler.queue, index, index+1)
		}
		if !slices.Equal(names, expected) {
			t.Fatalf("the scheduler started %q, expected %q", names, expected)
		}
	}
	expectStarts("analysis", "larger", "smallest")
	delete(scheduler.running, 1)
	expectStarts("small")
	delete(scheduler.running, 4)
	expectStarts("large")
	delete(scheduler.running, 5)
	expectStarts("sibling")
	delete(scheduler.running, 5)
	expectStarts()
	scheduler.running[1].isWaiting = true
	expectStarts("largest")
}

func TestBlockedBuildsDelayNoOtherTable(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TABLE event (id int, kind int, padding text) PARTITION BY HASH (id);
		DO $$ BEGIN FOR n IN 0..9 LOOP
			EXECUTE format('CREATE TABLE event_%1$s PARTITION OF event (PRIMARY KEY (id)) FOR VALUES WITH (MODULUS 10, REMAINDER %1$s) WITH (fillfactor = 10)', n);
		END LOOP; END $$;
		INSERT INTO event SELECT n, n, repeat('x', 1000) FROM generate_series(1, 4000) n`)
	p.run("CREATE INDEX by_kind ON event ((kind + 1))")
	writer := p.openStore("postgres")
	pgtest.Exec(t, writer, "BEGIN READ WRITE; LOCK public.event_0, public.event_1, public.event_2, public.event_3, public.event_4, public.event_5, public.event_6 IN ROW EXCLUSIVE MODE")
	pgtest.Exec(t, p.reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM event_9 LIMIT 1")
	p.options.IndexMonitor = &IndexMonitor{}
	p.startMaintenance()
	pgtest.WaitUntil(t, "only the builds on the locked partitions remain", func() bool {
		return p.options.IndexMonitor.GetBacklog() == IndexBacklog{PendingCount: 7, RunningCount: 7}
	})
	p.waitForStore("SELECT count(*) = 7 FROM (" + pendingIndexesSQL + ") pending")
	pgtest.Exec(t, writer, "COMMIT")
	p.waitForStore("SELECT NOT EXISTS (" + pendingIndexesSQL + ") AND NOT EXISTS (SELECT FROM pg_event_trigger)")

	// The drop of a retired index waits for the reader, and gives way to a build on its table.
	p.run("CREATE INDEX first ON event_9 ((id + 1))")
	p.waitForStore("SELECT to_regclass('public.first') IS NOT NULL")
	p.run("DROP INDEX first")
	p.waitForStore("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'virtualxid' AND starts_with(query, 'DROP INDEX'))")
	p.run("CREATE INDEX second ON event_9 ((id + 2))")
	p.waitForStore("SELECT to_regclass('public.second') IS NOT NULL")
	pgtest.Exec(t, p.reader, "COMMIT")
	p.waitForStore("SELECT NOT EXISTS (SELECT FROM pg_class WHERE starts_with(relname, '" + retiredIndexPrefix + "'))")
	pgtest.WaitUntil(t, "the backlog is empty", func() bool { return p.options.IndexMonitor.GetBacklog() == IndexBacklog{} })
	pgtest.Exec(t, p.reader, "SET enable_seqscan = off")
	p.checkSameResult("SELECT count(*)::text FROM event WHERE kind + 1 > 100")
	p.checkMatch()
}

func TestGuardIsRemovedWhileAStatementIsPlanned(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TABLE item (id int PRIMARY KEY)")
	// The planner evaluates the older statistics object first. Its function waits, and then takes a lock, which processes invalidations.
	pgtest.Exec(t, p.store, `CREATE FUNCTION public.wait_for_lock() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS
			'BEGIN PERFORM pg_advisory_xact_lock_shared(1); PERFORM FROM pg_catalog.pg_seclabel; RETURN true; END';
		CREATE STATISTICS public.earlier ON (public.wait_for_lock()) FROM public.item`)
	pgtest.Exec(t, p.store, "SELECT slipstream.guard_change('public.item'::regclass), pg_advisory_lock(1)")
	planner, result := p.openStore("slipstream_store"), make(chan error, 1)
	go func() {
		_, err := planner.Exec(t.Context(), "SELECT FROM public.item")
		result <- err
	}()
	p.waitForStore("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'advisory')")
	pgtest.WaitUntil(t, "the guard has left its table", func() bool {
		p.must(removeChangeGuards(t.Context(), session{p.store}))
		return !pgtest.QueryValue[bool](t, p.store, "SELECT EXISTS (SELECT FROM pg_statistic_ext WHERE starts_with(stxname, 'slipstream_change_'))")
	})
	for range 2 {
		p.must(deleteRetiredGuards(t.Context(), session{p.store}))
	}
	pgtest.Exec(t, p.store, "SELECT pg_advisory_unlock(1)")
	testsupport.RequireNoError(t, <-result)
	p.startMaintenance()
	p.waitForStore("SELECT NOT EXISTS (SELECT FROM pg_statistic_ext WHERE starts_with(stxname, 'slipstream_retired_'))")
}
