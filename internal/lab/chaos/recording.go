package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"slipstream/internal/cluster"
	"slipstream/internal/lab/checker"
	"slipstream/internal/lab/job"
	"slipstream/internal/lab/workload"
)

// recording drives the load against a deployment and records everything that the checker needs.
// It reaches the nodes only as a client or an operator would.
type recording struct {
	*recorder
	options    Options
	primaryDSN string
	// freight is nil unless Options.Freight is set.
	freight *freight
	// relayNames maps the addresses at which replicas reach relays to node names. It is empty for an external deployment.
	relayNames map[string]string
	// nodes is empty for an external deployment too.
	nodes []*cluster.Node

	writeLog    writeLog
	commitOrder commitOrder
	probes      []*reader
	relays      []*monitor

	writers, observers         sync.WaitGroup
	stopWriters, stopObservers context.CancelFunc
}

func formatNodeName(role cluster.Role, index int) string { return fmt.Sprintf("%s-%d", role, index) }

func createRecording(historyPath string, options Options) (*recording, error) {
	run := checker.Run{Seed: options.Seed, Source: options.Source, Overloaded: options.Overloaded, JobRowCount: options.JobRowCount, Upstreams: options.listUpstreams()}
	if load := options.Freight; load != nil {
		run.Freight = &checker.FreightLoad{BookingRate: load.BookingRate, ShipmentCount: load.Dataset.ShipmentCount, ClientCount: load.ClientCount}
	}
	for index := range options.RelayCount {
		run.Relays = append(run.Relays, formatNodeName(cluster.RoleRelay, index))
	}
	for index := range options.ReplicaCount {
		run.Replicas = append(run.Replicas, formatNodeName(cluster.RoleReplica, index))
	}
	for index := range options.RouterCount {
		run.Routers = append(run.Routers, formatNodeName(cluster.RoleRouter, index))
		if options.isWritingRouter(index) {
			run.WritingRouters = append(run.WritingRouters, run.Routers[index])
		}
	}
	recorder, err := createRecorder(historyPath, run)
	if err != nil {
		return nil, err
	}
	r := &recording{recorder: recorder, options: options, relayNames: map[string]string{}}
	if load := options.Freight; load != nil {
		r.freight = &freight{options: *load, workload: workload.New(load.Dataset, load.ZipfExponent, options.Seed), recorder: recorder, acceptsStale: options.Overloaded}
	}
	return r, nil
}

func (r *recording) setPrimaryDSN(dsn string) {
	r.primaryDSN, r.commitOrder.dsn, r.commitOrder.recorder = dsn, dsn, r.recorder
}

// preparePrimary creates the workload's tables, the oracle's slot and the initial rows.
// It fails if one of the tables exists, so it never touches data that it did not create.
// isReplicated says whether replicas follow the primary already.
func (r *recording) preparePrimary(ctx context.Context, dsn string, isReplicated bool) error {
	r.setPrimaryDSN(dsn)
	writer := r.newWriter(0)
	defer writer.close()
	conn, err := writer.connect(ctx)
	if err != nil {
		return err
	}
	keylessSQL := generatedColumnSQL
	if r.options.PreviousExecutable != "" {
		keylessSQL = previousReleaseSchemaSQL
	}
	parcelSQL, err := buildParcelSQL(ctx, conn, r.options.PreviousExecutable != "")
	if err == nil {
		_, err = conn.Exec(ctx, buildSchemaSQL()+jobSchemaSQL+keylessSQL+parcelSQL)
	}
	if err == nil && r.options.HasMigrations {
		_, err = conn.Exec(ctx, job.GenerateMigration(r.options.Seed, migrationSize).SetUp)
	}
	if err == nil && r.options.WritingRouterCount > 0 {
		_, err = conn.Exec(ctx, routedWriteSchemaSQL)
	}
	if err != nil {
		return fmt.Errorf("create the workload's tables: %w", err)
	}
	if r.freight != nil {
		if err := r.freight.workload.Create(ctx, dsn, r.options.Seed, isReplicated); err != nil {
			return err
		}
	}
	if err := r.commitOrder.createSlot(ctx, conn); err != nil {
		return err
	}
	if _, err := queryPrimarySample(ctx, conn); err != nil {
		return fmt.Errorf("sample the primary: %w", err)
	}
	return writer.write(ctx, writerProfile{kind: "initial", generate: generateInitialRows})
}

// start waits until every replica has the initial rows, and then starts the load. finish must follow.
func (r *recording) start(ctx context.Context, manifest cluster.Manifest) error {
	observerContext, stopObservers := context.WithCancel(context.WithoutCancel(ctx))
	writerContext, stopWriters := context.WithCancel(ctx)
	r.stopObservers, r.stopWriters = stopObservers, stopWriters
	r.observers.Go(func() { r.commitOrder.run(observerContext) })
	if r.options.ExcusesHostStalls {
		r.observers.Go(func() {
			if err := r.recordHostStalls(observerContext); err != nil {
				r.options.Logger.Warn("cannot record host stalls", "error", err)
			}
		})
	}
	for index, entry := range manifest.Relays {
		r.relays = append(r.relays, &monitor{node: formatNodeName(cluster.RoleRelay, index), adminURL: entry.AdminURL, recorder: r.recorder})
		relay := r.relays[index]
		r.observers.Go(func() { relay.run(observerContext) })
	}
	for index, entry := range manifest.Replicas {
		r.probes = append(r.probes, &reader{session: session{dsn: entry.DSN}, node: formatNodeName(cluster.RoleReplica, index), recorder: r.recorder})
	}
	if err := r.waitUntilApplied(ctx, 0, checker.SmallJobTables); err != nil {
		return err
	}

	r.observers.Go(func() { samplePrimary(observerContext, r.primaryDSN, r.recorder) })
	streamIndex := 0 // Each writer and reader has its own stream of random numbers.
	profiles, meanPauses := writerProfiles, readerMeanPauses
	if r.options.JobRowCount > 0 {
		profiles, meanPauses = append(slices.Clone(profiles), definitionProfile), slices.Concat(meanPauses, jobReaderMeanPauses)
		r.writers.Go(func() { r.runJobs(writerContext) })
	}
	for _, profile := range profiles {
		for range profile.count {
			streamIndex++
			writer := r.newWriter(streamIndex)
			r.writers.Go(func() { writer.run(writerContext, profile, r.options.Load) })
		}
	}
	for index, probe := range r.probes {
		replica := &monitor{node: probe.node, adminURL: manifest.Replicas[index].AdminURL, isReplica: true, recorder: r.recorder, relayNames: r.relayNames}
		r.observers.Go(func() { replica.run(observerContext) })
		for readerIndex, meanPause := range meanPauses {
			streamIndex++
			random := rand.New(rand.NewPCG(r.options.Seed, uint64(streamIndex)))
			reader := &reader{session: session{dsn: probe.dsn}, node: probe.node, recorder: r.recorder}
			if readerIndex >= len(readerMeanPauses) {
				reader.jobRowCount = r.options.JobRowCount
			}
			r.observers.Go(func() {
				reader.run(observerContext, random, time.Duration(float64(meanPause)/r.options.Load), &r.writeLog)
			})
		}
	}
	if r.options.HasMigrations {
		r.startMigrations(observerContext, writerContext)
	}
	r.startRoutedClients(observerContext, writerContext, manifest.Routers[:r.options.RouterCount])
	if r.freight != nil {
		r.writers.Go(func() { r.freight.runBookings(writerContext, r.primaryDSN) })
		r.writers.Go(func() { r.freight.runRebills(writerContext, r.primaryDSN) })
		for node, dsn := range r.getDSNByNode() {
			r.observers.Go(func() { r.freight.runClients(observerContext, node, dsn) })
		}
	}
	return nil
}

func (r *recording) getDSNByNode() map[string]string {
	dsnByNode := map[string]string{checker.PrimaryNode: r.primaryDSN}
	for _, probe := range r.probes {
		dsnByNode[probe.node] = probe.dsn
	}
	return dsnByNode
}

// finish stops the load, completes the commit order, records the primary's final state and drops the slot.
func (r *recording) finish(ctx context.Context) error {
	r.record(checker.Event{LoadEnd: r.now()})
	r.stopWriters()
	r.writers.Wait()
	writer := r.newWriter(0)
	defer writer.close()
	err := r.recordFinalState(context.WithoutCancel(ctx), writer)
	if r.freight != nil && err == nil {
		err = r.freight.recordChecksums(ctx, r.getDSNByNode())
	}
	if r.options.JobRowCount > 0 && err == nil {
		err = r.waitUntilApplied(ctx, 0, checker.JobTables)
	}
	r.stopObservers()
	r.observers.Wait()
	if r.options.WritingRouterCount > 0 && err == nil {
		err = r.recordRoutedRows(context.WithoutCancel(ctx), writer.conn)
	}
	for _, probe := range r.probes {
		probe.close()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), DefaultRecoveryTimeout)
	defer cancel()
	return errors.Join(err, retryUntilSuccess(ctx, func() error {
		conn, err := writer.connect(ctx)
		if err == nil {
			_, err = conn.Exec(ctx, "SELECT pg_drop_replication_slot($1)", oracleSlotName)
		}
		return err
	}))
}

func (r *recording) recordFinalState(ctx context.Context, writer *writer) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.getRecoveryTimeout())
	defer cancel()
	// The last transaction flushes every earlier one, and marks the end of the commit order.
	last := writerProfile{kind: "final", generate: func(g *generator) { g.addChange(checker.Update, checker.Account, 0, 0) }}
	if err := retryUntilSuccess(ctx, func() error { return writer.write(ctx, last) }); err != nil {
		return fmt.Errorf("write the final transaction: %w", err)
	}
	read := checker.Read{Node: checker.PrimaryNode, Start: r.now(), Digests: map[checker.Table]checker.Digest{}}
	tables := checker.Tables
	if r.options.JobRowCount > 0 {
		tables = slices.Concat(tables, checker.JobTables)
	}
	if err := queryDigests(ctx, writer.conn, primaryPositionSQL, tables, &read); err != nil {
		return fmt.Errorf("read the primary's final state: %w", err)
	}
	read.End = r.now()
	r.record(checker.Event{Read: &read})
	return retryUntilSuccess(ctx, func() error {
		if r.commitOrder.lastTransactionID.Load() == r.writeLog.latest.Load().transactionID {
			return nil
		}
		err := fmt.Errorf("slot %s has delivered only %s", oracleSlotName, checker.LSN(r.commitOrder.position.Load()))
		if cause := r.commitOrder.lastError.Load(); cause != nil {
			err = errors.Join(err, *cause)
		}
		return err
	})
}
