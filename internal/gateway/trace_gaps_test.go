package gateway

import "testing"

func TestRequirementOfAnInlinedFunctionHoldsBesideAHandler(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION require_lsn(lsn text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('slipstream.min_lsn', lsn, true) $$;
		CREATE FUNCTION find_item(lsn text, OUT result int) LANGUAGE plpgsql AS $$ BEGIN
		PERFORM require_lsn(lsn); SELECT value INTO STRICT result FROM counter WHERE value = 2; EXCEPTION WHEN no_data_found THEN result := 0; END $$`)
	r.isPartitioned.Store(true)
	r.connect(noWaitKeywords).expectInBothProtocols("SELECT WHERE find_item('F/0') < 0", "!72000 I")
}

func TestArgumentOfExecuteCannotHideASystemColumn(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define("CREATE FUNCTION get_one() RETURNS int LANGUAGE plpgsql AS 'BEGIN SET LOCAL client_min_messages = error; RETURN 1; END'")
	client := r.connect(noWaitKeywords)
	client.expect("PREPARE get_version(int) AS SELECT xmin FROM counter WHERE value = $1", "I")
	client.expectInBothProtocols("EXECUTE get_version(get_one())", "!55000 I")
}
