package errorlog

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestLimiterLogsRepeatedErrorsRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		var limiter Limiter
		logger := slog.New(slog.NewTextHandler(&output, nil))
		for index, step := range []struct {
			delay    time.Duration
			text     string
			expected bool
		}{
			{0, "a", true}, {0, "b", false}, {2 * time.Second, "a", false}, {0, "b", true},
			{29 * time.Second, "b", false}, {2 * time.Second, "b", true},
		} {
			time.Sleep(step.delay)
			output.Reset()
			if limiter.Warn(logger, "failure", errors.New(step.text)); (output.Len() > 0) != step.expected {
				t.Errorf("step %d logged %q, expected output: %t", index, output.String(), step.expected)
			}
		}
	})
}
