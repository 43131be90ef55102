package router

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// applicationFixture has what an application's database usually has, and functions that only the primary can run beside it.
const applicationFixture = `
	CREATE TYPE order_state AS ENUM ('open', 'paid');
	CREATE DOMAIN email AS text CHECK (VALUE ~ '@');
	CREATE TABLE customer (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, dropped int, name text, address email, version int, comment text,
		tenant text, profile jsonb, "update" int, system text, created_at timestamptz DEFAULT now());
	ALTER TABLE customer DROP dropped;
	CREATE TABLE purchase (id int PRIMARY KEY, customer_id int REFERENCES customer, state order_state, total numeric, nextval_hint int) PARTITION BY RANGE (id);
	CREATE TABLE purchase_low PARTITION OF purchase FOR VALUES FROM (0) TO (1000);
	INSERT INTO customer (name, address, version, tenant, profile) VALUES ('Ada', 'a@b', 1, 'north', '{"a": 1}');
	INSERT INTO purchase VALUES (1, 1, 'paid', 10);
	CREATE FUNCTION get_tenant() RETURNS text LANGUAGE sql AS $$SELECT coalesce(current_setting('app.tenant', true), 'north')$$;
	CREATE FUNCTION is_auditor() RETURNS boolean LANGUAGE plpgsql STABLE AS $$BEGIN RETURN pg_has_role('auditor', 'MEMBER'); END$$;
	ALTER TABLE customer ENABLE ROW LEVEL SECURITY;
	CREATE POLICY by_tenant ON customer USING (tenant = get_tenant() OR is_auditor() OR current_setting('app.' || current_user, true) = 'all');
	CREATE POLICY logged ON customer FOR UPDATE USING (add_event('policy') = 1);
	CREATE VIEW revenue AS SELECT c.name, sum(total) AS total, date_trunc('day', max(created_at)) AS day, current_setting('TimeZone') AS zone
		FROM customer c JOIN purchase p ON p.customer_id = c.id WHERE to_tsvector('english', c.name) @@ 'ada' GROUP BY 1;
	CREATE MATERIALIZED VIEW cached_revenue AS TABLE revenue;
	CREATE FUNCTION get_total(customer int) RETURNS numeric LANGUAGE plpgsql STABLE AS $$
		DECLARE row record; result numeric := 0;
		BEGIN FOR row IN SELECT * FROM purchase WHERE customer_id = customer LOOP result := result + row.total; END LOOP; RETURN result; END$$;
	CREATE FUNCTION get_remark() RETURNS text STABLE LANGUAGE sql AS 'SELECT CASE WHEN id > 1 THEN name ELSE comment END FROM customer';
	CREATE FUNCTION is_member(role_name text) RETURNS boolean STABLE LANGUAGE sql AS $$SELECT pg_has_role(role_name, 'MEMBER')$$;
	CREATE VIEW membership AS SELECT pg_has_role(name, 'MEMBER'), has_table_privilege(name, 'SELECT') FROM customer WHERE false;
	CREATE FUNCTION get_label(c customer) RETURNS text STABLE RETURN format('%s <%s>', c.name, c.address);
	CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		EXECUTE 'UPDATE ' || TG_ARGV[0] || ' SET ' || 'value = value + 1'; RETURN NEW; END$$;
	CREATE TRIGGER audit AFTER UPDATE ON customer FOR EACH ROW EXECUTE FUNCTION audit('counter');
	GRANT ALL ON ALL TABLES IN SCHEMA public TO app;`

var ordinaryReads = []string{
	`SELECT "customer"."id", "customer"."version", "customer"."comment", "customer"."update" FROM "customer" WHERE "customer"."id" = 1 LIMIT 21`,
	"SELECT c.name, count(*), max(p.total), json_agg(p), string_agg(p.state::text, ',') FROM customer c LEFT JOIN purchase p ON p.customer_id = c.id GROUP BY 1",
	"SELECT row_number() OVER (ORDER BY id), created_at AT TIME ZONE 'UTC' > now() - interval '1 day', extract(year FROM created_at), to_char(created_at, 'YYYY') FROM customer",
	"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3) SELECT EXISTS (SELECT FROM n, purchase WHERE state = 'paid') ORDER BY random()",
	"SELECT profile ->> 'a', profile @> '{}', jsonb_build_object('n', concat(name, 1)), 'x@y'::email, gen_random_uuid() FROM customer WHERE name ILIKE 'a%'",
	"SELECT ts_rank(to_tsvector('english'::regconfig, name), plainto_tsquery('english'::regconfig, 'ada')) FROM customer",
	"SELECT * FROM revenue", "SELECT * FROM cached_revenue", "SELECT get_total(id), c.get_label, get_tenant(), parse_number('1') FROM customer c",
	"SELECT set_config('app.tenant', 'north', true), current_setting('search_path'), current_user, has_table_privilege('customer', 'SELECT')",
	`SELECT "customer"."system", created_at::timestamptz(3) FROM customer`, "SELECT get_remark()", "SELECT is_member('app')", "TABLE membership",
	"SELECT pg_advisory_unlock_all()", "SHOW TIME ZONE", "SHOW search_path", "COPY purchase_low TO STDOUT",
}

// expectReadsOnReplicas runs each of reads in both protocols, and counts the transactions of the primary.
func (f *fleet) expectReadsOnReplicas(t *testing.T, reads []string) {
	t.Helper()
	c := f.connect(t)
	for index, sql := range reads {
		previousCount, name := f.GetRouterStatus(t, 0).Primary.Transactions, fmt.Sprint("read", index)
		c.prepare(name, sql)
		c.send(&pgproto3.Bind{PreparedStatement: name}, &pgproto3.Execute{}, &pgproto3.Sync{})
		c.receive(unlimited)
		if c.query(sql); c.lastError != "" {
			t.Fatalf("%s: %s", sql, c.lastError)
		}
		if count := f.GetRouterStatus(t, 0).Primary.Transactions - previousCount; count != 0 {
			t.Errorf("%s: the primary has run %d of 3 requests", sql, count)
		}
	}
}

func TestOrdinaryReadsStayOnReplicasWithPostGIS(t *testing.T) {
	t.Parallel()
	if !pgtest.QueryValue[bool](t, pgtest.Start(t, nil).Open(t), "SELECT EXISTS (SELECT FROM pg_available_extensions WHERE name = 'postgis_topology')") {
		t.Skip("this PostgreSQL lacks PostGIS")
	}
	f := startFleet(t, clustertest.Options{RoutesWrites: true, ReplicaCount: 1, AllowsRepairs: true, Fixture: writeFixture + `
		CREATE EXTENSION postgis; CREATE EXTENSION postgis_topology;
		CREATE TABLE site (id int PRIMARY KEY, location geometry(Point, 4326)); INSERT INTO site VALUES (1, 'SRID=4326;POINT(1 1)');` + applicationFixture})
	f.useOnly(t, 0)
	f.expectReadsOnReplicas(t, append([]string{
		"SELECT ST_AsText(location), ST_AsGeoJSON(s.*), ST_SRID(location), GeometryType(location), ST_GeometryType(location), location::bytea FROM site s",
		"SELECT ST_Distance(location::geography, ST_MakePoint(0, 0)::geography), ST_Transform(location, 3857)::geometry(Point, 3857) FROM site",
		"SELECT ST_Union(ST_Simplify(ST_Buffer(location, 1), 0.1)), ST_Extent(location) FROM site WHERE location && ST_MakeEnvelope(0, 0, 2, 2, 4326)",
		"SELECT id FROM site WHERE ST_DWithin(location, ST_SetSRID(ST_Point(0, 0), 4326), 5) AND ST_Intersects(location, location) ORDER BY location <-> location",
	}, ordinaryReads...))
}

const hiddenEffectFixture = `
	CREATE FUNCTION add_atomically() RETURNS int BEGIN ATOMIC INSERT INTO event (name) VALUES ('atomic') RETURNING 1; END;
	CREATE FUNCTION hide_write() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN add_atomically(); EXCEPTION WHEN OTHERS THEN RETURN 0; END';
	CREATE FUNCTION add_if(is_due boolean) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN IF is_due THEN TRUNCATE event; END IF; RETURN is_due; END';
	CREATE FUNCTION add_for(c counter) RETURNS boolean LANGUAGE sql AS 'SELECT add_if(false)';
	CREATE FUNCTION add_for(a date, b date) RETURNS boolean LANGUAGE sql AS 'SELECT add_if(false)';
	CREATE FUNCTION use_default(value boolean DEFAULT add_if(false)) RETURNS boolean IMMUTABLE RETURN value;
	CREATE FUNCTION "Größe"() RETURNS boolean LANGUAGE sql AS 'SELECT add_if(false)';
	CREATE FUNCTION add_customer() RETURNS int LANGUAGE sql AS $$INSERT INTO customer (tenant) VALUES ('north') RETURNING 1$$;
	CREATE FUNCTION count_locks() RETURNS boolean STABLE LANGUAGE sql AS 'SELECT count(*) >= 0 FROM pg_locks';
	CREATE FUNCTION read_setting(name text) RETURNS text STABLE RETURN current_setting(name);
	CREATE FUNCTION import_document(body text) RETURNS int LANGUAGE sql AS 'SELECT add_event(left(body, 5))';
	CREATE VIEW importing AS SELECT import_document('view');
	CREATE VIEW conditional AS SELECT add_if(false);
	CREATE VIEW locking AS SELECT * FROM counter WHERE false FOR UPDATE;
	CREATE VIEW located AS SELECT ctid AS location, id FROM item;
	CREATE VIEW described AS SELECT relname FROM pg_class WHERE relname = 'item';
	CREATE VIEW configured AS SELECT current_setting('wal_level');
	CREATE TABLE guarded (id int PRIMARY KEY); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
	CREATE POLICY guard ON guarded USING (add_if(false));
	CREATE DOMAIN checked AS int CHECK (NOT add_if(false));
	CREATE TYPE wrapper AS (inner_value checked);
	CREATE OPERATOR @@@ (LEFTARG = date, RIGHTARG = date, FUNCTION = add_for);
	CREATE TYPE mood AS ENUM ('calm');
	CREATE TABLE diary (mood_of_day mood PRIMARY KEY);
	CREATE FUNCTION rate(mood) RETURNS int LANGUAGE sql AS 'SELECT add_if(false)::int';
	CREATE CAST (mood AS int) WITH FUNCTION rate;
	CREATE FUNCTION accumulate(state boolean, value int) RETURNS boolean LANGUAGE sql AS 'SELECT add_if(false)';
	CREATE AGGREGATE add_each(int) (SFUNC = accumulate, STYPE = boolean);
	GRANT ALL ON ALL TABLES IN SCHEMA public TO app;`

func TestReplicaAllowlist(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{RoutesWrites: true, Fixture: writeFixture + applicationFixture + hiddenEffectFixture})
	f.runInOrder(t,
		namedTest{"ordinary reads", func(t *testing.T, f *fleet) { f.expectReadsOnReplicas(t, ordinaryReads) }},
		namedTest{"statements of the primary", testStatementsOutsideTheAllowlist},
		namedTest{"changed definitions", testAllowlistFollowsDefinitions},
		namedTest{"repeated reads", testRepeatedReadIsCheckedAgain},
		namedTest{"privileges by OID", testPrivilegesByOID},
		namedTest{"information_schema in search_path", testInformationSchemaInSearchPath},
		namedTest{"row locations", testRowLocations},
		namedTest{"origins of columns", testColumnOrigins},
		namedTest{"client addresses", testClientAddressOnPrimary},
		namedTest{"writes that the store cannot plan", testUnplannedWrites},
		namedTest{"local errors", testLocalErrorsAreRepeated},
		namedTest{"large parameters", testLargeBindMovesToPrimary},
	)
}

func testStatementsOutsideTheAllowlist(t *testing.T, f *fleet) {
	c := f.connect(t)
	for index, rest := range []string{
		", hide_write()", ", add_if(false)", ", c.add_for FROM counter c", ", use_default()", `, "Größe"()`, ", add_customer()",
		" FROM conditional", ", count(*) FROM locking", ", count(*) FROM guarded", ", 1::checked", ", ROW(1)::wrapper",
		", current_date @@@ current_date", ", max(mood_of_day::int) FROM diary", ", add_each(1)", `, U&"add\005fif"(false)`,
		", ctid FROM counter", ", tableoid FROM counter", ", count(location) FROM located", " FROM described", " FROM configured",
		", count_locks()", ", read_setting('wal_level')", ", current_setting('max_connections')", ", current_setting('wal_' || 'level')",
		", pg_is_in_recovery()", ", version()", ", pg_backend_pid()", ", pg_postmaster_start_time()", ", 'add_if'::regproc", ", 'public'::regnamespace",
		", pg_get_viewdef(1::oid)", ", obj_description(1)", ", has_table_privilege(1, 'SELECT')", ", ('event_id_seq'::text).nextval",
	} {
		c.lastError = ""
		name := fmt.Sprint("statement", index)
		simple := c.query(onReplica + rest)
		c.expect("PREPARE "+name+" AS "+onReplica+rest, "I")
		if executed := c.query("EXECUTE " + name); !strings.HasPrefix(simple, "f ") || !strings.HasPrefix(executed, "f ") {
			t.Errorf("%s: got %q and %q, expected the primary's answers (last error: %s)", rest, simple, executed, c.lastError)
		}
		c.expect("DEALLOCATE "+name, "I")
	}
	c.expect("SHOW wal_level", pgtest.QueryValue[string](t, f.ConnectPrimary(t), "SHOW wal_level")+" I")
	c.expect("SET client_encoding = LATIN1", "client_encoding=LATIN1 I")
	c.expect(onReplica+", \"Gr\xf6\xdfe\"()", "f f I")
	c.expect("BEGIN READ ONLY", "T")
	c.expect(onReplica+", add_if(false), count_locks(); COMMIT", "t f t I")
	c.expect("BEGIN READ ONLY", "T")
	c.expect("SELECT notify_quietly()", "!55000 E") // The primary would send the notification.
}

func testAllowlistFollowsDefinitions(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect("CREATE FUNCTION inner_read() RETURNS boolean RETURN false; CREATE VIEW outer_read AS SELECT inner_read()", "I")
	c.prepare("read", onReplica+" FROM outer_read")
	c.expectExecution("read", "t I")
	c.expect("CREATE OR REPLACE FUNCTION inner_read() RETURNS boolean RETURN add_if(false)", "I")
	c.expectExecution("read", "f I")
}

// testRepeatedReadIsCheckedAgain interrupts a read with a migration, after which its function only works on the primary.
func testRepeatedReadIsCheckedAgain(t *testing.T, f *fleet) {
	const definition = "CREATE OR REPLACE FUNCTION get_revision() RETURNS text LANGUAGE plpgsql AS "
	c := f.connect(t)
	c.expect("CREATE TABLE migrated (id int PRIMARY KEY, seconds int); INSERT INTO migrated VALUES (1, 600); "+definition+"$$BEGIN RETURN 'old'; END$$", "I")
	f.WaitUntilCaughtUp(t)
	f.useOnly(t, 0)
	c.sendQuery(onReplica + ", get_revision() FROM migrated WHERE pg_sleep(seconds) IS NOT NULL")
	f.waitUntilSleeping(t, 0, c)
	f.ExecPrimary(t, "ALTER TABLE migrated ALTER seconds TYPE bigint USING 0; "+definition+"$$BEGIN PERFORM add_if(false); RETURN 'new'; END$$")
	c.expectResponse("the repeated read", "f new I")
}

func testPrivilegesByOID(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect(`CREATE TABLE document (role_oid oid PRIMARY KEY, table_oid oid); INSERT INTO document VALUES ('app'::regrole, 'item'::regclass);
		CREATE TABLE owned_document (role_oid oid PRIMARY KEY); INSERT INTO owned_document VALUES ('app'::regrole);
		ALTER TABLE owned_document ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY by_owner ON owned_document USING (pg_has_role(role_oid, 'MEMBER'));
		CREATE VIEW readable AS SELECT FROM document WHERE has_table_privilege(table_oid, 'SELECT');
		CREATE FUNCTION count_readable() RETURNS bigint LANGUAGE sql AS $$SELECT count(*) FROM document WHERE has_table_privilege(table_oid, 'SELECT')$$;
		CREATE FUNCTION is_member_of(oid) RETURNS boolean LANGUAGE sql AS $$SELECT pg_has_role($1, 'MEMBER')$$;
		CREATE FUNCTION count_owned() RETURNS bigint LANGUAGE sql AS $$SELECT count(*) FROM document WHERE pg_has_role(role_oid, 'MEMBER')$$`, "I")
	for _, sql := range []string{"SELECT count(*) FROM owned_document", "SELECT count(*) FROM readable", "SELECT count_readable()",
		"SELECT count(*) FROM document WHERE is_member_of(role_oid)"} {
		c.expect(sql, "1 I")
	}
	testsupport.ExpectKnownIssue(t, "A function can test a stored role OID on a replica", `got "0 I"`, compareResponse(c.query("SELECT count_owned()"), "1 I"))
}

func testInformationSchemaInSearchPath(t *testing.T, f *fleet) {
	const read = onReplica + " FROM triggers WHERE trigger_name = 'audit'"
	c := f.connect(t)
	c.query("SET search_path = public, information_schema") // PostgreSQL 18 reports the value.
	c.expect(read, "f I")
	c.expect(onReplica+" FROM counter", "t I")
	f.connect(t, "search_path=information_schema").expect(read, "f I")
}

func testRowLocations(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect("BEGIN; INSERT INTO item VALUES (-1); ROLLBACK; INSERT INTO item VALUES (-2), (-3)", "I")
	location := strings.Fields(c.query("SELECT location FROM located WHERE id = -3"))[0]
	c.expect("DELETE FROM item WHERE ctid = '"+location+"' RETURNING id", "-3 I")
	c.expect("BEGIN READ ONLY", "T")
	c.expect("SELECT ctid FROM item", "!55000 E")
}

func testColumnOrigins(t *testing.T, f *fleet) {
	c, primary := f.connect(t), f.ConnectPrimary(t).PgConn()
	compareOrigins := func() {
		for _, sql := range []string{"SELECT 1, * FROM customer c JOIN purchase p ON p.id = c.id", "TABLE revenue", "TABLE cached_revenue", "TABLE purchase_low"} {
			expected := primary.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().FieldDescriptions
			actual := c.conn.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().FieldDescriptions
			if len(expected) == 0 || !slices.Equal(actual, expected) {
				t.Errorf("%s: got the columns %v, expected %v", sql, actual, expected)
			}
		}
	}
	compareOrigins()
	f.ExecPrimary(t, "ALTER TABLE customer ADD removed int, ADD added int; ALTER TABLE customer DROP removed")
	f.WaitUntilCaughtUp(t)
	compareOrigins()
}

func testClientAddressOnPrimary(t *testing.T, f *fleet) {
	const read = "SELECT note FROM by_host"
	f.ExecPrimary(t, `CREATE TABLE by_host (address inet PRIMARY KEY, note text); ALTER TABLE by_host ENABLE ROW LEVEL SECURITY;
		INSERT INTO by_host VALUES ('127.0.0.1', 'router'), ('127.0.0.3', 'client');
		CREATE FUNCTION get_address() RETURNS inet LANGUAGE sql STABLE AS 'SELECT inet_client_addr()';
		CREATE POLICY own ON by_host USING (address = get_address()); ALTER TABLE by_host FORCE ROW LEVEL SECURITY, OWNER TO app`)
	f.WaitUntilCaughtUp(t)
	c := f.connectFrom(t, 3)
	c.expect(read, "client I")
	c.expect("BEGIN READ ONLY; "+read+"; COMMIT", "client I")
	c.prepare("read", read)
	pgtest.WaitUntil(t, "the router knows the policy", func() bool { return c.query(read+", pg_am LIMIT 1") == "!0A000 I" })
	for _, sql := range []string{read, "EXECUTE read", "DELETE FROM by_host", "DO 'BEGIN PERFORM FROM by_host; END'", "SELECT get_address()"} {
		if c.expect("BEGIN; SELECT 1; "+sql, "1 !0A000 E"); !strings.Contains(c.lastError, "inet_client_addr") {
			t.Errorf("%s: the error is %q", sql, c.lastError)
		}
		c.expect("ROLLBACK", "I")
	}
	c.expect("BEGIN", "T")
	c.expectExecution("read", "!0A000 E")
	c.expect("ROLLBACK", "I")
	c.expectPipeline("!0A000 I", "UPDATE counter SET value = 0", read)
	c.expect("ALTER TABLE by_host ADD added int; UPDATE counter SET value = 0", "I")
	f.connect(t).expect(onPrimary(read), "router I")
}

func testUnplannedWrites(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect(`CREATE FUNCTION add_purchase() RETURNS int LANGUAGE sql AS
		'INSERT INTO purchase VALUES (2) ON CONFLICT (id) DO NOTHING RETURNING id'`, "I")
	for _, call := range []string{"SELECT add_customer()", "SELECT add_purchase()"} {
		c.expect("BEGIN READ ONLY", "T")
		c.expect(call, "!25006 E")
		c.expect("ROLLBACK", "I")
	}
	c.expect("SELECT add_purchase()", "2 I")
}

func testLocalErrorsAreRepeated(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.expect("SET default_tablespace = pg_default; SET temp_tablespaces = ''", "I")
	c.expect("SET slipstream.max_staleness = 'never'", "!22023 I")
	c.expect("SET slipstream.misspelled = 1", "!42704 I")
	// No replica has this table yet, and the session does not wait for another one's write.
	c.expect("SET slipstream.max_staleness = off", "I")
	c.expect(onReplica, "t I")
	f.relayLinks[0].cut()
	defer f.relayLinks[0].heal()
	f.ExecPrimary(t, "CREATE VIEW recent AS SELECT 5; GRANT SELECT ON recent TO app")
	c.expect("TABLE recent", "5 I")
}

func testLargeBindMovesToPrimary(t *testing.T, f *fleet) {
	c := f.connect(t)
	c.send(&pgproto3.Parse{Query: "SELECT length($1), * FROM importing"}, &pgproto3.Bind{Parameters: [][]byte{[]byte(strings.Repeat("x", 2<<20))}},
		&pgproto3.Execute{}, &pgproto3.Sync{})
	c.expectResponse("a write behind a large parameter", "parsed 2097152 1 I")
}

func TestRowLocationBindsSessionToItsStore(t *testing.T) {
	t.Parallel()
	f := startFleet(t, clustertest.Options{Fixture: "CREATE VIEW located AS SELECT ctid AS location FROM item; GRANT SELECT ON located TO app"})
	f.useOnly(t, 0)
	direct, indirect, other := f.connect(t), f.connect(t), f.connect(t)
	direct.expect("SELECT count(ctid) FROM item", "1000 I")
	indirect.expect("SELECT count(location) FROM located", "1000 I")
	other.expect("SELECT count(*) FROM item", "1000 I")
	f.useOnly(t, 1)
	direct.expect("SELECT count(*) FROM item", "!57P01 closed")
	indirect.expect("SELECT count(*) FROM item", "!57P01 closed")
	other.expect("SELECT count(*) FROM item", "1000 I")
}
