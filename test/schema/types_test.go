package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/slot"
	"slipstream/internal/testsupport"
)

// columnSample is a type, and an expression of it that differs for each integer n.
type columnSample struct {
	typeName, expression string
	isSortable           bool
}

var contribSamples = []columnSample{
	{"jsonpath", `'strict $.a[' || n || ' to last] ? (@.b > 1.50 && !(@ starts with "é"))'`, false},
	{"jsonpath[]", `ARRAY['$.a + ' || n, NULL]`, false},
	{"lquery", `'a.*{1,3}.!b@|c' || n || '%'`, false},
	{"ltxtquery", `'a@ & (b* | !c' || n || ')'`, false},
	{"query_int", `'1 & (2 | !' || n || ')'`, false},
	{"isbn", `'978' || lpad(n::text, 9, '0') || '?'`, true},
	{"ean13", `lpad(n::text, 12, '0') || '0!'`, true},
}

// hiddenParts has, by type, expressions for what the text of the column value omits.
var hiddenParts = map[string]string{
	"seg": "seg_lower(value)", "issn": "value::ean13", "code": "is_valid(value)", "seg[]": "seg_lower(value[0][2])",
	"box2d": "value::geometry", "box2d[]": "value[1]::geometry", "box3d": "value::geometry", "spheroid": "ST_LengthSpheroid('LINESTRING(0 0,1 1)', value)",
}

var roundedSamples = []columnSample{
	{"seg", "'1.2345678 .. ' || n + 0.5", true},
	{"issn", `'977' || lpad(n::text, 7, '0') || '05?'`, true},
	{"code", `lpad(n::text, 11, '0') || '0!'`, true},
	{"seg[]", "'[0:1][2:3]={{1.2345678,NULL},{' || n || '.5,1}}'", true},
	{"shelf", `CASE WHEN n % 10 = 5 THEN '{}' ELSE ARRAY['978' || lpad(n::text, 9, '0') || '?'] END`, false},
}

// requireExtensions skips the test unless the extensions and the WAL decoder are available,
// and returns the SQL that creates the extensions.
func requireExtensions(t *testing.T, names ...string) (sql string) {
	pgtest.RequireWALDecoder(t)
	pgtest.Start(t, nil).RequireExtensions(t, names...)
	for _, name := range names {
		sql += "CREATE EXTENSION " + name + " CASCADE;"
	}
	return sql
}

// createSampleTables returns a table with the sample in a column, a keyless one and, if the type can be a key, one with that key.
func createSampleTables(t *testing.T, c *clustertest.Cluster, index int, sample columnSample) (tables []string) {
	definitions := []string{"(id int PRIMARY KEY, value %[2]s)", "(id int, value %[2]s); ALTER TABLE %[1]s REPLICA IDENTITY FULL"}
	if sample.isSortable {
		definitions = append(definitions, "(id int, value %[2]s PRIMARY KEY)")
	}
	for number, definition := range definitions {
		tables = append(tables, fmt.Sprintf("sample_%d_%d", index, number))
		c.ExecPrimary(t, fmt.Sprintf("CREATE TABLE %[1]s "+definition, tables[number], sample.typeName))
	}
	return tables
}

// formatSampleWrites returns statements that insert ten rows from firstID on,
// and then update and delete some of those and of the ten before.
func formatSampleWrites(table string, sample columnSample, firstID int) string {
	return fmt.Sprintf(`INSERT INTO %[1]s SELECT n, (%[2]s)::%[3]s FROM generate_series(%[4]d, %[4]d + 9) n;
		UPDATE %[1]s SET value = (SELECT (%[2]s)::%[3]s FROM (SELECT id + 1000000 AS n) s) WHERE id IN (%[4]d, %[4]d - 1);
		UPDATE %[1]s SET id = -id WHERE id IN (%[4]d + 1, %[4]d - 2); DELETE FROM %[1]s WHERE id IN (%[4]d + 2, %[4]d - 3);`,
		table, sample.expression, sample.typeName, firstID)
}

func checkOneSeedOnWAL(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded %d times: %s", status.SeedCount, status.SeedReason)
	}
	if status := c.GetRelayStatus(t, 0); status.Source != "wal" || status.LogRestarts != 0 {
		t.Errorf("the relay has source %s (%s) and %d new logs, expected wal and none", status.Source, status.SourceReason, status.LogRestarts)
	}
}

// checkSamplesUnderLoad runs typesSQL and adds each type while another table is written and read.
// It then takes the tables through verify, a copy and a peer's seed.
func checkSamplesUnderLoad(t *testing.T, typesSQL string, samples []columnSample) {
	c := clustertest.Start(t, clustertest.Options{
		Fixture: "CREATE TABLE booking (id serial PRIMARY KEY)", ReplicaArguments: []string{"--seed-method", "logical"},
	})
	writer, reader, store := c.ConnectPrimary(t), connectReplica(t, c), c.ConnectStore(t, 0)
	stopWrites := repeatInBackground(t, func(ctx context.Context) error {
		_, err := writer.Exec(ctx, "INSERT INTO booking SELECT FROM pg_sleep(0.002)")
		return err
	})
	stopReads := repeatInBackground(t, func(ctx context.Context) error {
		_, err := reader.Exec(ctx, "SELECT max(id), pg_sleep(0.002) FROM booking")
		return err
	})
	c.ExecPrimary(t, typesSQL)
	var allTables []string
	for index, sample := range samples {
		tables := createSampleTables(t, c, index, sample)
		c.WaitUntilCaughtUp(t)
		const generationsSQL = "SELECT sum(generation)::int FROM slipstream.table_state JOIN pg_class ON oid = store_oid WHERE relname = ANY ($1)"
		expectedGenerations := pgtest.QueryValue[int](t, store, generationsSQL, tables)
		for _, firstID := range []int{10, 20} {
			for _, table := range tables {
				c.ExecPrimary(t, formatSampleWrites(table, sample, firstID))
			}
			c.WaitUntilCaughtUp(t)
		}
		if actual := pgtest.QueryValue[int](t, store, generationsSQL, tables); actual != expectedGenerations {
			t.Errorf("a table with %s was copied or refused: the sum of generations is %d, expected %d",
				sample.typeName, actual, expectedGenerations)
		}
		pgtest.Exec(t, connectReplica(t, c), "TABLE "+strings.Join(tables, " UNION ALL TABLE "))
		allTables = append(allTables, tables...)
	}
	stopReads()
	stopWrites()
	compareSampleTables(t, c, samples)
	checkOneSeedOnWAL(t, c)
	checkCommand(t, c, true, "tables are equal", "verify")

	checkCommand(t, c, true, "", append([]string{"resync"}, allTables...)...)
	_, err := c.AddReplica()
	testsupport.RequireNoError(t, err)
	c.AwaitReady(t)
	for index, sample := range samples {
		c.ExecPrimary(t, formatSampleWrites(fmt.Sprintf("sample_%d_1", index), sample, 30))
	}
	compareSampleTables(t, c, samples)
	const typeOIDsSQL = "SELECT array_agg((oid, typarray) ORDER BY oid)::text FROM pg_type WHERE typnamespace = 'public'::regnamespace"
	for index := range c.Replicas {
		actual, expected := pgtest.QueryValue[string](t, c.ConnectStore(t, index), typeOIDsSQL), pgtest.QueryValue[string](t, c.ConnectPrimary(t), typeOIDsSQL)
		if reason := c.GetReplicaStatus(t, index).LocalTypesReason; actual != expected || reason != "" {
			t.Errorf("replica %d has the OIDs of types %s and the reason %q, expected %s", index, actual, reason, expected)
		}
	}
}

// compareSampleTables also compares the hiddenParts.
func compareSampleTables(t *testing.T, c *clustertest.Cluster, samples []columnSample) {
	t.Helper()
	c.CompareTables(t)
	for index, sample := range samples {
		query := fmt.Sprintf("SELECT string_agg(concat(%s), ' ' ORDER BY id) FROM sample_%d_1", cmp.Or(hiddenParts[sample.typeName], "id"), index)
		expected := pgtest.QueryValue[string](t, c.ConnectPrimary(t), query)
		for replicaIndex := range c.Replicas {
			if actual := pgtest.QueryValue[string](t, c.ConnectReplicaWithLongWait(t, replicaIndex), query); actual != expected {
				t.Errorf("%s returned %s on replica %d, expected %s", query, actual, replicaIndex, expected)
			}
		}
	}
}

func TestContribTypesStayOnTheWALDecoder(t *testing.T) {
	t.Parallel()
	typesSQL := requireExtensions(t, "ltree", "intarray", "isn", "seg") + `CREATE DOMAIN code AS upc NOT NULL;
		CREATE DOMAIN book AS isbn; CREATE DOMAIN shelf AS book[] NOT NULL`
	checkSamplesUnderLoad(t, typesSQL, slices.Concat(contribSamples, roundedSamples))
}

func TestPostGISTypesStayOnTheWALDecoder(t *testing.T) {
	t.Parallel()
	typesSQL := requireExtensions(t, "postgis_raster") + `CREATE DOMAIN depot AS geography(Point);
		CREATE TYPE route AS (id int, stops depot[]); CREATE TYPE shaperange AS RANGE (subtype = geometry)`
	checkSamplesUnderLoad(t, typesSQL, []columnSample{
		{"geometry(PointZ, 3857)", "ST_SetSRID(ST_MakePoint(n / 3.0, 1, 2), 3857)", true},
		{"geometry", "ST_Collect(ST_Buffer(ST_MakePoint(n, 1), 1, 100), 'POINT EMPTY')", false},
		{"geography", "ST_MakeLine(ST_MakePoint(n / 1e5, 1), ST_MakePoint(2, 2))", true},
		{"route", "ROW(n, ARRAY[ST_MakePoint(n / 1e5, 1)::geography::depot, NULL])", false},
		{"shaperange", "shaperange(ST_MakePoint(n, 1), NULL)", false},
		{"raster", "ST_AddBand(ST_MakeEmptyRaster(30, 31, n / 3.0, 0, 1), '32BF'::text, n / 7.0, -1)", false},
		{"raster[]", "ARRAY[NULL, ST_AddBand(ST_MakeEmptyRaster(90, 91, n / 3.0, 0, 1), '32BF'::text, n / 7.0, -1)]", false},
		{"box2d[]", "ARRAY[Box2D(ST_MakePoint(n / 3.0::float8, 1))]", false},
		{"box2d", "ST_Expand(Box2D(ST_MakePoint(n / 3.0::float8, 1)), n % 2 - 0.5)", false},
		{"box3d", "Box3D(ST_SetSRID(ST_MakePoint(n / 3.0::float8, 1, 2), 3857))", false},
		{"spheroid", `'SPHEROID["test",' || 6378137 + n / 3.0::float8 || ',298.25722356345678]'`, false},
	})
}

func TestPgvectorTypesStayOnTheWALDecoder(t *testing.T) {
	t.Parallel()
	checkSamplesUnderLoad(t, requireExtensions(t, "vector"), []columnSample{
		{"vector(3)", "ARRAY[n, n / 3.0, -1]", true},
		{"vector", "(SELECT array_agg(sin(n + i)) FROM generate_series(1, 1536) i)", false},
		{"halfvec[]", "ARRAY[ARRAY[n % 2000, n / 2000]::halfvec, NULL]", false},
		{"sparsevec", "'{' || n || ':0.1}/2000000'", true},
	})
}

const (
	undecodableReason = "column permission holds type aclitem, which the source wal cannot decode; run the relays with --source pgoutput"
	roundedReason     = "column value holds type public.seg, whose text is rounded by the source pgoutput; run the relays with --source wal"
)

func TestRoundedTypeInADefaultALoadAndAView(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: requireExtensions(t, "seg") + `
		CREATE ROLE alice; CREATE TABLE owned (id int PRIMARY KEY, value seg, note text); ALTER TABLE owned OWNER TO alice;
		INSERT INTO owned VALUES (1, '1.2345678', E'a\tb'), (2, NULL, NULL);
		CREATE TABLE widened (id int); ALTER TABLE widened REPLICA IDENTITY FULL; INSERT INTO widened VALUES (1), (2);
		CREATE MATERIALIZED VIEW report AS TABLE owned; CREATE UNIQUE INDEX ON report (id)`})
	for _, script := range []string{
		"ALTER TABLE widened ADD value seg DEFAULT '2.3456789'", "DELETE FROM widened WHERE id = 1",
		"CREATE TABLE loaded AS TABLE owned; ALTER TABLE loaded ADD PRIMARY KEY (id)",
		"UPDATE owned SET value = '3.4567891' WHERE id = 2; REFRESH MATERIALIZED VIEW CONCURRENTLY report",
	} {
		c.ExecPrimary(t, script)
		waitForCopies(t, c)
	}
	reader := connectReplica(t, c)
	for _, table := range []string{"owned", "widened", "loaded", "report"} {
		query := "SELECT array_agg(seg_lower(value) ORDER BY id)::text FROM " + table
		expected := pgtest.QueryValue[string](t, c.ConnectPrimary(t), query)
		if actual := pgtest.QueryValue[string](t, reader, query); actual != expected {
			t.Errorf("%s has %s, expected %s", table, actual, expected)
		}
	}
	checkCommand(t, c, true, "tables are equal", "verify")
	checkOneSeedOnWAL(t, c)
	checkRefused(t, reader, `SELECT slipstream.build_array('', '{}'::seg[])`, "permission denied")
	checkRefused(t, reader, `SELECT slipstream.parse_stored_value('', '{}'::seg[])`, "permission denied")
}

func TestUndecodableTypeRefusesOnlyItsTable(t *testing.T) {
	t.Parallel()
	pgtest.RequireWALDecoder(t)
	// The second relay follows the first, and feeds the replica.
	c := clustertest.Start(t, clustertest.Options{RelayCount: 2, ConfigureNode: newRelayChain(), Fixture: `
		CREATE TABLE seeded (id int PRIMARY KEY, permission aclitem); CREATE TABLE altered (id int PRIMARY KEY); INSERT INTO altered VALUES (1);
		CREATE TABLE booking (id int PRIMARY KEY); CREATE MATERIALIZED VIEW report AS SELECT '=r/postgres'::aclitem`})
	reader := connectReplica(t, c)
	checkRefused(t, reader, "TABLE seeded", undecodableReason)

	c.ExecPrimary(t, `ALTER TABLE altered ADD permission aclitem;
		CREATE DOMAIN right_item AS aclitem; CREATE TABLE empty (permission right_item, id int PRIMARY KEY)`)
	c.ExecPrimary(t, `CREATE TABLE filled (LIKE seeded INCLUDING ALL); INSERT INTO filled VALUES (1, '=r/postgres');
		INSERT INTO seeded TABLE filled; INSERT INTO booking VALUES (1); REFRESH MATERIALIZED VIEW report`)
	waitForCopies(t, c)
	for _, table := range []string{"seeded", "altered", "empty", "filled"} {
		checkRefused(t, reader, "TABLE "+table, undecodableReason)
	}
	pgtest.Exec(t, reader, "TABLE report")
	pgtest.WaitUntil(t, "the status has the reason", func() bool {
		return slices.ContainsFunc(c.GetReplicaStatus(t, 0).UnavailableTables, func(table admin.TableStatus) bool {
			return strings.HasSuffix(table.Name, "altered") && strings.Contains(table.Reason, undecodableReason)
		})
	})

	c.ExecPrimary(t, "ALTER TABLE altered DROP permission; ALTER TABLE filled ALTER permission TYPE text")
	c.CompareTables(t, "public.seeded", "public.empty")
	checkOneSeedOnWAL(t, c)
	if log := cluster.ReadLogTail(c.Replicas[0].LogPath(), 1<<20); strings.Contains(log, "has rejected a row") {
		t.Errorf("apply has restarted for a table that was refused at its DDL:\n%s", log)
	}
}

func newRelayChain() func(*cluster.NodeConfig) {
	var lastRelay string
	return func(node *cluster.NodeConfig) {
		if lastRelay != "" {
			node.RelayAddresses = []string{lastRelay}
		}
		if node.Role == cluster.RoleRelay {
			lastRelay = node.ListenAddress
		}
	}
}

func TestTypesSurviveFailoversBetweenTheSources(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{
		RelayCount: 2, Fixture: requireExtensions(t, "ltree", "intarray", "isn", "seg") +
			"CREATE TABLE access (id int PRIMARY KEY, permission aclitem); INSERT INTO access VALUES (1, '=r/postgres');" +
			"CREATE TABLE span (id int PRIMARY KEY, value seg); INSERT INTO span VALUES (1, '1.2345678')",
		ConfigureNode: func(node *cluster.NodeConfig) {
			if node.Role == cluster.RoleRelay {
				node.Source = []string{"pgoutput", "wal"}[node.Index]
			}
		},
	})
	useRelay := func(index int) {
		if !c.Relays[index].IsRunning() {
			testsupport.RequireNoError(t, c.Relays[index].Start())
			c.AwaitReady(t)
		}
		c.Relays[1-index].Kill()
		pgtest.WaitUntil(t, "the replica uses the other relay", func() bool {
			return c.GetReplicaStatus(t, 0).RelayAddress == c.Relays[index].ListenAddress
		})
	}
	useRelay(0)
	var tables [][]string
	for index, sample := range contribSamples {
		tables = append(tables, createSampleTables(t, c, index, sample))
	}
	writeSamples := func(firstID int) {
		for index, sample := range contribSamples {
			for _, table := range tables[index] {
				c.ExecPrimary(t, formatSampleWrites(table, sample, firstID))
			}
		}
	}
	writeSamples(10)
	c.ExecPrimary(t, "INSERT INTO span VALUES (2, '2.3456789')")
	c.CompareTables(t, "public.span")
	checkRefused(t, connectReplica(t, c), "TABLE span", roundedReason)

	useRelay(1)
	writeSamples(20)
	c.CompareTables(t) // The table with the aclitem is readable until it is written.
	c.ExecPrimary(t, "INSERT INTO access VALUES (2, '=w/postgres')")
	c.CompareTables(t, "public.access")
	checkRefused(t, connectReplica(t, c), "TABLE access", undecodableReason)

	waitForReplica(t, connectReplica(t, c), "SELECT seg_lower(value) = 2.3456789::float4 FROM span WHERE id = 2")

	useRelay(0)
	writeSamples(30)
	c.CompareTables(t)
	c.ExecPrimary(t, "DELETE FROM span WHERE id = 1; INSERT INTO span VALUES (3, '3.4567891')")
	c.CompareTables(t, "public.span")
	checkRefused(t, connectReplica(t, c), "TABLE span", roundedReason)
	if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 {
		t.Errorf("the replica has seeded %d times: %s", status.SeedCount, status.SeedReason)
	}
}

// The claim and the slot are those that the WAL decoder of the previous release leaves on the primary.
func TestRoundedTypeIsPublishedAfterTheLastRelayUpgrade(t *testing.T) {
	t.Parallel()
	const relayID, reason = "00000000000a", "which a relay of the previous release cannot decode"
	c := clustertest.Start(t, clustertest.Options{Fixture: requireExtensions(t, "seg") + "CREATE TABLE widened (id int PRIMARY KEY)"})
	c.ExecPrimary(t, "SELECT pg_create_physical_replication_slot('"+slot.Prefix+relayID+"')")
	c.ExecPrimary(t, `INSERT INTO slipstream.watermark (relay) SELECT concat('`+relayID+`@', oid, '@', system_identifier)
		FROM pg_database, pg_control_system() WHERE datname = current_database()`)
	c.ExecPrimary(t, `ALTER TABLE widened ADD value seg; INSERT INTO widened VALUES (1, '1.2345678');
		CREATE TABLE keyless AS TABLE widened; CREATE MATERIALIZED VIEW report AS TABLE widened`)
	c.WaitUntilCaughtUp(t)
	tables := []string{"widened", "keyless", "report"}
	for _, table := range tables {
		checkRefused(t, connectReplica(t, c), "TABLE "+table, reason)
		if pgtest.QueryValue[bool](t, c.ConnectPrimary(t), "SELECT slipstream.is_published($1::text::regclass)", table) {
			t.Errorf("%s is published, expected it not to be", table)
		}
	}

	testsupport.RequireNoError(t, slot.Claim(t.Context(), c.ConnectPrimary(t), relayID))
	reader := connectReplica(t, c)
	for _, table := range tables {
		pgtest.WaitUntil(t, table+" has its exact value", func() bool {
			var isExact bool
			return reader.QueryRow(t.Context(), "SELECT seg_lower(value) = 1.2345678::float4 FROM "+table).Scan(&isExact) == nil && isExact
		})
	}
	checkOneSeedOnWAL(t, c)
}
