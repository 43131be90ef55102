package operations

import (
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// managedFixture imitates a managed service: the provider's superuser owns a table and an event trigger, and the administrator is no
// superuser. Stock PostgreSQL does not let such a role create event triggers, so they exist already, without effect.
const managedFixture = `
	CREATE ROLE rds_superuser; CREATE ROLE app; CREATE ROLE migrator;
	CREATE ROLE administrator LOGIN SUPERUSER REPLICATION BYPASSRLS IN ROLE rds_superuser, app;
	GRANT CREATE ON DATABASE postgres TO administrator; GRANT CREATE ON SCHEMA public TO app, migrator;
	CREATE SCHEMA cron; CREATE TABLE cron.job (id serial PRIMARY KEY); ALTER TABLE cron.job ENABLE ROW LEVEL SECURITY;
	CREATE FUNCTION cron.watch_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
	CREATE EVENT TRIGGER watch_ddl ON ddl_command_end EXECUTE FUNCTION cron.watch_ddl();
	SET ROLE administrator;
	CREATE SCHEMA slipstream;
	CREATE FUNCTION slipstream.capture_event() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
	CREATE FUNCTION slipstream.prepare_command() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
	CREATE EVENT TRIGGER "0_slipstream_ddl_command_start" ON ddl_command_start
		WHEN TAG IN ('ALTER TABLE', 'DROP INDEX', 'ALTER PUBLICATION', 'CREATE SCHEMA', 'GRANT', 'REVOKE') EXECUTE FUNCTION slipstream.prepare_command();
	CREATE EVENT TRIGGER "0_slipstream_ddl_command_end" ON ddl_command_end EXECUTE FUNCTION slipstream.capture_event();
	CREATE EVENT TRIGGER "0_slipstream_sql_drop" ON sql_drop EXECUTE FUNCTION slipstream.capture_event();
	CREATE EVENT TRIGGER "0_slipstream_table_rewrite" ON table_rewrite EXECUTE FUNCTION slipstream.capture_event();
	SET ROLE app;` + accountFixture + `
	RESET ROLE; ALTER ROLE administrator NOSUPERUSER`

func TestPrimaryWithoutSuperuser(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	provider, dsn := server.Open(t), server.TCPDSN()+"&user=administrator"
	pgtest.Exec(t, provider, managedFixture)
	expectOutput(t, []string{"preflight", "--primary", dsn}, 0, "tables of the superuser postgres", "cron.job", "--reader-password-file")

	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: dsn, Source: "pgoutput"})
	pgtest.Exec(t, provider, `SET ROLE app; ALTER TABLE account ADD token uuid DEFAULT gen_random_uuid(); CREATE TABLE note (id int PRIMARY KEY);
		SET ROLE migrator; CREATE TABLE report (id int PRIMARY KEY); INSERT INTO report VALUES (1); RESET ROLE`)
	c.CompareTables(t, "cron.job", "public.report")
	for table, owner := range map[string]string{"cron.job": "postgres", "report": "migrator"} {
		_, err := c.ConnectReplicaWithLongWait(t, 0).Exec(t.Context(), "TABLE "+table)
		if pgtest.GetSQLState(err) != "55000" || !strings.Contains(err.Error(), "not a member of its owner "+owner) {
			t.Errorf("reading %s returned %v, expected a refusal that names its owner", table, err)
		}
	}

	// A table that loses its key must be unpublished, or writes to it fail.
	pgtest.Exec(t, provider, "ALTER TABLE note DROP CONSTRAINT note_pkey; DELETE FROM note; ALTER TABLE note ADD PRIMARY KEY (id)")
	pgtest.Exec(t, provider, "GRANT migrator TO administrator")
	c.CompareTables(t, "cron.job")
	expectOutput(t, []string{"verify", "--admin-url", c.Relays[0].AdminURL()}, 0, "4 of 4 tables are equal")
}
