package access

import (
	"testing"

	"slipstream/internal/cluster/clustertest"
)

const denied = "42501 permission denied..."

func TestMemberOfSuperuserInheritsOnlyItsPrivileges(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `
		CREATE ROLE hr; CREATE ROLE staff; CREATE ROLE migrator SUPERUSER LOGIN PASSWORD 'secret' IN ROLE staff, postgres;
		CREATE ROLE team IN ROLE migrator; CREATE ROLE alice LOGIN PASSWORD 'secret' IN ROLE team; CREATE ROLE administrator SUPERUSER LOGIN PASSWORD 'secret';
		CREATE TABLE salary (id int PRIMARY KEY, amount int); INSERT INTO salary VALUES (1, 100), (2, 200); ALTER TABLE salary OWNER TO hr;
		CREATE SCHEMA private AUTHORIZATION migrator;
		CREATE TABLE private.note (id int PRIMARY KEY); INSERT INTO private.note VALUES (7);
		CREATE VIEW total AS SELECT sum(amount) FROM salary; ALTER VIEW total OWNER TO migrator`})
	alice, migrator := formatLogin("alice"), formatLogin("migrator")
	const identifiers = "SELECT id FROM salary ORDER BY 1"
	checkSeparation := func() {
		t.Helper()
		c.waitForBoth(alice, "TABLE salary", denied)
		c.checkReplica(alice, "SELECT rolpassword FROM pg_authid", denied)
		c.checkBoth(alice, "TABLE private.note; TABLE total", "7|300")
		c.checkBoth(alice, "SET ROLE migrator;"+identifiers, "1|2")
		c.checkBoth(migrator, identifiers, "1|2")
		c.checkBoth(alice, "SET ROLE hr", denied)
		c.checkReplica(migrator, "SET ROLE hr", `55000 permission denied to set role "hr": "migrator" is no superuser on a replica`)
		c.checkBoth(alice, "SELECT pg_has_role('hr', 'MEMBER'), pg_has_role('staff', 'USAGE'), pg_has_role('migrator', 'MEMBER')", "f|t|t")
		c.checkBoth(alice, `SELECT a.rolname, b.rolname, pg_has_role(a.rolname, b.oid, 'USAGE'), pg_has_role(a.oid, (SELECT b.rolname), 'MEMBER'), pg_has_role(NULL, 'USAGE')
			FROM pg_roles a, pg_roles b WHERE a.rolname || b.rolname !~ 'pg_|slipstream' ORDER BY 1, 2`, "administrator|administrator|t|t||...")
		c.checkBoth(formatLogin("administrator"), "SET ROLE postgres; SELECT current_user", "postgres")
		c.checkBoth(formatLogin("administrator"), "SELECT pg_has_role('hr', 'USAGE'); SET ROLE alice; TABLE private.note", "t|7")
		c.checkBoth(formatLogin("administrator"), "SET ROLE alice; TABLE salary", denied)
	}
	checkSeparation()
	for _, step := range []struct{ change, query, expected string }{
		{"GRANT SELECT ON salary TO staff", identifiers, "1|2"},
		{"REVOKE SELECT ON salary FROM staff", identifiers, denied},
		{"GRANT SELECT (id) ON salary TO migrator", identifiers, "1|2"},
		{"GRANT INSERT ON salary TO staff", "SELECT amount FROM salary", denied},
		{"ALTER TABLE salary ENABLE ROW LEVEL SECURITY; CREATE POLICY permitted ON salary TO migrator USING (true)", identifiers, "1|2"},
		{"CREATE POLICY restricted ON salary AS RESTRICTIVE TO postgres USING (id = 2)", identifiers, "2"},
		{"ALTER POLICY restricted ON salary TO hr", identifiers, "1|2"},
		{"REVOKE SELECT (id) ON salary FROM migrator", identifiers, denied},
		{"ALTER TABLE private.note ENABLE ROW LEVEL SECURITY", "TABLE private.note", "7"},
		{"ALTER TABLE private.note FORCE ROW LEVEL SECURITY", "TABLE private.note", ""},
		{"ALTER TABLE private.note NO FORCE ROW LEVEL SECURITY, OWNER TO hr", "TABLE private.note", denied},
		{"ALTER TABLE private.note OWNER TO migrator", "TABLE private.note", "7"},
		{"CREATE FUNCTION get_one() RETURNS int RETURN 1; REVOKE ALL ON FUNCTION get_one FROM PUBLIC", "SELECT get_one()", "1"},
		{"ALTER FUNCTION get_one OWNER TO hr", "SELECT get_one()", denied},
	} {
		c.exec(step.change)
		c.checkBoth(alice, "/* "+step.change+" */"+step.query, step.expected)
	}
	c.exec("CREATE POLICY restricted ON private.note AS RESTRICTIVE USING (false)")
	c.checkReplica(alice, "TABLE private.note", "55000 on a replica, a member of a superuser role must SET ROLE...")
	c.exec("DROP POLICY restricted ON private.note")

	c.exec("ALTER ROLE migrator NOSUPERUSER")
	c.waitForBoth(migrator, identifiers, denied)
	c.checkBoth(alice, "TABLE private.note", "7")
	c.exec("ALTER ROLE migrator SUPERUSER")
	c.waitForBoth(migrator, identifiers, "1|2")
	checkSeparation()
	c.checkSeedCount(1)
	c.restartReplica()
	checkSeparation()

	c.exec("REVOKE migrator FROM team; REVOKE postgres FROM migrator; GRANT alice TO migrator")
	c.waitForBoth(alice, "TABLE private.note", denied)
	c.checkBoth("", "SELECT count(*) FROM pg_roles WHERE rolname ~ '^slipstream_role_[0-9]'; SELECT policyname, roles FROM pg_policies ORDER BY 1",
		"0|permitted|{migrator}|restricted|{hr}")
	c.checkBoth("", "SET ROLE hr; SET ROLE administrator; SELECT current_user", "administrator")
	c.exec("GRANT administrator TO hr")
	c.waitForBoth(alice, "SELECT pg_has_role('hr', 'administrator', 'MEMBER'), pg_has_role('hr', 'staff', 'MEMBER')", "t|f")
	c.checkSeedCount(0)
}

func TestPrivilegesOnBuiltinObjectsFollowThePrimary(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := startCluster(t, clustertest.Options{Source: source, Fixture: `
			CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE "Bob ""=/" LOGIN PASSWORD 'secret';
			REVOKE SELECT ON pg_proc FROM PUBLIC; GRANT SELECT ON pg_proc TO "Bob ""=/"`})
		alice, bob := formatLogin("alice"), formatLogin(`Bob "=/`)
		const functionBody, functionName = "SELECT prosrc FROM pg_proc WHERE proname = 'pi'", "SELECT proname FROM pg_proc WHERE proname = 'pi'"
		const schemaCount = "SELECT count(*) FROM information_schema.schemata WHERE schema_name = 'public'"
		c.checkBoth(alice, functionBody, denied)
		c.checkBoth(bob, functionBody, "dpi")
		for _, step := range []struct{ change, query, expected string }{
			{"GRANT SELECT (proname) ON pg_proc TO PUBLIC", functionName, "pi"},
			{"REVOKE SELECT (proname) ON pg_proc FROM PUBLIC", functionName, denied},
			{"GRANT SELECT ON pg_proc TO PUBLIC", functionBody, "dpi"},
			{"REVOKE EXECUTE ON FUNCTION md5(text) FROM PUBLIC", "SELECT md5(text '')", denied},
			{"REVOKE SELECT ON information_schema.schemata FROM PUBLIC", schemaCount, denied},
			{"GRANT SELECT ON information_schema.schemata TO PUBLIC", schemaCount, "1"},
			{"REVOKE USAGE ON SCHEMA information_schema FROM PUBLIC", schemaCount, denied},
			{"GRANT SELECT ON pg_shadow TO alice", "SELECT count(*) FROM pg_shadow WHERE usename = 'alice'", "1"},
			{"DROP OWNED BY alice", "TABLE pg_shadow", denied},
			{"CREATE ROLE carol; GRANT EXECUTE ON FUNCTION md5(text) TO carol", "SELECT length(md5(bytea ''))", "32"},
		} {
			c.exec(step.change)
			c.checkBoth(alice, "/* "+step.change+" */"+step.query, step.expected)
		}
		c.checkBoth("", "SELECT length(md5(text ''));"+schemaCount, "32|1")

		c.exec("GRANT EXECUTE ON FUNCTION pg_read_file(text), pg_advisory_lock(bigint) TO alice")
		c.checkSeedCount(1)
		c.restartReplica()
		c.checkBoth(alice, "SELECT md5(text '')", denied)
		for _, login := range []string{alice, ""} {
			c.checkReplica(login, "SELECT pg_read_file('PG_VERSION')", denied)
			c.checkReplica(login, "SELECT pg_advisory_lock(1)", denied)
		}
	})
}
