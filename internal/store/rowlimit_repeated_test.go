package store

import (
	"errors"
	"testing"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/schema/tablestate"
)

func TestFurtherSlowTableHasALowerLimit(t *testing.T) {
	f := newLookupFixture(t)
	// A time in the future stays recent however slowly the test runs.
	for offset, expectsCancellation := range map[time.Duration]bool{-time.Hour: false, time.Hour: true} {
		f.writer.store.config.SlowRowsTime = time.Now().Add(offset)
		work := &f.writer.pipeline.rowWork
		work.begin([]expectation{{statement: &statement{table: change.FirstUserOID}}}, 0)
		f.writer.LimitRowWork()
		work.startTime -= time.Second
		if hasCancelled := f.writer.LimitRowWork(); hasCancelled != expectsCancellation {
			t.Errorf("with SlowRowsTime at %s, hasCancelled = %t", offset, hasCancelled)
		}
		work.end()
	}
}

func TestDroppedKeylessTableOutdatesItsCopy(t *testing.T) {
	f := newLookupFixture(t)
	dropped := tablestate.Table{Schema: "public", Name: "dropped", StoreOID: 1 << 30}
	if err := f.writer.updateRowIndex(t.Context(), dropped, &tableDefinition{}, filledRowIndex); !errors.Is(err, tablestate.ErrOutdatedCopy) {
		t.Errorf("the error is %v; expected ErrOutdatedCopy", err)
	}
}
