package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/schema"
	"slipstream/internal/schema/tablestate"
)

const (
	handoffWriterCount  = 64
	handoffStallTimeout = 30 * time.Second
)

var errHandoffsFinished = errors.New("the last commit is published")

// handoffDriver is the log and the publisher of an Engine, and observes its store. Each writer
// runs one streamed transaction after another. Transaction n sets the writer's rows to version n,
// one row per chunk, and gets its next chunk only when the previous one is in the store.
type handoffDriver struct {
	apply.Store
	table           tablestate.Table
	conn            *pgx.Conn
	chunksPerStream int
	deadline        time.Time
	// needsAllWorkers withholds the second chunk of each stream until all streams have a worker.
	needsAllWorkers bool
	// readyWriters receives a writer's number when its latest chunk is applied.
	readyWriters chan int
	// commits holds the commits that are sent and not yet published.
	commits chan handoffCommit

	// Only Next uses these.
	chunkCounts   [handoffWriterCount]int
	lastChunkTime [handoffWriterCount]time.Time
	longestGap    time.Duration
	startedCount  int
	finishedCount int
	position      change.Position
}

type handoffCommit struct {
	writer, version int
	isLast          bool
}

type handoffSession struct {
	apply.Session
	driver *handoffDriver
}

func (d *handoffDriver) Connect(ctx context.Context) (apply.Session, error) {
	session, err := d.Store.Connect(ctx)
	return handoffSession{session, d}, err
}

func (s handoffSession) Apply(ctx context.Context, operations []rowset.Operation) error {
	if err := s.Session.Apply(ctx, operations); err != nil {
		return err
	}
	values, err := operations[0].Rows[0].Values.Split(nil)
	if err == nil {
		s.driver.readyWriters <- int(binary.BigEndian.Uint32(values[0].Data())) / s.driver.chunksPerStream
	}
	return err
}

func (d *handoffDriver) Next(ctx context.Context) (records []change.Record, _ error) {
	for len(records) == 0 || len(d.readyWriters) > 0 {
		select {
		case writer := <-d.readyWriters:
			if !d.needsAllWorkers || d.chunkCounts[writer] != 1 {
				records = d.appendRecords(records, writer)
			} else if d.startedCount++; d.startedCount == handoffWriterCount {
				for writer := range handoffWriterCount {
					records = d.appendRecords(records, writer)
				}
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(handoffStallTimeout):
			return nil, fmt.Errorf("no chunk was applied for %s; chunkCounts = %v", handoffStallTimeout, d.chunkCounts)
		}
	}
	return records, nil
}

// appendRecords appends the writer's next chunk, after the commit of its stream if that is complete.
func (d *handoffDriver) appendRecords(records []change.Record, writer int) []change.Record {
	count, now := d.chunkCounts[writer], time.Now()
	version, index := count/d.chunksPerStream, count%d.chunksPerStream
	if count > 1 { // The first chunk also waits for a connection.
		d.longestGap = max(d.longestGap, now.Sub(d.lastChunkTime[writer]))
	}
	id := change.StreamID(version*handoffWriterCount + writer)
	if count > 0 && index == 0 {
		isFinished := version > 1 && now.After(d.deadline)
		if isFinished {
			d.finishedCount++
		}
		d.position++
		d.commits <- handoffCommit{writer, version - 1, d.finishedCount == handoffWriterCount}
		records = append(records, change.Record{Kind: change.KindStreamCommit, Stream: id - handoffWriterCount, Position: d.position})
		if isFinished {
			return records
		}
	}
	d.chunkCounts[writer], d.lastChunkTime[writer] = count+1, now
	written := change.Change{Op: change.OpUpdate, Table: d.table.ID, Layout: d.table.Layout}
	if version == 0 {
		written.Op = change.OpInsert
	}
	for _, value := range []int{writer*d.chunksPerStream + index, version} {
		written.New = written.New.AppendData(binary.BigEndian.AppendUint32(nil, uint32(value)))
	}
	return append(records, change.Record{
		Kind: change.KindChunk, Stream: id, FirstIndex: uint64(index), EndIndex: uint64(index + 1), Changes: written.AppendTo(nil),
	})
}

func (d *handoffDriver) BeginBarrier(context.Context, change.BarrierScope) error { return nil }

// Publish checks that every row of the committed stream has that stream's version.
func (d *handoffDriver) Publish(ctx context.Context, position change.Position) error {
	if position == seededDecision.Position {
		return nil
	}
	commit := <-d.commits
	var rowCount int
	if err := d.conn.QueryRow(ctx, "SELECT count(*) FROM handoff WHERE id >= $1 AND id < $2 AND version = $3",
		commit.writer*d.chunksPerStream, (commit.writer+1)*d.chunksPerStream, commit.version).Scan(&rowCount); err != nil {
		return err
	}
	if rowCount != d.chunksPerStream {
		return fmt.Errorf("writer %d has %d rows of version %d; expected %d", commit.writer, rowCount, commit.version, d.chunksPerStream)
	}
	if commit.isLast {
		return errHandoffsFinished
	}
	return nil
}

// seedTable creates the table of createSQL in a store, from a primary's definition.
func seedTable(f *fixture, createSQL string) tablestate.Table {
	t, ctx := f.t, f.t.Context()
	primaryServer := pgtest.StartPrimary(t, nil)
	source := primaryServer.Open(t)
	pgtest.Exec(t, source, createSQL)
	f.require(setup.Setup(ctx, primaryServer.TCPDSN()))
	plan, err := schema.CreateObjects(ctx, source, f.conn, schema.Options{})
	f.require(err)
	for _, statement := range plan.IndexStatements[plan.Tables[0].ID] {
		pgtest.Exec(t, f.conn, statement)
	}
	f.require(schema.FinishSeed(ctx, f.conn, schema.Options{}))
	f.require(Install(ctx, f.conn, seededDecision))
	return plan.Tables[0]
}

// TestHandoffStress hands one-row chunks of 64 streams to workers on a real server. A chunk arrives just when
// its worker is about to wait, so one lost wakeup stops its stream. SLIPSTREAM_TEST_HANDOFF_DURATION,
// for example 10m, selects a long run.
func TestHandoffStress(t *testing.T) {
	t.Parallel()
	t.Run("shared workers", func(t *testing.T) { runHandoffs(t, false) })
	// These workers exhaust the limit of running steps. Each free step then schedules all streams, which hides a wakeup that one stream has lost.
	t.Run("a worker for each stream", func(t *testing.T) { runHandoffs(t, true) })
}

func runHandoffs(t *testing.T, needsAllWorkers bool) {
	t.Parallel()
	chunksPerStream, duration := 50, time.Second
	if text, isSet := os.LookupEnv("SLIPSTREAM_TEST_HANDOFF_DURATION"); isSet {
		var err error
		if duration, err = time.ParseDuration(text); err != nil {
			t.Fatalf("SLIPSTREAM_TEST_HANDOFF_DURATION: %v", err)
		}
		chunksPerStream = 500
	}
	server := pgtest.Start(t, map[string]string{"max_connections": "100"})
	f := &fixture{t: t, server: server, conn: server.Open(t)}
	driver := &handoffDriver{
		table: seedTable(f, "CREATE TABLE handoff (id int PRIMARY KEY, version int)"), Store: f.openStore(), conn: server.Open(t), chunksPerStream: chunksPerStream, position: seededDecision.Position,
		readyWriters: make(chan int, handoffWriterCount), commits: make(chan handoffCommit, handoffWriterCount), needsAllWorkers: needsAllWorkers,
	}
	for writer := range handoffWriterCount {
		driver.readyWriters <- writer
	}
	counters := &apply.Counters{}
	config := apply.Config{
		Store: driver, Log: driver, Publisher: driver, Start: seededDecision, Counters: counters, SpillDirectory: t.TempDir(),
		MaxWorkers: handoffWriterCount, WorkersPerTransaction: 1, BatchInterval: time.Nanosecond,
	}
	if needsAllWorkers {
		config.ParallelChanges = 1 // With the default, streams this small share a few workers.
	}
	engine := apply.New(config)
	startTime := time.Now()
	driver.deadline = startTime.Add(duration)
	if err := engine.Run(t.Context()); !errors.Is(err, errHandoffsFinished) {
		t.Fatalf("%v; waits: %q", err, engine.GetStatus().WaitGraph)
	}
	if counters.Watchdog.Resolutions.Load() != 0 || counters.SpeculativeRollbacks.Load() != 0 {
		t.Errorf("%d watchdog resolutions and %d speculative rollbacks; expected none", counters.Watchdog.Resolutions.Load(), counters.SpeculativeRollbacks.Load())
	}
	elapsed, handoffCount := time.Since(startTime), counters.Changes.Load()
	t.Logf("%d handoffs in %s (%.0f a second), %d commits checked, at most %s between two chunks of a writer",
		handoffCount, elapsed, float64(handoffCount)/elapsed.Seconds(), counters.Transactions.Load(), driver.longestGap)
}
