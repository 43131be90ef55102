package pgoutput

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestKnownIssueWALSenderWaitsForAnAlteredCompositeType(t *testing.T) {
	t.Parallel()
	h := newHarness(t, "CREATE TYPE pair AS (a int); CREATE TABLE nested (id int PRIMARY KEY, value pair)")
	h.exec("INSERT INTO nested VALUES (1, '(1)')")
	pgtest.Exec(t, h.server.Open(t), "BEGIN; ALTER TYPE pair ADD ATTRIBUTE b int")
	h.start()
	var err error
	h.waitUntil("the row arrives or the walsender waits", func() bool {
		if pgtest.QueryValue[bool](t, h.conn, "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'pair'::regclass AND NOT granted)") {
			err = errors.New("the walsender waits for the lock of type pair")
		}
		return err != nil || len(h.listChanges("nested")) > 0
	})
	testsupport.ExpectKnownIssue(t, "pgoutput waits for an open transaction that has altered a composite type", "waits for the lock", err)
}

func TestKnownIssueUnidentifiedDecodingErrorCausesGap(t *testing.T) {
	t.Parallel()
	var s logicalSource
	var err error
	for range maxDecodingFailures {
		err = s.classifyFailure(progress{}, &pgconn.PgError{Code: internalErrorCode, Message: "could not open relation with OID 20000"})
	}
	testsupport.ExpectKnownIssue(t, "pgoutput decodes open transactions again, or cannot decode one", "times to decode", err)
}
