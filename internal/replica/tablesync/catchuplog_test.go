package tablesync

import (
	"context"
	"errors"
	"testing"

	"slipstream/internal/change"
)

type constantLog []change.Record

func (l constantLog) Next(context.Context) ([]change.Record, error) { return l, nil }

func TestCatchUpEndsAtRefreshWithoutRows(t *testing.T) {
	t.Parallel()
	refresh := change.Change{Op: change.OpSchema, Payload: []byte(`{"entries": [{"oid": 20000, "isConcurrentRefresh": true}]}`)}
	log := constantLog{{Kind: change.KindHeartbeat, Position: 1}, {Kind: change.KindCommit, Position: 2, Changes: refresh.AppendTo(nil)}}
	for table, expected := range map[change.TableID]error{20000: errCopyOutdated, 20001: nil} {
		if _, err := (copyRequestCheckingLog{log, []change.TableID{table}}).Next(t.Context()); !errors.Is(err, expected) {
			t.Errorf("the catch-up of table %d got the error %v, expected %v", table, err, expected)
		}
	}
}
