package inspector

import (
	"os"
	"testing"

	"slipstream/internal/watchdog"
)

func FuzzParseProcess(f *testing.F) {
	const content = "7 (a) R (b) D 1 7 7 0 -1 4194304 9 0 0 0 30 12 5 5 20 0 3 0 100"
	if actual, expected := parseProcess([]byte(content)), (process{"D", 42, 3}); actual != expected {
		f.Errorf("parseProcess(%q) = %+v; expected %+v", content, actual, expected)
	}
	if own := readProcess(watchdog.ProcessID(os.Getpid())); own.State == "" || own.threadCount < 2 {
		f.Errorf("this process is %+v; expected a state and several threads", own)
	}
	f.Add([]byte(content))
	f.Add([]byte(content[:30]))
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed := parseProcess(content); parsed.State == "" && parsed != (process{}) {
			t.Errorf("parseProcess(%q) = %+v; expected no figures without a state", content, parsed)
		}
	})
}
