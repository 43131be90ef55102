package access

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema"
	"slipstream/internal/testsupport"
)

const rejected = "28000 pg_hba.conf rejects connection..."

func TestLoginRulesFollowThePrimary(t *testing.T) {
	t.Parallel()
	longName := strings.Repeat("n", 63)
	fixture := "CREATE ROLE contractors; CREATE ROLE agency IN ROLE contractors;"
	for _, name := range []string{"alice", "bob", "carol", "dave", "erin", "remote", "monitor", `"all"`, "batch_1", longName} {
		fixture += "CREATE ROLE " + name + " LOGIN PASSWORD 'secret';"
	}
	c := startCluster(t, clustertest.Options{ReplicaArguments: []string{"--reader-password-file", testsupport.WriteFile(t, "password", "secret")},
		Fixture: fixture + "GRANT agency TO bob; GRANT pg_monitor TO monitor; SET password_encryption = md5; CREATE ROLE legacy LOGIN PASSWORD 'secret'"})
	alice := formatLogin("alice")
	const baseRules = "local all all trust\nhost all +pg_read_all_stats all reject\nhost all,replication postgres all scram-sha-256\n"
	const openRules = baseRules + "host all all all md5\n"
	c.writePrimaryFile("pg_hba.conf", baseRules+`# A comment in Latin-1: `+"\xe9"+`
		host all "all" all reject
		host other,replication,sameuser all all reject
		hostssl all all all reject
		host all all ::/0 reject
		host freight alice,+contractors,`+longName+` 127.0.0.0/8 reject
		host all carol samehost trust
		host all dave all ident
		host all erin,legacy 127.0.0.1 255.255.255.255 scram-sha-256
		host all remote 192.0.2.0/24 scram-sha-256
		`)
	c.reload()
	for name, expected := range map[string]string{"alice": rejected, "bob": rejected, "monitor": rejected, "all": rejected, longName + "suffix": rejected,
		"carol": "1", "erin": "1", "legacy": "28P01...", "remote": "28000 no pg_hba.conf entry...", "unknown": "28000 no pg_hba.conf entry..."} {
		c.checkBoth(formatLogin(name), "SELECT 1", expected)
	}
	c.checkReplica("&user=carol&password=wrong", "SELECT 1", "28P01...")
	c.checkReplica(formatLogin("dave"), "SELECT 1", "28000 a replica cannot perform the ident authentication that line 11...")
	c.checkReplica(formatLogin(schema.ReaderRole), "SELECT 1", "1")

	// Neither a reload of an invalid file nor an edit without a reload changes the rules, also for a relay that starts then.
	c.writePrimaryFile("pg_hba.conf", openRules+"invalid line\n")
	c.reload()
	c.checkBoth(alice, "SELECT 1", rejected)
	c.writePrimaryFile("pg_hba.conf", openRules)
	testsupport.RequireNoError(t, c.Relays[0].Restart())
	c.exec("ALTER ROLE erin CONNECTION LIMIT 0")
	c.waitForBoth(formatLogin("erin"), "SELECT 1", `53300 too many connections for role "erin"`)
	c.checkBoth(alice, "SELECT 1", rejected)
	c.reload()
	c.checkBoth(alice, "SELECT 1", "1")
	c.checkBoth(formatLogin("legacy"), "SELECT 1", "1")

	c.writePrimaryFile("pg_hba.conf", `host all "/^batch_\d{1,2}$" all reject`+"\n"+openRules)
	c.reload()
	c.checkBoth(formatLogin("batch_1"), "SELECT 1", map[bool]string{true: rejected, false: "1"}[c.Installation.MajorVersion >= 16])

	c.exec("ALTER DATABASE freight CONNECTION LIMIT 0")
	const tooMany = `53300 too many connections for database "freight"`
	c.waitForBoth(alice, "SELECT 1", tooMany)
	c.checkBoth("", "SELECT 1", "1")
	c.exec("ALTER DATABASE freight CONNECTION LIMIT 1")
	c.waitForReplica(alice, "SELECT 1", "1")
	clustertest.Connect(t, c.replicaDSN)
	c.checkReplica(alice, "SELECT 1", tooMany)
	c.checkSeedCount(1)
}

func TestLoginEventTriggersFire(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE bob LOGIN PASSWORD 'secret';
		CREATE TABLE tenant (role_name name PRIMARY KEY, id text); INSERT INTO tenant VALUES ('postgres', '0'), ('bob', '7')`})
	if c.Installation.MajorVersion < 17 {
		t.Skip("login event triggers need PostgreSQL 17")
	}
	alice, bob := formatLogin("alice"), formatLogin("bob")
	// The function would also refuse the store's superuser.
	c.exec(`CREATE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
		BEGIN
			PERFORM set_config('app.tenant', id, false) FROM public.tenant WHERE role_name = session_user AND inet_client_addr() = '127.0.0.1';
			IF NOT FOUND THEN RAISE 'login refused'; END IF;
		END $$;
		CREATE EVENT TRIGGER "Check login" ON login EXECUTE FUNCTION check_login(); ALTER EVENT TRIGGER "Check login" ENABLE ALWAYS`)
	c.waitForBoth(alice, "SELECT 1", "P0001 login refused")
	c.checkSeedCount(1)
	c.restartReplica()
	c.checkBoth(alice, "SELECT 1", "P0001 login refused")
	c.checkBoth(bob, "SHOW app.tenant", "7")

	// Without a relay no snapshot follows, so this row stands for a part of a transaction that is being applied.
	c.Relays[0].Kill()
	c.waitForReplica(formatLogin("bob"), "SET slipstream.max_staleness = '1s'; SET slipstream.wait_timeout = 0; SELECT 1", "72000...")
	store := c.ConnectStore(t, 0)
	pgtest.Exec(t, store, "INSERT INTO public.tenant VALUES ('alice', '8')")
	c.checkReplica(alice, "SHOW app.tenant", "P0001 login refused")
	pgtest.Exec(t, store, "DELETE FROM public.tenant WHERE role_name = 'alice'")
	testsupport.RequireNoError(t, c.Relays[0].Restart())

	c.exec(`ALTER EVENT TRIGGER "Check login" DISABLE`)
	c.waitForBoth(alice, "SELECT 1", "1")
	c.exec(`ALTER EVENT TRIGGER "Check login" ENABLE`)
	c.waitForBoth(alice, "SELECT 1", "P0001 login refused")
	c.exec(`CREATE OR REPLACE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS
		$$BEGIN IF session_user = 'bob' THEN DELETE FROM public.tenant; END IF; END$$`)
	c.waitForReplica(bob, "SELECT 1", "25006 cannot execute DELETE in a read-only transaction")
	c.exec("DROP FUNCTION check_login CASCADE")
	c.waitForBoth(bob, "SELECT 1", "1")
	c.checkSeedCount(0)
}

func TestReplicaReloadsItsHostRulesAndCertificate(t *testing.T) {
	t.Parallel()
	certificate, key := testsupport.NewCertificate(t)
	certificatePath, keyPath := testsupport.WriteFile(t, "node.crt", certificate), testsupport.WriteFile(t, "node.key", key)
	const baseRules = "host all postgres 127.0.0.1/32 scram-sha-256\r\n"
	rulesPath := testsupport.WriteFile(t, "hba.conf", "\ufeff"+baseRules+"hostssl\tall\talice\tall\tscram-sha-256\r\nhost all bob all trust")
	c := startCluster(t, clustertest.Options{Fixture: "CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE bob LOGIN",
		ReplicaArguments: []string{"--hba-file", rulesPath, "--tls-cert", certificatePath, "--tls-key", keyPath}})
	formatTLSLogin := func(trusted string) string {
		return formatLogin("alice", "sslmode", "verify-full", "sslrootcert", testsupport.WriteFile(t, "root.crt", trusted), "channel_binding", "require")
	}
	c.writePrimaryFile("pg_hba.conf", "local all all trust\nhost all,replication postgres all scram-sha-256\n")
	c.reload()
	c.checkReplica(formatLogin("alice"), "SELECT 1", "28000 no pg_hba.conf entry...")
	c.checkReplica(formatLogin(schema.ReaderRole), "SELECT 1", "28000 no pg_hba.conf entry...")
	c.checkReplica(formatLogin("bob"), "SELECT 1", "1")
	c.replicaDSN = strings.Replace(c.replicaDSN, "sslmode=disable&", "", 1)
	c.checkReplica(formatTLSLogin(certificate), "SELECT 1", "1")

	replaceFile := func(path, content string) { testsupport.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600)) }
	renewedCertificate, renewedKey := testsupport.NewCertificate(t)
	replaceFile(certificatePath, renewedCertificate)
	replaceFile(rulesPath, "invalid line")
	c.checkReplica(formatTLSLogin(certificate), "SELECT 1", "1")
	replaceFile(keyPath, renewedKey)
	replaceFile(rulesPath, baseRules+"host all bob all reject\nhost all all all md5\n")
	for _, node := range c.Nodes() {
		testsupport.RequireNoError(t, node.Signal(syscall.SIGHUP))
	}
	c.checkReplica(formatTLSLogin(renewedCertificate), "SELECT 1", "1")
	c.checkReplica(formatLogin("bob"), "SELECT 1", rejected)
	c.AwaitReady(t)
}
