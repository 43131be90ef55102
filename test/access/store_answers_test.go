package access

import (
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestConnectionFunctionsDescribeTheClient(t *testing.T) {
	t.Parallel()
	certificate, key := testsupport.NewCertificate(t)
	c := startCluster(t, clustertest.Options{
		Fixture: `CREATE EXTENSION sslinfo; CREATE ROLE alice LOGIN PASSWORD 'secret';
			CREATE TABLE card (id int PRIMARY KEY); INSERT INTO card VALUES (1), (2); GRANT SELECT ON card TO alice;
			ALTER TABLE card ENABLE ROW LEVEL SECURITY; CREATE POLICY encrypted ON card USING (ssl_is_used())`,
		ReplicaArguments: []string{"--tls-cert", testsupport.WriteFile(t, "node.crt", certificate), "--tls-key", testsupport.WriteFile(t, "node.key", key)}})
	c.replicaDSN = strings.Replace(c.replicaDSN, "sslmode=disable&", "", 1)
	plain, encrypted := formatLogin("alice", "sslmode", "disable"), formatLogin("alice", "sslmode", "require")
	const cipherSQL = "SELECT ssl_is_used(), ssl_version(), ssl_cipher() = cipher, bits IN (128, 256) FROM pg_stat_ssl WHERE pid = pg_backend_pid()"
	c.checkReplica(encrypted, "SELECT count(*) FROM card", "2")
	c.checkReplica(plain, "SELECT count(*) FROM card", "0")
	for _, change := range []string{"GRANT EXECUTE ON FUNCTION ssl_is_used TO alice", "DROP EXTENSION sslinfo CASCADE; CREATE EXTENSION sslinfo"} {
		c.exec(change)
		c.checkReplica(encrypted, cipherSQL, "t|TLSv1.3|t|t")
		c.checkReplica(plain, cipherSQL, "f|||")
	}
	c.checkReplica(plain, `SELECT host(pg_stat_get_backend_client_addr(id)), pg_stat_get_backend_client_port(id) = inet_client_port()
		FROM pg_stat_get_backend_idset() id WHERE pg_stat_get_backend_pid(id) = pg_backend_pid()`, "127.0.0.1|t")
	c.checkSeedCount(1)
}

func TestStoreGivesNoRightThatAStandbyWithholds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `
		CREATE ROLE alice LOGIN PASSWORD 'secret'; CREATE ROLE auditor LOGIN PASSWORD 'secret' IN ROLE pg_read_all_data;
		CREATE TABLE payment (tenant text, amount int); INSERT INTO payment SELECT 'other', 770000 + n FROM generate_series(1, 500) n;
		ALTER TABLE payment OWNER TO alice, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON payment USING (tenant = current_user);
		CREATE FUNCTION lock_in_sql() RETURNS int LANGUAGE sql AS 'LOCK payment IN EXCLUSIVE MODE; SELECT 1';
		CREATE VIEW locking AS SELECT lock_in_sql(); GRANT SELECT ON locking TO alice;
		CREATE FUNCTION run(sql text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; RETURN 1; END'`})
	alice := formatLogin("alice")

	t.Run("statistics of hidden rows", func(*testing.T) {
		const histogramsSQL = "SELECT count(*) FROM pg_stats WHERE histogram_bounds::text LIKE '%770001%'"
		store := c.ConnectStore(t, 0)
		pgtest.WaitUntil(t, "the row index has statistics", func() bool {
			pgtest.Exec(t, store, "ANALYZE public.payment")
			return pgtest.QueryValue[int](t, store, histogramsSQL) >= 2
		})
		c.exec("ANALYZE payment")
		c.checkBoth(alice, histogramsSQL, "0")
		c.checkBoth(formatLogin("auditor"), histogramsSQL, "0")
	})

	t.Run("table locks", func(*testing.T) {
		for sql, expected := range map[string]string{
			"SELECT lock_in_sql()": "25006...", "BEGIN; TABLE locking": "25006...", "DO 'BEGIN LOCK payment IN SHARE MODE; END'": "25006...",
			"SELECT run('LO' || 'CK payment IN SHARE UPDATE EXCLUSIVE MODE')": "25006...", "SELECT run('LOCK payment IN ROW EXCLUSIVE MODE')": "1",
		} {
			c.checkReplica(alice, sql, expected)
		}
	})

	t.Run("copies of revoked functions", func(*testing.T) {
		c.exec("REVOKE EXECUTE ON FUNCTION pg_backend_pid(), pg_prepared_statement(), current_setting(text, boolean) FROM PUBLIC")
		c.checkBoth(alice, "SELECT current_setting('search_path') IS NOT NULL", "t")
		for sql, expected := range map[string]string{
			"SELECT slipstream.get_backend_pid()": "42501...", "SELECT slipstream.current_setting('search_path', true)": "42501...",
			"SELECT slipstream.read_setting('search_path', true)": "42501...", "SELECT slipstream.read_own_setting('search_path')": "",
			"SELECT count(*) FROM slipstream.list_prepared_statements('key')":                           "0A000...",
			"SELECT slipstream.read_gateway_setting(true) WITHIN GROUP (ORDER BY 'key', 'search_path')": "0A000...",
		} {
			c.checkReplica(alice, sql, expected)
		}
	})

	t.Run("host rule for pg_database_owner", func(*testing.T) {
		c.exec("DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO alice', current_database()); END $$")
		c.writePrimaryFile("pg_hba.conf", "local all all trust\nhost all,replication postgres,+pg_database_owner all scram-sha-256\n")
		c.reload()
		c.waitForBoth(alice, "SELECT 1", "28000...")
	})
}
