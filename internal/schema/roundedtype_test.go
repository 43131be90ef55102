package schema

import (
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// seg stands for PostGIS's types, which have no binary format either.
func TestTypesWithRoundedTextAreNotPublished(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, "CREATE EXTENSION seg; CREATE TABLE t (id int PRIMARY KEY, extent seg)")
	for name, isRounded := range map[string]bool{"box2d": true, "box3d": true, "spheroid": true, "raster": false} {
		p.exec("BEGIN; ALTER TYPE seg RENAME TO " + name)
		refusal := pgtest.QueryValue[string](t, p.primary, "SELECT coalesce(refusal, '') FROM slipstream.check_eligibility(ARRAY['t'::regclass])")
		if strings.Contains(refusal, "whose text is rounded") != isRounded {
			t.Errorf("a table with %s has the refusal %q, expected one: %t", name, refusal, isRounded)
		}
		p.exec("ROLLBACK")
	}
}
