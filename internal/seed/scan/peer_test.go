package scan

import (
	"slices"
	"testing"

	"slipstream/internal/testsupport"
)

func TestPeerConnectionCanAlwaysUseTLSAndKeepsRequiringIt(t *testing.T) {
	t.Parallel()
	for dsn, expected := range map[string][]bool{
		"host=db sslmode=disable": {false, true}, "host=/run/postgresql": {false, true}, "host=db sslmode=prefer": {true, false}, "host=db sslmode=require": {true},
	} {
		config, err := buildPeerConfig(dsn, "peer:7432")
		testsupport.RequireNoError(t, err)
		usesTLS := []bool{config.TLSConfig != nil}
		for _, fallback := range config.Fallbacks {
			usesTLS = append(usesTLS, fallback.TLSConfig != nil)
		}
		if !slices.Equal(usesTLS, expected) {
			t.Errorf("the attempts for %q use TLS as %v, expected %v", dsn, usesTLS, expected)
		}
	}
}
