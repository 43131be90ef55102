package integrity

import (
	"os"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/rangeset"
)

func TestZeroPagesAreSuspectUnlessAnIndexProvesThemUnused(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, startGuardedServer(t))
	candidates := map[string]rangeset.Set[int64]{}
	var expected []string
	var incompleteIndexFiles []uint32
	for _, testCase := range []struct {
		name, setUpSQL string
		// zeroedPages has a page index by relation. Every table also gets an unused page at its end.
		zeroedPages map[string]int64
		isSuspect   bool
	}{
		{name: "unused", setUpSQL: "CREATE INDEX ON # (id)"},
		{name: "unused_duplicates", setUpSQL: "CREATE INDEX ON # ((id % 2))"},
		{name: "vacuumed", setUpSQL: "CREATE INDEX ON # (id); DELETE FROM # WHERE id < 9000; VACUUM #", zeroedPages: map[string]int64{"#": 7}},
		{name: "zeroed", setUpSQL: "CREATE INDEX ON # (id)", zeroedPages: map[string]int64{"#": 7}, isSuspect: true},
		{name: "zeroed_duplicates", setUpSQL: "CREATE INDEX ON # ((id % 2))", zeroedPages: map[string]int64{"#": 7}, isSuspect: true},
		{name: "zeroed_leaf", setUpSQL: "CREATE INDEX #_index ON # (id)", zeroedPages: map[string]int64{"#": 0, "#_index": 1}, isSuspect: true},
		{name: "zeroed_root", setUpSQL: "DELETE FROM # WHERE id > 10; CREATE INDEX #_index ON # (id)", zeroedPages: map[string]int64{"#": 0, "#_index": 1}, isSuspect: true},
		{name: "no_index", setUpSQL: "ANALYZE #", isSuspect: true},
		{name: "other_indexes", setUpSQL: "CREATE INDEX ON # (id) WHERE id > 0; CREATE INDEX ON # USING brin (id)", isSuspect: true},
		{name: "unfilled_index", setUpSQL: "CREATE INDEX #_index ON # (id)", isSuspect: true},
		{name: "zeroed_toast", setUpSQL: "CREATE INDEX ON # (id); ALTER TABLE # ADD body text, ALTER body SET STORAGE EXTERNAL; INSERT INTO # VALUES (0, repeat('x', 50000))",
			zeroedPages: map[string]int64{"toast": 2}, isSuspect: true},
	} {
		f.exec(strings.Split(strings.ReplaceAll("CREATE TABLE # AS SELECT generate_series(1, 10000) id; "+testCase.setUpSQL+"; CHECKPOINT", "#", testCase.name), "; ")...)
		addCandidates := func(relation string) {
			candidates[pgtest.QueryValue[string](t, f.conn, "SELECT pg_relation_filepath($1::text::regclass)", relation)] = pageSet{rangeset.NewRange[int64](0, 100)}
		}
		addCandidates(testCase.name)
		info, err := os.Stat(f.getFilePath(testCase.name))
		f.require(err)
		f.require(zeroPage(f.getFilePath(testCase.name), info.Size()/pageBytes))
		for relation, pageIndex := range testCase.zeroedPages {
			if relation = strings.ReplaceAll(relation, "#", testCase.name); relation == "toast" {
				relation = pgtest.QueryValue[string](t, f.conn, "SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = $1", testCase.name)
			}
			addCandidates(relation)
			f.require(zeroPage(f.getFilePath(relation), pageIndex))
		}
		if testCase.name == "unfilled_index" {
			incompleteIndexFiles = []uint32{pgtest.QueryValue[uint32](t, f.conn, "SELECT pg_relation_filenode('unfilled_index_index')")}
		}
		if testCase.isSuspect {
			expected = append(expected, testCase.name)
		}
	}
	suspects, err := FindSuspectTables(t.Context(), f.conn, f.server.DataDirectory(), candidates, incompleteIndexFiles)
	f.require(err)
	var actual []string
	for _, suspect := range suspects {
		actual = append(actual, suspect.Name)
	}
	slices.Sort(expected)
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Errorf("the suspect tables are %v, expected %v", actual, expected)
	}
}

func FuzzBTreePage(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x1c\x00\x20\x00\x00\x00\x00\x00\x00\x00\x00\x00\x20\x00\x00\x00\x00\x00\x00\x00\xff\xff\xff\xff\xff\x2f\x00\x20"), byte(leafFlag))
	f.Fuzz(func(t *testing.T, content []byte, flags byte) {
		var page btreePage
		copy(page[:], content)
		page[btreeFlagsOffset] = flags
		if page.hasReference(nil, nil) && !page.hasReference(pageSet{rangeset.NewRange[int64](0, 1<<32)}, nil) {
			t.Error("more heap pages have fewer references")
		}
	})
}
