package verify

import (
	"testing"

	"slipstream/internal/schema/tablestate"
	"slipstream/internal/seed/scan"
	"slipstream/internal/testsupport"
)

func TestEachTextOfAnISNHasOneHash(t *testing.T) {
	t.Parallel()
	const domainOID, isnOID = 20001, 20000
	table := &scan.Table{Table: tablestate.Table{Columns: []string{"code"}}, ColumnTypes: []uint32{domainOID}, HasBinaryFormat: []bool{false}}
	hasher := newRowHasher(table, containerTypes{domainOID: {kindDomain, []uint32{isnOID}}, isnOID: {kind: kindISN}})
	groups := map[uint64]int{}
	for group, texts := range [][]string{
		{"0-393-04002-X", "978-0-393-04002-9", "9780393040029"}, {"0-393-04002-X!", "9780393040029!"}, {"M-47999-002-3", "9790479990023"},
		{"977-1436-452-05-3", "9771436452053"}, {"003-600029145-2", "0036000291452"}, {""},
	} {
		for index, text := range texts {
			row, err := hasher.hashTuple(newTuple(text), nil)
			testsupport.RequireNoError(t, err)
			if known, isKnown := groups[row.hash]; isKnown != (index > 0) || isKnown && known != group {
				t.Errorf("%q has a known hash: %t, of group %d; expected only the hash of the texts in group %d", text, isKnown, known, group)
			}
			groups[row.hash] = group
		}
	}
}
