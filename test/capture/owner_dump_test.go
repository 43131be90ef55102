package capture

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestOwnerDumpsDatabaseAfterSetup(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn, ownerDSN := server.Open(t), server.TCPDSN()+"&user=shop&password=secret"
	pgtest.Exec(t, conn, `CREATE ROLE shop LOGIN PASSWORD 'secret'; CREATE TABLE item (id int PRIMARY KEY); ALTER TABLE item OWNER TO shop;
		ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO shop; ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO shop; ALTER DATABASE `+pgtest.Database+" OWNER TO shop")
	secretPattern := regexp.MustCompile(`"lineNumber": \d|SCRAM-SHA-256\$`)
	for _, sql := range []string{
		"SELECT",
		// Release bbbd2b3 stored the rules in one of these tables.
		`UPDATE slipstream.server_configuration SET host_rules = slipstream.read_host_rules();
			CREATE UNLOGGED TABLE information_schema.slipstream_host_rules AS SELECT slipstream.read_host_rules() AS host_rules`,
		`ALTER EVENT TRIGGER "0_slipstream_sql_drop" DISABLE`,
		"DROP TABLE slipstream.watermark",
	} {
		pgtest.Exec(t, conn, sql)
		testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
		output, err := exec.CommandContext(t.Context(), server.Installation().GetProgramPath("pg_dump"), ownerDSN).CombinedOutput()
		if err != nil {
			t.Fatalf("after %s, pg_dump failed: %v: %.1000s", sql, err, output)
		}
		if secret := secretPattern.Find(output); secret != nil {
			t.Errorf("after %s, the dump contains %s", sql, secret)
		}
		if pgtest.QueryValue[bool](t, conn, "SELECT to_regclass('information_schema.slipstream_host_rules') IS NOT NULL") {
			t.Errorf("after %s, set-up has left the table of host rules", sql)
		}
	}

	owner, err := pgx.Connect(t.Context(), ownerDSN)
	testsupport.RequireNoError(t, err)
	defer primary.Close(owner)
	if pgtest.QueryValue[bool](t, owner, `SELECT EXISTS (
		SELECT FROM pg_proc WHERE pronamespace = 'slipstream'::regnamespace AND has_function_privilege(oid, 'EXECUTE'))`) {
		t.Error("the owner can execute a function of Slipstream")
	}
	pgtest.Exec(t, conn, "GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA slipstream TO PUBLIC") // As during a restore.
	for _, sql := range []string{"SELECT slipstream.describe_secrets()", "SELECT slipstream.describe_configuration()", "DELETE FROM slipstream.heartbeat"} {
		if _, err := owner.Exec(t.Context(), sql); err == nil || !strings.Contains(err.Error(), "permission denied") {
			t.Errorf("%s: err = %v, expected permission denied", sql, err)
		}
	}

	_, err = setup.Teardown(t.Context(), server.TCPDSN())
	testsupport.RequireNoError(t, err)
	if pgtest.QueryValue[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_class WHERE relname ~ 'slipstream')") {
		t.Error("teardown has left a table")
	}
}
