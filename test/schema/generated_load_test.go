package schema

import (
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// A table with a composite column has no shadow table, so only a copy can compare the generated values of its load.
func TestLoadWithoutShadowTableHasItsGeneratedValuesCompared(t *testing.T) {
	t.Parallel()
	// The wider type leaves 1.3 in the existing row, for which the expression now gives 1.256.
	const definition = `TABLE @ (id int NOT NULL, value pair, price numeric, rounded numeric(5, 1) GENERATED ALWAYS AS (price) STORED);
		INSERT INTO @ VALUES (1, (2, 3), 1.256); ALTER TABLE @ ALTER rounded TYPE numeric(7, 3); ALTER TABLE @ ADD PRIMARY KEY (id)`
	c := clustertest.Start(t, clustertest.Options{Source: "wal", AllowsRepairs: true,
		Fixture: "CREATE TYPE pair AS (a int, b int); CREATE UNLOGGED " + strings.ReplaceAll(definition, "@", "made_logged")})
	c.ExecPrimary(t, "ALTER TABLE made_logged SET LOGGED")
	c.ExecPrimary(t, "CREATE "+strings.ReplaceAll(definition, "@", "created"))
	reader := connectReplica(t, c)
	for _, table := range []string{"made_logged", "created"} {
		pgtest.WaitUntil(t, "table "+table+" is readable or refused for its generated values", func() bool {
			var rounded string
			err := reader.QueryRow(t.Context(), "SELECT rounded::text FROM "+table).Scan(&rounded)
			if err == nil && rounded != "1.300" {
				t.Errorf("table %s has the generated value %s, expected 1.300 or an error", table, rounded)
			}
			return err == nil || strings.Contains(err.Error(), "are not those that their expressions give now")
		})
	}
}
