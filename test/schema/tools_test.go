package schema

import (
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// checkSameSchema compares columns, index names and key constraints.
func checkSameSchema(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	const summary = `SELECT string_agg(line, E'\n' ORDER BY line) FROM (
		SELECT concat_ws(' ', table_name, column_name, data_type, character_maximum_length, is_nullable, column_default)
		FROM information_schema.columns WHERE table_schema = 'public'
		UNION ALL SELECT replace(indexdef, 'UNIQUE ', '') FROM pg_indexes WHERE schemaname = 'public' AND indexname !~ '^slipstream_row_'
		UNION ALL SELECT conname || pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace AND contype IN ('p', 'u')) l(line)`
	expected := pgtest.QueryValue[string](t, c.ConnectPrimary(t), summary)
	if actual := pgtest.QueryValue[string](t, connectReplica(t, c), summary); actual != expected {
		t.Errorf("the replica's schema is\n%s\nexpected\n%s", actual, expected)
	}
}

func TestPgbenchInitialization(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source})
		runPgbench := func(arguments ...string) {
			testsupport.RunProgram(t, exec.CommandContext(t.Context(), c.Installation.GetProgramPath("pgbench"), append(arguments, c.PrimaryDSN)...))
		}
		runPgbench("--initialize")
		runPgbench("--initialize", "--partitions=3", "--foreign-keys")
		runPgbench("--transactions=200", "--client=2")
		c.CompareTables(t)
		checkSameSchema(t, c)
		checkUndisturbed(t, c)
	})
}

func TestDjangoMigrations(t *testing.T) {
	t.Parallel()
	const python = "/usr/bin/python3"
	if err := exec.Command(python, "-c", "import django, psycopg2").Run(); err != nil {
		t.Skipf("%s cannot import django and psycopg2 (install python3-django and python3-psycopg2): %v", python, err)
	}
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source})
		config, err := pgx.ParseConfig(c.PrimaryDSN)
		if err != nil {
			t.Fatal(err)
		}
		migrate := func(arguments ...string) {
			command := exec.CommandContext(t.Context(), python, append([]string{"-B", "-m", "django", "migrate", "--skip-checks",
				"--pythonpath=testdata", "--settings=django_settings"}, arguments...)...)
			command.Env = append(os.Environ(), "PGHOST="+config.Host, "PGPORT="+strconv.Itoa(int(config.Port)),
				"PGUSER="+config.User, "PGPASSWORD="+config.Password, "PGDATABASE="+config.Database)
			testsupport.RunProgram(t, command)
			c.CompareTables(t)
			checkSameSchema(t, c)
		}
		migrate("auth", "0001")
		c.ExecPrimary(t, `INSERT INTO auth_user (password, last_login, is_superuser, username, first_name, last_name, email, is_staff, is_active, date_joined)
			VALUES ('', now(), false, 'alice', 'Alice', 'Smith', '', false, true, now())`)
		migrate()
		migrate("auth", "0003")
		migrate("contenttypes", "zero")
		checkUndisturbed(t, c)
	})
}
