package pgoutput

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/description"
	"slipstream/internal/source"
	"slipstream/internal/source/wal"
)

func TestRowAboveTheMessageLimitBecomesACopyRequest(t *testing.T) {
	t.Parallel()
	const valueCount = 103 // Each has 10 MiB, and is stored compressed.
	var columns strings.Builder
	for index := range valueCount {
		fmt.Fprintf(&columns, ", value_%d text", index)
	}
	h := newHarness(t, itemsDDL+"; CREATE TABLE wide (id int PRIMARY KEY"+columns.String()+")")
	h.source = New(source.Config{PrimaryDSN: h.server.TCPDSN(), SlotName: testSlot, Summarize: wal.Summarize})
	h.exec("CREATE TEMPORARY TABLE compressed AS SELECT repeat('x', 10 << 20) AS value; INSERT INTO wide SELECT 1" + strings.Repeat(", value", valueCount) + " FROM compressed")
	h.start()
	if pgtest.QueryValue[int](t, h.conn, "SELECT current_setting('server_version_num')::int") < 150000 {
		if err := h.waitForExit(); !errors.Is(err, change.ErrGap) {
			t.Errorf("Run returned %v, expected ErrGap", err)
		}
		return
	}
	h.exec(insertItems(1, 10))
	h.assertTableMatches("items")
	expected := description.EncodeCopyRequest(pgtest.QueryValue[change.TableID](t, h.conn, "SELECT 'wide'::regclass::oid"))
	if !slices.ContainsFunc(h.recorder.GetCommitted()[0].Changes, func(c change.Change) bool { return bytes.Equal(c.Payload, expected) }) {
		t.Error("the first commit lacks the request to copy the table")
	}
}
