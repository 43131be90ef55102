package pgoutput

import (
	"errors"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
	"slipstream/internal/source"
)

var errDrained = errors.New("the backlog is drained")

// drainSink discards records and ends the source at the first heartbeat.
type drainSink struct{}

func (drainSink) Append(record *change.Record) error {
	if record.Kind == change.KindHeartbeat {
		return errDrained
	}
	return nil
}

func (drainSink) Flush() error { return nil }

// BenchmarkDrainBacklog reads the same backlog from a slot in each iteration.
func BenchmarkDrainBacklog(b *testing.B) {
	for _, workload := range []struct {
		name, unit, sql string
		count           float64
	}{
		{"small", "tx/s", `DO $$ BEGIN FOR i IN 1..60000 LOOP
			INSERT INTO items VALUES (i, repeat('x', 60)), (-i, repeat('y', 60)); UPDATE items SET body = 'z' WHERE id = i; COMMIT;
			END LOOP; END $$`, 60000},
		{"large", "rows/s", "INSERT INTO items SELECT id, repeat('x', 60) FROM generate_series(1, 300000) id", 300000},
		{"wide", "rows/s", "INSERT INTO items SELECT id, repeat('x', 1900) FROM generate_series(1, 80000) id", 80000},
	} {
		b.Run(workload.name, func(b *testing.B) {
			server := pgtest.StartPrimary(b, nil)
			conn := server.Open(b)
			pgtest.Exec(b, conn, itemsDDL)
			if err := setup.Setup(b.Context(), server.TCPDSN()); err != nil {
				b.Fatal(err)
			}
			history, initial, err := New(source.Config{PrimaryDSN: server.TCPDSN(), SlotName: testSlot}).Initialize(b.Context())
			if err != nil {
				b.Fatal(err)
			}
			pgtest.Exec(b, conn, workload.sql)
			if err := primary.WriteHeartbeat(b.Context(), conn, "test", change.Nonce{}); err != nil {
				b.Fatal(err)
			}
			for _, transport := range [][2]string{{"tcp", server.TCPDSN()}, {"unix", server.DSN(pgtest.Database)}} {
				b.Run(transport[0], func(b *testing.B) {
					for b.Loop() {
						err := New(source.Config{PrimaryDSN: transport[1], SlotName: testSlot}).Run(b.Context(), history, initial, drainSink{})
						if !errors.Is(err, errDrained) {
							b.Fatal(err)
						}
					}
					b.ReportMetric(workload.count*float64(b.N)/b.Elapsed().Seconds(), workload.unit)
				})
			}
		})
	}
}
