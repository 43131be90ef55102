package store

import (
	"fmt"
	"testing"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/postgres/pgtest"
)

func TestKeyLookupInADrainedTableUsesTheKeyIndex(t *testing.T) {
	f := newLookupFixture(t)
	keys := &AmbiguousKeys{}
	for _, key := range []string{"n", "n::text", "md5(n::text)::uuid"} {
		for otherIndex, isAmbiguous := range map[string]bool{"(value, a)": true, "(a, value)": false, "(value) INCLUDE (a)": false} {
			pgtest.Exec(t, f.conn, fmt.Sprintf(`DROP TABLE IF EXISTS looked_up;
				CREATE TABLE looked_up WITH (vacuum_truncate = off) AS SELECT %s AS a, n AS value FROM generate_series(1, 5000) n;
				CREATE UNIQUE INDEX ON looked_up (a); CREATE INDEX ON looked_up %s; DELETE FROM looked_up`, key, otherIndex))
			pgtest.Exec(t, f.conn, "VACUUM ANALYZE looked_up")
			pgtest.Exec(t, f.conn, fmt.Sprintf("INSERT INTO looked_up SELECT %s, n FROM generate_series(10001, 10000 + %d) n", key, lookupRowCount))
			f.require(keys.Refresh(t.Context(), f.conn))
			if keys.hasTable(pgtest.QueryValue[uint32](t, f.conn, "SELECT to_regclass('looked_up')::oid")) != isAmbiguous {
				t.Errorf("index %s: expected isAmbiguous = %t", otherIndex, isAmbiguous)
			}
			for _, kind := range []rowset.Kind{rowset.Delete, rowset.Update, rowset.Move} {
				f.checkReadCount(key+" "+otherIndex, []string{"a"}, rowset.Operation{Kind: kind}, true)
			}
		}
	}
}
