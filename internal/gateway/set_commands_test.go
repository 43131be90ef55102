package gateway

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/testsupport"
)

func TestLaterCommandCannotEraseASetCommand(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION require_latest() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL slipstream.max_staleness = 0; END';
		CREATE FUNCTION require_lsn(lsn text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET LOCAL slipstream.min_lsn = %L', lsn); END $$;
		CREATE FUNCTION assign(name text, value text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET LOCAL %s TO %L', name, value); END $$`)
	const refused, staleness = "!72000 I", "'slipstream.max_' || 'staleness'"
	const restoreStaleness = "EXECUTE format('SET LOCAL slipstream.max_staleness = %L', '2h')"
	callers := []struct{ requirement, restoration, expected string }{
		{"PERFORM require_latest()", restoreStaleness, refused},
		{"PERFORM require_latest()", "PERFORM assign(" + staleness + ", '1h')", refused},
		{"PERFORM require_latest()", "EXECUTE 'RESET ' || " + staleness, refused},
		{"PERFORM require_latest()", "EXECUTE 'RESET A' || 'LL'", refused},
		{"PERFORM require_lsn('F/0')", "PERFORM require_lsn('0/0')", refused},
		{"PERFORM assign(" + staleness + ", '0')", "PERFORM assign(" + staleness + ", '2h')", refused},
		{"SET LOCAL slipstream.max_staleness = 0", restoreStaleness, refused},
		{"/* SET LOCAL slipstream.max_staleness = 0; */ NULL", "RESET slipstream.max_staleness", "I"},
		{"IF false THEN PERFORM read_and_reset(); END IF", "NULL", "I"},
		{"PERFORM assign(" + staleness + ", '1h')", restoreStaleness, "I"},
		{"IF false THEN PERFORM require_latest(); END IF", "PERFORM assign('work_mem', '1MB')", "I"},
		{"IF false THEN SET LOCAL slipstream.max_staleness = 0; ELSE SET LOCAL slipstream.max_staleness = '1h'; END IF", "EXECUTE 'SELECT 1'", "I"},
		{"SET LOCAL slipstream.max_staleness = 0; IF true THEN RESET slipstream.max_staleness; END IF", "NULL", "I"},
	}
	for index, caller := range callers {
		r.define(fmt.Sprintf("CREATE FUNCTION caller_%d(OUT result int) LANGUAGE plpgsql AS $$ BEGIN %s; result := (TABLE counter); %s; END $$", index, caller.requirement, caller.restoration))
	}
	r.define(`CREATE FUNCTION call_quietly() RETURNS int SET client_min_messages = error RETURN caller_0();
		CREATE FUNCTION read_and_reset(OUT result int) LANGUAGE plpgsql AS $$ BEGIN
		SET LOCAL slipstream.max_staleness = 0; result := (TABLE counter); RESET slipstream.max_staleness; END $$`)
	r.isPartitioned.Store(true)
	client := r.connect("slipstream.max_staleness=2h slipstream.wait_timeout=0")
	for index, caller := range callers {
		client.expectInBothProtocols(fmt.Sprintf("SELECT WHERE caller_%d() < 0", index), caller.expected)
	}
	client.expectInBothProtocols("DO $$ BEGIN SET LOCAL slipstream.max_staleness = 0; PERFORM FROM counter; "+restoreStaleness+"; END $$", refused)
	for _, sql := range []string{"SELECT WHERE read_and_reset() < 0", "SELECT WHERE call_quietly() < 0", "SET client_encoding = LATIN1; SELECT WHERE caller_0() < 0"} {
		var err error
		if actual := client.query(sql); actual != refused {
			err = fmt.Errorf("%s gave %q", sql, actual)
		}
		testsupport.ExpectKnownIssue(t, "A function can erase its own SET of a demand", `gave "I"`, err)
	}
	r.isPartitioned.Store(false)
	r.expectNextCounter(r.connect(longWaitKeywords), " I", &pgproto3.Query{String: "SELECT caller_0()"})
}
