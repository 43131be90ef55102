package apply

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
)

func TestEncodedValuesAreComparedByTheirMeaning(t *testing.T) {
	runCases(t, clustertest.Options{}, []testCase{
		// An array that once had a NULL is sent with another flag than an equal one.
		{"array_flags", `CREATE TYPE series AS (samples int[]); CREATE TABLE readings (id int, samples int[], nested series); ALTER TABLE readings REPLICA IDENTITY FULL;
			INSERT INTO readings SELECT n, a, ROW(a)::series FROM generate_series(1, 6000) n, (VALUES ('{1,2}'::int[]), ('{1,NULL}')) v(a);
			UPDATE readings SET samples[2] = 2, nested.samples[2] = 2`, func(s *scenario) {
			s.exec("DELETE FROM readings WHERE id = 1", "DELETE FROM readings")
		}},
		{"equal_keys_beside_shadow", `CREATE TABLE ports (code char(8) PRIMARY KEY, fee int);
			CREATE TABLE spans (span interval PRIMARY KEY); INSERT INTO spans SELECT make_interval(days => n) FROM generate_series(1, 5000) n`, func(s *scenario) {
			continueLarge := s.begin(`TRUNCATE ports; INSERT INTO ports SELECT n, n FROM generate_series(1, 30000) n;
				UPDATE spans SET span = make_interval(hours => 24 * extract(day FROM span)::int); UPDATE ports SET fee = 0;` + pad)
			s.waitForChanges(65_000)
			s.waitForStreams(1)
			continueLarge("COMMIT")
		}},
		// The rows of a table above 32 MiB wait for its new key index, and so would pass the renames.
		mayCopy("held_labels", `CREATE TYPE tier AS ENUM ('standard', 'premium'); ALTER TABLE items ADD tier tier;
			INSERT INTO items SELECT id, repeat('x', 1900), 'standard' FROM generate_series(1, 17000) id; ALTER TABLE items ADD other int DEFAULT 1`,
			`ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (other, id); UPDATE items SET body = '' WHERE id = 1;
			ALTER TYPE tier RENAME VALUE 'standard' TO 'basic'; ALTER TYPE tier RENAME VALUE 'premium' TO 'standard'`),
	})
}
