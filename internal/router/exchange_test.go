package router

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"slipstream/internal/pgwire"
	"slipstream/internal/router/routing"
)

func TestLossWithinAMessageCountsAsACrash(t *testing.T) {
	row := pgwire.AppendMessage(nil, 'D', strings.Repeat("x", 3*replicaBufferSize))
	for size, expected := range map[int]routing.Fault{
		len(row): routing.FaultLost, len(row) - 1: routing.FaultPartialMessage, pgwire.HeaderSize + 1: routing.FaultPartialMessage,
	} {
		e := exchange{session: &session{server: &server{stopped: t.Context()}},
			connection: &connection{replica: &replica{}, reader: pgwire.NewMessageReader(bytes.NewReader(row[:size]), replicaBufferSize)}}
		var err error
		for err == nil {
			_, err = e.readWholeMessage()
		}
		if failed, _ := errors.AsType[*fault](err); failed == nil || failed.kind != expected {
			t.Errorf("the end of the stream after %d of %d bytes gives %v, expected the fault %s", size, len(row), err, expected)
		}
	}
}
