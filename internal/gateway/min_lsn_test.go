package gateway

import (
	"strings"
	"testing"
)

// After a failover, an equal LSN can name a write of the new primary.
func TestMinLSNThatAFunctionAssignsAgainNeedsAHeartbeat(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec(`CREATE FUNCTION require_lsn(lsn text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.min_lsn', lsn, false); END $$;
		CREATE FUNCTION require_by_text(lsn text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			EXECUTE format('SELECT set_config(%L, %L, false)', 'slipstream.min_' || 'lsn', lsn); END $$;
		CREATE FUNCTION set_tenant() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.tenant', '1', true); END $$;
		CREATE VIEW required AS SELECT value FROM counter, require_lsn('0/1');
		GRANT SELECT ON required TO reader`)
	r.publish()
	for sql, isRefused := range map[string]bool{
		"SELECT value FROM counter, require_lsn('0/1')":     true,
		"SELECT value FROM counter, require_by_text('0/1')": true,
		"TABLE required": true,
		"SELECT value FROM counter, set_tenant()": false,
	} {
		r.isPartitioned.Store(false)
		client := r.connect("slipstream.max_staleness=off slipstream.wait_timeout=1min")
		client.expect("TABLE required; SET slipstream.wait_timeout = 0", "1 I")
		r.isPartitioned.Store(true)
		if actual := client.query(sql); strings.HasSuffix(actual, "!72000 I") != isRefused {
			t.Errorf("%s returned %q, expected a refusal: %t", sql, actual, isRefused)
		}
	}
}
