package schema

import (
	"testing"

	"slipstream/internal/schema/capture"
)

func TestProbeIgnoresStatistics(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE TABLE t (id int PRIMARY KEY)")
	conn := p.primaryServer.Open(t)
	probeAfter := func(statements ...string) string {
		for _, sql := range statements {
			p.exec(sql)
		}
		version, err := capture.ProbeCatalogs(t.Context(), conn)
		p.must(err)
		return version
	}
	const insertSQL = "INSERT INTO t SELECT count(*) FROM t"
	probeAfter()
	for _, sql := range []string{
		"UPDATE pg_attribute SET attacl = attacl WHERE attrelid = 't'::regclass AND attnum = 1", "UPDATE pg_class SET relacl = relacl WHERE relname = 't'",
		"UPDATE pg_class SET relacl = '{}' WHERE relname = 't'; TRUNCATE t",
		"UPDATE pg_index SET indisvalid = true WHERE indrelid = 't'::regclass",
	} {
		version := probeAfter(insertSQL, "ANALYZE t")
		if probeAfter(insertSQL, "VACUUM ANALYZE t", "TRUNCATE t", "VACUUM FULL t") != version {
			t.Error("VACUUM, ANALYZE or TRUNCATE has changed the probe")
		}
		if probeAfter(sql, insertSQL, "ANALYZE t") == version {
			t.Errorf("%s has not changed the probe", sql)
		}
	}
}
