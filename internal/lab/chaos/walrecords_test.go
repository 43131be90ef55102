package chaos

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/checker"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// Logical decoding is the reference here, with a workload that it can decode.
func TestCommitPositionsEqualThoseOfLogicalDecoding(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartPrimary(t, nil)
	conn := primary.Open(t)
	path := filepath.Join(t.TempDir(), historyFileName)
	recorder, err := createRecorder(path, checker.Run{})
	testsupport.RequireNoError(t, err)
	order := commitOrder{dsn: primary.TCPDSN(), recorder: recorder}
	pgtest.Exec(t, conn, "CREATE PUBLICATION reference")
	pgtest.Exec(t, conn, "SELECT pg_create_logical_replication_slot('reference', 'pgoutput')")
	testsupport.RequireNoError(t, order.createSlot(t.Context(), conn))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go order.run(ctx)

	// The sizes move the records across every offset of a page.
	const transactionCount = 3000
	for id := 1; id <= transactionCount; id++ {
		pgtest.Exec(t, conn, fmt.Sprintf(`BEGIN; SELECT pg_logical_emit_message(true, '%s', '%d'); SAVEPOINT s;
			SELECT pg_logical_emit_message(true, 'padding', repeat('x', %d)); %s`,
			messagePrefix, id, id*37%20_000, []string{"COMMIT", "COMMIT", "ROLLBACK"}[id%3]))
		if id%1000 == 500 {
			pgtest.Exec(t, conn, "SELECT pg_switch_wal(); SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
		}
	}
	pgtest.WaitUntil(t, "the last commit is read", func() bool { return order.lastTransactionID.Load() == transactionCount })
	testsupport.RequireNoError(t, recorder.close())

	rows, _ := conn.Query(t.Context(), `SELECT (lsn - '0/0')::int8 FROM pg_logical_slot_peek_binary_changes('reference', NULL, NULL,
		'proto_version', '1', 'messages', 'true', 'publication_names', 'reference') WHERE get_byte(data, 0) = ascii('C')`)
	expected, err := pgx.CollectRows(rows, pgx.RowTo[uint64])
	testsupport.RequireNoError(t, err)
	file, err := os.Open(path)
	testsupport.RequireNoError(t, err)
	defer file.Close()
	history, err := checker.ReadHistory(file)
	testsupport.RequireNoError(t, err)
	if len(history.Commits) != transactionCount*2/3 {
		t.Fatalf("recorded %d commits, expected %d", len(history.Commits), transactionCount*2/3)
	}
	for _, commit := range history.Commits {
		if _, isFound := slices.BinarySearch(expected, uint64(commit.Position)); !isFound || commit.TransactionID%3 == 2 {
			t.Fatalf("logical decoding has no commit %+v", commit)
		}
	}
}

func FuzzRecordSplitter(f *testing.F) {
	f.Add(uint16(0), make([]byte, 64))
	f.Add(uint16(1020), append([]byte{40, 0, 0, 0}, make([]byte, 80)...))
	f.Fuzz(func(t *testing.T, wordOffset uint16, data []byte) {
		start := checker.LSN(wordOffset) * recordAlignment
		splitter := recordSplitter{position: start}
		for piece := range slices.Chunk(data, 13) {
			if splitter.write(piece, func(walRecord, checker.LSN) error { return nil }) != nil {
				return
			}
		}
		if consumed := int(splitter.position-start) + len(splitter.unread); consumed != len(data) {
			t.Errorf("the splitter accounts for %d of %d bytes", consumed, len(data))
		}
	})
}
