package gateway

import "testing"

func TestErasedRequirementsStillHold(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(runQuerySQL + `
		CREATE VIEW exact AS SELECT value FROM counter WHERE set_config('slipstream.max_staleness', '0', true) IS NOT NULL;
		CREATE FUNCTION read_at(lsn text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.min_lsn', lsn, true); RETURN 1; END $$;
		CREATE FUNCTION read_lax() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.max_staleness', '9h', true); RETURN 1; END $$;
		CREATE FUNCTION read_strict() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('slipstream.max_staleness', '0', true); RETURN 1; END $$;
		CREATE FUNCTION read_caught() RETURNS int LANGUAGE plpgsql AS $$
			BEGIN PERFORM set_config('slipstream.max_staleness', '0', true); RAISE no_data_found; EXCEPTION WHEN no_data_found THEN RETURN 1; END $$;
		CREATE FUNCTION read_optionally(lsn text) RETURNS int LANGUAGE plpgsql SET client_min_messages = error AS $$ BEGIN
			IF lsn IS NOT NULL THEN PERFORM set_config('slipstream.min_lsn', lsn, true); END IF;
			PERFORM set_config('app.id', run_query('TABLE counter'), true); RAISE no_data_found; EXCEPTION WHEN no_data_found THEN RETURN 1; END $$;
		CREATE FUNCTION misspell() RETURNS text RETURN set_config('slipstream.min_lns', 'F/0', true)`)
	r.isPartitioned.Store(true)
	client := r.connect(noWaitKeywords)
	client.expect("SET slipstream.max_staleness = '1h'; SET slipstream.confirm_min_lsn = off", "I")
	for sql, expected := range map[string]string{
		"SELECT WHERE (TABLE exact) + read_lax() < 0":                                               "!72000",
		"SELECT WHERE read_at('F/0') + read_at('0/1') < 0":                                          "!72000",
		"SELECT WHERE read_strict() + read_lax() < 0":                                               "!72000",
		"SELECT WHERE read_lax() + read_caught() < 0":                                               "!72000",
		"SELECT WHERE read_optionally('F/0') < 0":                                                   "!72000",
		"SELECT read_optionally(NULL)":                                                              "1",
		"SELECT read_lax() + read_at('0/1')":                                                        "2",
		"SELECT misspell()":                                                                         "!42704",
		"SELECT set_config((SELECT 'slipstream.' || 'unknown' FROM counter), random()::text, true)": "!42704",
	} {
		for _, prefix := range []string{"", "SELECT ; "} {
			client.expectInBothProtocols(prefix+sql, expected+" I")
		}
		client.expect("SET LOCAL slipstream.min_lsn = '0/1'; SELECT ; "+sql, expected+" I")
	}
}
