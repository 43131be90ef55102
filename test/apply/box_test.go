package apply

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

func TestInvertedBoxesKeepTheirCorners(t *testing.T) {
	const insert = "INSERT INTO zone (area, areas) SELECT area, ARRAY[area] FROM box(circle(point(0, 0), -1)) area"
	runCases(t, clustertest.Options{}, []testCase{{"boxes", "CREATE TABLE zone (id serial PRIMARY KEY, area box, areas box[]);" + insert, func(s *scenario) {
		s.exec(insert)
		parameter := pgtype.Box{P: [2]pgtype.Vec2{{X: 0, Y: 0}, {X: 1, Y: 1}}, Valid: true}
		if width := pgtest.QueryValue[float64](s.T, s.connectReplica(), "SELECT width($1::box)", parameter); width != 1 {
			s.Errorf("a reader's parameter has the width %v, expected 1", width)
		}
	}}})
}
