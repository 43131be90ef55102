package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/testsupport"
)

func TestFunctionOfAnyNameKeepsItsRequirementBesideAHandler(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	names := []string{"get_café", "get_статус", "残高", "get$1", `"total (v2)"`, "é1"}
	for index, name := range names {
		r.define(fmt.Sprintf(`CREATE FUNCTION %s() RETURNS int LANGUAGE plpgsql SET slipstream.max_staleness = 0 AS $$ BEGIN RETURN 1 / ((TABLE counter) - 1); END $$;
			CREATE FUNCTION catch_%d() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN %[1]s(); EXCEPTION WHEN division_by_zero THEN RETURN 0; END $$`, name, index))
	}
	r.define(`CREATE FUNCTION get_имя() RETURNS int RETURN 7; CREATE FUNCTION résumé() RETURNS int RETURN 8;
		CREATE FUNCTION trouvé() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		SET LOCAL slipstream.max_staleness = 0; RETURN 1 / ((TABLE counter) - 1); EXCEPTION WHEN division_by_zero THEN RETURN 0; END $$`)
	r.isPartitioned.Store(true)
	client := r.connect("slipstream.max_staleness=2h slipstream.wait_timeout=0")
	for index := range names {
		client.expectInBothProtocols(fmt.Sprintf("SELECT WHERE catch_%d() < 0", index), "!72000 I")
	}
	client.expectInBothProtocols("SELECT WHERE trouvé() < 0", "!72000 I")
	client.expectInBothProtocols("SELECT get_имя() AS статус, 'trouvé'", "7 trouvé I")
	client.expectInBothProtocols("SELECT résumé()", "8 I")
	client.expect("SET client_encoding = LATIN1", "I")
	client.expectInBothProtocols("SELECT WHERE trouv\xe9() < 0", "!72000 I")
}

func TestOnlyTheReadersOfAViewMeetItsRequirement(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION sum_exactly() RETURNS bigint LANGUAGE sql STABLE PARALLEL SAFE SET slipstream.max_staleness = 0 AS 'SELECT sum(value) FROM counter';
		CREATE VIEW value AS SELECT sum_exactly(); CREATE VIEW "Order Summary" AS SELECT sum_exactly(); CREATE VIEW 残高 AS SELECT sum_exactly();
		CREATE FUNCTION read_view() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE value); END'`)
	r.isPartitioned.Store(true)
	client := r.connect("slipstream.max_staleness=2h slipstream.wait_timeout=0")
	client.expectInBothProtocols("SELECT value FROM counter WHERE value = 1 ORDER BY value -- é", "1 I")
	// No row calls the function, so only the words can cause these refusals, as they must for a call in a parallel worker.
	for _, source := range []string{"value", "public.value", "counter, value", "(value CROSS JOIN counter)", "counter CROSS JOIN value", "ONLY value", "-- by\nvalue",
		`"Order Summary"`, "残高", "read_view()"} {
		client.expectInBothProtocols("SELECT FROM "+source+" WHERE false", "!72000 I")
	}
	var refusal error
	if actual := client.query("SELECT c.value FROM counter c WHERE c.value = 1"); actual != "1 I" {
		refusal = fmt.Errorf("got %q", actual)
	}
	testsupport.ExpectKnownIssue(t, "A column can inherit the demand of a view with its name", "72000", refusal)
}

func TestRequirementTakesABinaryParameterOfAnotherType(t *testing.T) {
	t.Parallel()
	client := startReplica(t).connect(noWaitKeywords)
	for _, step := range []struct {
		name, operand   string
		typeOID         uint32
		value, expected string
	}{
		{"max_staleness", "$1::text", pgtype.Int2OID, "\x01\xf4", "500 I"},
		{"confirm_min_lsn", "$1::text", pgtype.BoolOID, "\x00", "false I"},
		{"confirm_min_lsn", "$1::boolean::text", 0, "\x01", "true I"},
		{"max_staleness", "$1::text", pgtype.Int2OID, "\xff\xff", "-1 !22023 I"},
	} {
		client.expectGroup(step.expected, &pgproto3.Parse{Query: fmt.Sprintf("SELECT set_config('slipstream.%s', %s, true)", step.name, step.operand), ParameterOIDs: []uint32{step.typeOID}},
			&pgproto3.Bind{ParameterFormatCodes: []int16{1}, Parameters: [][]byte{[]byte(step.value)}}, &pgproto3.Execute{})
	}
}

func TestCallWithoutParenthesisKeepsItsRequirementBesideAHandler(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	const read, handler = "BEGIN SET LOCAL slipstream.max_staleness = 0; RETURN 1 / ((TABLE counter) - 1);", "EXCEPTION WHEN division_by_zero THEN RETURN 0;"
	r.define(`CREATE FUNCTION ratio(counter) RETURNS int LANGUAGE plpgsql AS $$` + read + handler + ` END $$;
		CREATE FUNCTION value(int) RETURNS int LANGUAGE plpgsql AS $$` + read + handler + ` END $$;
		CREATE FUNCTION divide(int) RETURNS int LANGUAGE plpgsql AS $$` + read + ` END $$; CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = divide);
		CREATE FUNCTION call_operator() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN ### 1;` + handler + ` END $$`)
	r.isPartitioned.Store(true)
	client := r.connect("slipstream.max_staleness=2h slipstream.wait_timeout=0")
	for _, call := range []string{"c.ratio", "value /* a */ -- b\n (1)", "value /* a /* b */ */ (1)", "call_operator()"} {
		client.expectInBothProtocols("SELECT FROM counter c WHERE "+call+" < 0", "!72000 I")
	}
	client.expectInBothProtocols("SELECT c.value /* a */ -- (\n AS ratio FROM counter c", "1 I")
	var staleRead error
	if actual := client.query("SELECT WHERE (1).value < 0"); actual != "!72000 I" {
		staleRead = fmt.Errorf("got %q", actual)
	}
	testsupport.ExpectKnownIssue(t, "A handler erases the demand of a function that is not called by name", `got "I"`, staleRead)
}

func TestUntracedComputedSQLNeedNotMeetUnrelatedRequirements(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION divide() RETURNS int LANGUAGE sql SET slipstream.max_staleness = 0 AS 'SELECT 1 / (value - 1) FROM counter';
		CREATE FUNCTION require_latest() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL slipstream.max_staleness = 0; END';
		CREATE FUNCTION read_latest() RETURNS int LANGUAGE plpgsql AS 'BEGIN SET LOCAL slipstream.max_staleness = 0; RAISE USING MESSAGE = (TABLE counter); END';
		CREATE FUNCTION evaluate(query text, OUT result text) LANGUAGE plpgsql AS 'BEGIN EXECUTE query INTO result; EXCEPTION WHEN OTHERS THEN result := SQLERRM; END'`)
	const computedCall = "SELECT evaluate('SELECT read_' || 'latest()')"
	for _, messages := range listProtocolForms(computedCall) {
		r.expectNextCounter(r.connect(longWaitKeywords, "client_encoding=WIN1252"), " I", messages...)
	}
	r.isPartitioned.Store(true)
	client := r.connect("slipstream.max_staleness=2h slipstream.wait_timeout=0 client_encoding=WIN1252")
	client.expectInBothProtocols("SELECT evaluate('SELECT 7')", "7 I")
	client.expectInBothProtocols("SELECT WHERE evaluate('SELECT divide()') = ''", "!72000 I")
	client.expect("BEGIN; SELECT 1", "1 T")
	client.expectInBothProtocols("SELECT evaluate('SELECT 7')", "7 T")
	var staleRead error
	if actual := client.query(computedCall); !strings.Contains(actual, "!72000") {
		staleRead = fmt.Errorf("got %q", actual)
	}
	testsupport.ExpectKnownIssue(t, "A function that raises client_min_messages hides a computed xmin", `got "\d+ T"`, staleRead)
}
