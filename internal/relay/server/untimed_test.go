package server

import (
	"errors"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/changelog/logtest"
	"slipstream/internal/relay"
	"slipstream/internal/testsupport"
)

// A subscriber's optional commit can be missing from the relay's log, so the last commit before it decides.
func TestSubscriberAfterAnOptionalCommit(t *testing.T) {
	t.Parallel()
	primary := newFakePrimary(1)
	relayNode := startRelay(t, primary, Config{})
	writeCommit := func(commitTime change.CommitTime) change.Position {
		return primary.update(func() {
			primary.generator.Position += 100
			record := primary.generator.NewCommit([]byte("payload"))
			record.CommitTime = commitTime
			primary.records = append(primary.records, record)
		})
	}
	first, optional, second := writeCommit(10), writeCommit(-20), writeCommit(30)
	writeCommit(40)
	for name, test := range map[string]struct {
		after      change.Position
		commitTime change.CommitTime
		isLost     bool
	}{
		"the log has it":                   {optional, -10, false},
		"the log lacks it":                 {first + 1, -10, false},
		"the log has another one":          {optional + 1, -10, false},
		"the commit before it is lost":     {optional, -11, true},
		"the subscriber would skip commit": {second + 1, -10, true},
	} {
		config := relay.ClientConfig{Addresses: []string{relayNode.address}, CommitTime: test.commitTime}
		_, err := subscribeWith(t, config, logtest.History, test.after).Next(testsupport.NewContext(t))
		if errors.Is(err, change.ErrHistory) != test.isLost || err != nil && !test.isLost {
			t.Errorf("%s: got %v, expected a lost history: %t", name, err, test.isLost)
		}
	}
}
