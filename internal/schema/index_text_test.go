package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestRenameParsesEqualIndexTextsOnce(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE SCHEMA app; CREATE TYPE app.status AS ENUM ('open', 'done');
		CREATE TABLE app.event (id int PRIMARY KEY, status app.status) PARTITION BY LIST (id);
		CREATE INDEX ON app.event (id) WHERE status = 'open'; CREATE INDEX ON app.event (id) WHERE status = 'done';
		DO $$ BEGIN FOR i IN 1..40 LOOP EXECUTE format('CREATE TABLE app.event_%s PARTITION OF app.event FOR VALUES IN (%1$s)', i); END LOOP; END $$`)
	allocateOID := func() int64 {
		return pgtest.QueryValue[int64](t, p.store, "SELECT id::bigint FROM lo_create(0) id WHERE lo_unlink(id) = 1")
	}
	for _, step := range []struct{ sql, typeName string }{
		{"ALTER TYPE app.status RENAME TO state", `"app"."state"`},
		{"ALTER SCHEMA app RENAME TO library", `"library"."state"`},
	} {
		firstOID := allocateOID()
		p.run(step.sql)
		if oidCount := allocateOID() - firstOID; oidCount >= 80 {
			t.Errorf("%s: the store allocated %d OIDs, expected fewer than the 80 indexes", step.sql, oidCount)
		}
		for _, label := range []string{"open", "done"} {
			if indexCount := pgtest.QueryValue[int](t, p.store, "SELECT count(*) FROM slipstream.object WHERE class = 'index' AND strpos(definition ->> 'body', $1) > 0",
				"'"+label+"'::"+step.typeName); indexCount != 41 {
				t.Errorf("%s: %d indexes of label %s name type %s, expected 41", step.sql, indexCount, label, step.typeName)
			}
		}
	}
}
