package replica

import (
	"context"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/relay"
)

type repeatingLog []change.Record

func (l repeatingLog) Next(context.Context) ([]change.Record, error) { return l, nil }

func TestFailoverBeforeTheDescriptionEndNeedsASeed(t *testing.T) {
	t.Parallel()
	history := change.History{Timeline: 1}
	reconnection, failover := change.Record{Kind: change.KindReset, History: history}, change.Record{Kind: change.KindReset, History: change.History{Timeline: 2}}
	before, after := change.Record{Kind: change.KindCommit, Position: 19}, change.Record{Kind: change.KindHeartbeat, Position: 20}
	for index, test := range []struct {
		records        repeatingLog
		descriptionEnd change.Position
		needsSeed      bool
	}{
		{repeatingLog{before, failover, after}, 20, true},
		{repeatingLog{reconnection, before, after, failover}, 20, false},
		{repeatingLog{failover}, 0, false},
	} {
		log := seededLog{source: test.records, history: history, position: 10, descriptionEnd: test.descriptionEnd}
		if records, err := log.Next(t.Context()); relay.NeedsSeed(err) != test.needsSeed || !test.needsSeed && len(records) != len(test.records) {
			t.Errorf("case %d: %d records and error %v; expected a seed: %t", index, len(records), err, test.needsSeed)
		}
	}
}
