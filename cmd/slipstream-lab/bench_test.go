package main

import (
	"slices"
	"strings"
	"testing"
)

func TestFlagsOverrideScenario(t *testing.T) {
	t.Parallel()
	options, _, err := parseBenchArguments([]string{"--rate", "7", "full", "--peers", "logical,standby", "--replica-arg=--max-workers=8"})
	if err != nil || options.Scenario != "full" || options.ReplicaCount != 12 || options.BookingRate != 7 ||
		len(options.Peers) != 2 || !slices.Equal(options.ReplicaArguments, []string{"--max-workers=8"}) {
		t.Errorf("options = %+v (%v), expected scenario full with the flags' values", options, err)
	}
	if _, _, err := parseBenchArguments([]string{"ful"}); err == nil || !strings.Contains(err.Error(), "full") {
		t.Errorf("a misspelled scenario returned %v, expected the list of scenarios", err)
	}
}
