package pgoutput

import (
	"testing"

	"slipstream/internal/changelog"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/source"
	"slipstream/internal/source/wal"
)

// logSink is a source.LogSink.
type logSink struct {
	source.Sink
	lastCommit changelog.Commit
}

func (s logSink) GetLastCommit() changelog.Commit { return s.lastCommit }

// A new Run decodes the log's last commit again.
func TestRunContinuesAfterASummarizedCommit(t *testing.T) {
	t.Parallel()
	h := newHarness(t, itemsDDL+"; CREATE TABLE target (id int PRIMARY KEY)")
	h.source = New(source.Config{PrimaryDSN: h.server.TCPDSN(), SlotName: testSlot, Summarize: wal.Summarize})
	if pgtest.QueryValue[int](t, h.conn, "SELECT current_setting('server_version_num')::int") >= 150000 {
		h.commitUndecodableTransaction()
	} else {
		h.exec("INSERT INTO target VALUES (1)")
	}
	h.start()
	h.waitUntil("the commit arrives", func() bool { return len(h.recorder.GetCommitted()) > 0 })
	h.stop()
	last := h.recorder.GetCommitted()[0]
	h.startWithSink(logSink{h.recorder, changelog.Commit{Position: last.Position, Previous: h.initial, Time: last.Time}})
	h.exec(insertItems(1, 10))
	h.assertTableMatches("items")
	if count := len(h.recorder.GetCommitted()); count != 3 {
		t.Errorf("%d commits, expected the summarized one, the insert and a heartbeat", count)
	}
}
