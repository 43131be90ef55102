package schema

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestCommandDescribesOnlyTheChangedPartsOfPartitions(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE TYPE mood AS ENUM ('sad');
		CREATE TABLE event (id int PRIMARY KEY, indexed text, checked int CHECK (checked > 0), counted int, local text, code varchar(5)) PARTITION BY LIST (id);
		CREATE INDEX ON event (lower(indexed));`+repeatSQL(4, "CREATE TABLE event_# PARTITION OF event FOR VALUES IN (#); INSERT INTO event VALUES (#)")+`
		CREATE INDEX ON event_2 (local); CREATE STATISTICS pairs ON id, counted FROM event_3`)
	all := []int{1, 2, 3, 4}
	for _, testCase := range []struct {
		action string
		// expected has the numbers of the partitions whose members the command lists.
		expected []int
	}{
		{"ADD note text DEFAULT 'none', ADD feeling mood", nil},
		{"RENAME note TO remark", nil},
		{"ALTER remark SET DEFAULT 'some'", nil},
		{"ALTER code TYPE varchar(9)", nil},
		{"DROP remark", nil},
		{"RENAME local TO regional", []int{2}},
		{"RENAME counted TO sampled", []int{3}},
		{"DROP regional", all},
		{"RENAME indexed TO sorted", all},
		{"RENAME checked TO positive", all},
		{"ADD CHECK (id < 9)", all},
		{"ADD UNIQUE (id, code)", all},
		{"ALTER code TYPE text", all},
		{"ADD doubled int GENERATED ALWAYS AS (id * 2) STORED", all},
		{"ADD origin regclass", all},
	} {
		p.must(p.replayLog())
		p.payloads = nil
		p.exec("ALTER TABLE event " + testCase.action)
		p.must(p.replayLog())
		listed := slices.DeleteFunc(slices.Clone(all), func(number int) bool {
			oid := pgtest.QueryValue[uint32](t, p.primary, fmt.Sprintf("SELECT 'event_%d'::regclass::oid", number))
			return !bytes.Contains(slices.Concat(p.payloads...), fmt.Appendf(nil, `{"oid": %d, "sub": 0, "mode": "observe", "class": "members"`, oid))
		})
		if !slices.Equal(listed, testCase.expected) {
			t.Errorf("%s has described the members of the partitions %d, expected %d", testCase.action, listed, testCase.expected)
		}
		if p.getTable("event_4").State != tablestate.Unreplicated {
			p.copyTables()
			p.checkMatch()
		}
	}
	for _, number := range all {
		p.checkRefused(fmt.Sprintf("TABLE event_%d", number), "regclass")
	}
}
