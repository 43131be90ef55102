package capture

import (
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
)

// Slipstream's sessions get the defaults of its role, and the event triggers run in the sessions of users.
func TestCaptureIsIndependentOfSessionSettings(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		server := pgtest.StartPrimary(t, nil)
		user := server.Open(t)
		pgtest.Exec(t, user, ledgerFixture+"; CREATE ROLE relay LOGIN SUPERUSER")
		settings := strings.Fields(`quote_all_identifiers=on standard_conforming_strings=off backslash_quote=off array_nulls=off
			transform_null_equals=on search_path=public,pg_catalog DateStyle=German IntervalStyle=sql_standard extra_float_digits=-3
			bytea_output=escape xmloption=document exit_on_error=on plpgsql.extra_errors='all' session_replication_role=replica
			default_transaction_isolation=serializable default_transaction_deferrable=on`)
		pgtest.Exec(t, user, "SET "+strings.Join(settings, "; SET "))
		settings = append(settings, "default_transaction_read_only=on", "idle_in_transaction_session_timeout=1", "idle_session_timeout=900")
		pgtest.Exec(t, user, "ALTER ROLE relay SET "+strings.Join(settings, "; ALTER ROLE relay SET "))

		c := clustertest.Start(t, clustertest.Options{Source: source, PrimaryDSN: server.TCPDSN() + "&user=relay"})
		pgtest.Exec(t, user, transferSQL+`CREATE TYPE mood AS ENUM ('a'); CREATE INDEX ON entry (amount);
			ALTER TABLE entry ADD m mood DEFAULT 'a', ADD r int DEFAULT random() * 100; ALTER TYPE mood RENAME VALUE 'a' TO 'b';
			ALTER TABLE total SET UNLOGGED; ALTER TABLE total SET LOGGED; GRANT SELECT ON total TO PUBLIC;
			CREATE VIEW v AS TABLE total; CREATE FUNCTION f() RETURNS int RETURN 1; ALTER PUBLICATION slipstream DROP TABLE total`)
		checkRecovery(t, c, "a migration", nil)
		checkSeeds(t, c, "a migration", 1, "")
		pgtest.Exec(t, user, "DROP SCHEMA slipstream CASCADE;"+transferSQL)
		checkRecovery(t, c, "DROP SCHEMA", nil)
	})
}
