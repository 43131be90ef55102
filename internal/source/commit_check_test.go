package source

import (
	"context"
	"testing"

	"slipstream/internal/change"
)

type countingChecker struct{ checkCount int }

func (*countingChecker) IsCheckedPayload(payload []byte) bool                { return string(payload) == "revoke" }
func (*countingChecker) CheckCommit(context.Context, uint32) ([]byte, error) { return nil, nil }
func (*countingChecker) IsRoleCapture([]byte) bool                           { return false }

func (*countingChecker) CheckRoleCapture(context.Context, uint32) ([]byte, error) { return nil, nil }

func (c *countingChecker) NeedsCheck(uint32) bool {
	c.checkCount++
	return false
}

func TestPrivilegeChangeWithoutRowsIsChecked(t *testing.T) {
	t.Parallel()
	for payload, expected := range map[string]int{"revoke": 1, "capture": 0} {
		assembler, checker := NewAssembler(discardSink{}), &countingChecker{}
		assembler.checker = checker
		requireNoError(t, assembler.AddChange(10, 10, &change.Change{Op: change.OpSchema, Payload: []byte(payload)}))
		requireNoError(t, assembler.Commit(10, 100, 1))
		if checker.checkCount != expected {
			t.Errorf("the commit of payload %q had %d checks, expected %d", payload, checker.checkCount, expected)
		}
	}
}
