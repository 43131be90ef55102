package chaos

import (
	"testing"
	"time"

	"slipstream/internal/lab/checker"
)

func TestSnapshotAgeExcludesJumpOfWallClock(t *testing.T) {
	t.Parallel()
	previous := checker.PrimarySample{Time: 50 * time.Second, OldestSnapshotAge: 9 * time.Second}
	for reported, expected := range map[time.Duration]time.Duration{time.Second: time.Second, 11 * time.Second: 11 * time.Second, 33 * time.Second: 11 * time.Second} {
		if age := limitSnapshotAge(previous, checker.PrimarySample{Time: 52 * time.Second, OldestSnapshotAge: reported}); age != expected {
			t.Errorf("a reported age of %s counts as %s, expected %s", reported, age, expected)
		}
	}
}
