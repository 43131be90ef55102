package checksum_test

import (
	"testing"

	"slipstream/internal/lab/checksum"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestChecksumDetectsChangeInLatin1Database(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, nil, "--encoding", "LATIN1")
	conn, err := checksum.Connect(t.Context(), server.TCPDSN())
	testsupport.RequireNoError(t, err)
	defer conn.Close(t.Context())

	pgtest.Exec(t, conn, `CREATE TABLE public."café" AS SELECT 'é' AS letter`)
	tables, err := checksum.ListTables(t.Context(), conn)
	if err != nil || len(tables) != 1 || tables[0] != `public."café"` {
		t.Fatalf("ListTables() = %q, %v", tables, err)
	}
	before, err := checksum.Compute(t.Context(), conn, tables[0])
	testsupport.RequireNoError(t, err)
	pgtest.Exec(t, conn, `UPDATE public."café" SET letter = 'è'`)
	after, err := checksum.Compute(t.Context(), conn, tables[0])
	testsupport.RequireNoError(t, err)
	if before.RowCount != 1 || after.RowCount != 1 || before.Sum == after.Sum {
		t.Fatalf("checksums %v and %v, expected one row each and different sums", before, after)
	}
}
