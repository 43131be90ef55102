package main

import (
	"io"
	"strings"
	"testing"
)

func TestChaosRejectsInvalidFreightFlags(t *testing.T) {
	t.Parallel()
	for expected, arguments := range map[string][]string{
		"need --full-load":    {"--rate", "100"},
		"booking rate (0)":    {"--full-load", "--rate", "0"},
		"shipment count is 7": {"--full-load", "--rows", "7"},
	} {
		command := newRootCommand()
		command.SetErr(io.Discard)
		command.SetArgs(append([]string{"chaos", "--slipstream", "true", "--output-dir", t.TempDir()}, arguments...))
		if err := command.Execute(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("chaos %v returned %v, expected %q", arguments, err, expected)
		}
	}
}
