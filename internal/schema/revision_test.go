package schema

import (
	"testing"

	"slipstream/internal/schema/tablestate"
)

func TestOnlyIncompatibleChangesOutdateACopy(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE TYPE mood AS ENUM ('good'); CREATE TABLE item AS SELECT 1 AS id")
	p.exec("ALTER TABLE item ADD PRIMARY KEY (id)")
	p.must(p.replayLog())
	for _, testCase := range []struct {
		action       string
		isCompatible bool
	}{
		{"ADD price int DEFAULT 1", true},
		{"ADD mood mood", true},
		{"RENAME price TO cost", true},
		{"ALTER cost SET DEFAULT 2", true},
		{"ALTER cost SET NOT NULL", false},
		{"ALTER cost DROP NOT NULL", true},
		{"ADD first_mood mood DEFAULT 'good'", false},
		{"ADD body xml DEFAULT '<a/>'", false},
		{"ADD weight float DEFAULT random()", false},
		{"ADD doubled int GENERATED ALWAYS AS (id * 2) STORED", false},
		{"RENAME doubled TO twice", false},
		{"ALTER cost TYPE bigint", false},
		{"DROP mood, ADD mood mood", false},
	} {
		noted := p.getTable("item")
		p.exec("ALTER TABLE item " + testCase.action)
		p.must(p.replayLog())
		if _, err := LoadRevisedTable(t.Context(), p.store, noted); noted.State != tablestate.Copying || (err == nil) != testCase.isCompatible {
			t.Errorf("after %s in state %s, the error is %v; isCompatible is %t", testCase.action, noted.State, err, testCase.isCompatible)
		}
	}
}
