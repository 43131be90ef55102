package access

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema"
	"slipstream/internal/testsupport"
)

func TestLoginsThatThePrimaryRefuses(t *testing.T) {
	t.Parallel()
	const readerPassword = "reader-password"
	c := startCluster(t, clustertest.Options{
		InitdbArguments:  []string{"--encoding", "LATIN1", "--locale", "C"},
		PrimarySettings:  map[string]string{"client_encoding": "UTF8"},
		StoreSettings:    map[string]string{"shared_preload_libraries": "pg_stat_statements", "pg_stat_statements.track": "all"},
		ReplicaArguments: []string{"--reader-password-file", testsupport.WriteFile(t, "password", readerPassword)},
		Fixture: `CREATE EXTENSION pg_stat_statements; CREATE ROLE U&"\00e9quipe"; CREATE ROLE "andr?" LOGIN PASSWORD 'other';
			CREATE ROLE U&"andr\00e9" LOGIN PASSWORD 'secret' IN ROLE U&"\00e9quipe"`})
	andre := formatLogin("andr\xe9")
	c.checkBoth(andre, "SELECT 1", "1")
	c.checkReplica("&user=andr%E9&password=other", "SELECT 1", "28P01...")

	const baseRules, noEntry = "local all all trust\nhost all,replication postgres all scram-sha-256\n", "28000 no pg_hba.conf entry..."
	for name, content := range map[string]string{"users": "@more_users # all\n", "more_users": `"all"`} {
		c.writePrimaryFile(name, content)
		testsupport.RequireNoError(t, os.Chmod(filepath.Join(c.Primary.DataDirectory(), name), 0o644)) // The server can run as another user.
	}
	for _, rules := range []struct{ text, expected string }{
		{"host all +\xe9quipe all reject\nhost all all all md5", rejected},
		{"host all @users all md5", noEntry},
		{"host all \\\n\"all\" all md5", noEntry},
		{`host all all "all" md5`, noEntry},
		{"host all \"all\", all all reject\nhost all all all md5", rejected},
		{`host all "all",other all md5`, noEntry},
		{"host all andr\xe9 all md5", "1"},
	} {
		c.writePrimaryFile("pg_hba.conf", baseRules+rules.text+"\n")
		c.reload()
		c.waitForBoth(andre, "SELECT 1", rules.expected)
	}

	c.writePrimaryFile("pg_hba.conf", "")
	c.reload()
	c.checkBoth(andre, "SELECT 1", "1")
	testsupport.RequireNoError(t, os.Remove(filepath.Join(c.Primary.DataDirectory(), "pg_hba.conf")))
	c.reload()
	c.checkBoth(andre, "SELECT 1", "1")

	// Release 76adb19 ran this statement, and the store saves its statistics when it stops.
	pgtest.Exec(t, c.ConnectStore(t, 0), "ALTER ROLE "+schema.ReaderRole+" PASSWORD '"+readerPassword+"'")
	c.restartReplica()
	c.checkReplica("&user="+schema.ReaderRole+"&password="+readerPassword, "SELECT 1", "1")
	if statements := c.query(c.replicaDSN, "SELECT query FROM pg_stat_statements"); strings.Contains(statements, readerPassword) || !strings.Contains(statements, "SELECT") {
		t.Errorf("pg_stat_statements has no statement or the reader's password: %s", statements)
	}

	// A starting relay ignores the database's default role.
	c.exec(`ALTER DATABASE freight SET role = "andr?"`)
	testsupport.RequireNoError(t, c.Relays[0].Restart())
	c.checkReplica("", "SELECT 1", "1")

	pgtest.Exec(t, clustertest.Connect(t, c.PrimaryDSN+"&dbname=postgres"), "ALTER DATABASE freight ALLOW_CONNECTIONS false")
	c.waitForBoth(andre, "SELECT 1", `55000 database "freight" is not currently accepting connections`)
	c.checkSeedCount(0) // It counts since the restart.
}
