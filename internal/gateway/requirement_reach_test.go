package gateway

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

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

// indirectCallsSQL defines ways to reach a function without a visible call, under a handler. %[1]s states the requirement.
const indirectCallsSQL = `
	CREATE FUNCTION state() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN %[1]s; RETURN 1 / ((TABLE counter) - 1); END $$;
	CREATE FUNCTION value(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN state(); EXCEPTION WHEN division_by_zero THEN RETURN 0; END';
	CREATE FUNCTION 残高() RETURNS int RETURN value(1);
	CREATE FUNCTION evaluate(query text, OUT result text) LANGUAGE plpgsql SET client_min_messages = error
		AS 'BEGIN EXECUTE query INTO result; EXCEPTION WHEN OTHERS THEN result := 0; END';
	CREATE DOMAIN checked AS int CHECK (value(VALUE) = 0); CREATE TYPE wrapper AS (field checked);
	CREATE TYPE mood AS ENUM ('glad'); CREATE FUNCTION rate(mood) RETURNS int RETURN value(1); CREATE CAST (mood AS int) WITH FUNCTION rate;
	CREATE FUNCTION precedes(mood, int) RETURNS boolean RETURN value(1) = 0; CREATE OPERATOR < (LEFTARG = mood, RIGHTARG = int, FUNCTION = precedes)`

var indirectCalls = []string{
	"SELECT (1).value", "SELECT 残高()", "SELECT evaluate('SELECT sta' || 'te()')", "SELECT ROW(1)::wrapper", "SELECT 'glad'::mood::int",
	"SELECT 'glad'::mood < 1", "DO 'BEGIN PERFORM state(); EXCEPTION WHEN OTHERS THEN NULL; END'", "SELECT state()",
}

func TestRequirementHoldsHoweverItsFunctionIsReached(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(fmt.Sprintf(indirectCallsSQL, "PERFORM set_config('slipstream.max_staleness', '0', true)"))
	r.isPartitioned.Store(true)
	client := r.connect("slipstream.max_staleness=2h slipstream.wait_timeout=0")
	for _, sql := range indirectCalls {
		client.expectInBothProtocols(sql, "!72000 I")
		client.expect("BEGIN; SELECT 7", "7 T")
		client.expectPipeline([]string{"SELECT 8", sql}, "8 !72000 E")
		client.expect("ROLLBACK", "I")
	}
	r.connect(noWaitKeywords, "client_encoding=WIN1252").expectInBothProtocols(indirectCalls[2], "!72000 I")
}

func TestColumnDoesNotInheritTheRequirementOfAView(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.define(`CREATE FUNCTION sum_exactly() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN ` + requireLatestSQL + `
		RETURN (SELECT sum(value) FROM counter); EXCEPTION WHEN division_by_zero THEN RETURN 0; END $$;
		CREATE VIEW value AS SELECT sum_exactly(); CREATE FUNCTION value(counter) RETURNS bigint RETURN sum_exactly();
		CREATE OPERATOR + (RIGHTARG = counter, FUNCTION = value)`)
	r.isPartitioned.Store(true)
	client := r.connect("slipstream.max_staleness=2h slipstream.wait_timeout=0")
	for _, sql := range []string{"SELECT c.value FROM counter c WHERE c.value = 1", "SELECT max(value) + 0 FROM counter GROUP BY (value), value"} {
		client.expectInBothProtocols(sql, "1 I")
	}
	client.expectInBothProtocols("TABLE value", "!72000 I")
}
