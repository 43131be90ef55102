package access

import (
	"errors"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestOlderSnapshotCannotConvertToALaterType(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{Fixture: `
		CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN known_state AS state; CREATE DOMAIN weight AS int;
		CREATE TYPE parcel AS (mass weight); CREATE TYPE pallet AS (parcels parcel[]);
		CREATE TABLE import (id int PRIMARY KEY, label text, document jsonb); INSERT INTO import VALUES (1, 'lost', '{"state": "lost"}');
		CREATE TABLE ticket (id int PRIMARY KEY, state state, mass weight); INSERT INTO ticket VALUES (1, 'open', 9);
		CREATE TABLE shape (id int PRIMARY KEY);
		CREATE VIEW imported AS SELECT label::state::text FROM import; CREATE VIEW outer_view AS TABLE imported;
		CREATE VIEW open_ticket AS SELECT id FROM ticket WHERE state = 'open'; CREATE VIEW labels AS SELECT enum_range(NULL::state)::text;
		CREATE VIEW packed AS SELECT id::weight::text FROM import;
		CREATE VIEW parsed AS SELECT record_in('(1,2)', reverse('epahs')::regtype, -1)::text;
		CREATE FUNCTION parse_state(label text) RETURNS state LANGUAGE plpgsql AS 'BEGIN RETURN label; END';
		CREATE FUNCTION name_state(text) RETURNS text LANGUAGE sql AS 'SELECT ($1::state)::text';
		CREATE FUNCTION evaluate(query text, OUT result text) LANGUAGE plpgsql AS 'BEGIN EXECUTE reverse(query) INTO result; END'`})
	unaffected := []string{"SELECT count(mass) FROM ticket WHERE state = 'open'", "TABLE open_ticket", "SELECT id FROM import", "SELECT evaluate('1 TCELES')"}
	c.checkConflicts("", "ALTER TYPE state ADD VALUE 'lost'", []string{
		"SELECT label::state FROM import", "SELECT CAST(label AS known_state) FROM import", "SELECT ARRAY[label]::state[] FROM import",
		"TABLE outer_view", "TABLE labels", "SELECT parse_state(label) FROM import", "SELECT jsonb_populate_record(ticket, document) FROM ticket, import",
		"SELECT x.* FROM import, jsonb_to_record(document) AS x(state state)", "SELECT evaluate('tropmi MORF etats::lebal TCELES')",
	}, unaffected)
	c.checkConflicts("", "ALTER TYPE state ADD VALUE 'held'", []string{
		"SELECT ('held'::state)", "SELECT ('{held}'::public.state[])", `SELECT (E'hel\x64'::state)`, "SELECT ('he' -- ,\n 'ld'::state)", "SELECT reverse('dleh')::state",
		"SELECT enum_last('open'::state)", "SELECT name_state(reverse('dleh'))", "SELECT label$1::state FROM (SELECT reverse('dleh')) t(label$1)",
		"BEGIN; SELECT 1; PREPARE convert(text) AS SELECT $1::state / EXECUTE convert(reverse('dleh'))",
	}, []string{"SELECT id FROM ticket WHERE state = 'open'::state", `SELECT id FROM ticket WHERE state = ANY ('{open}'::public."state"[])`})
	c.checkConflicts("", "ALTER TYPE state ADD VALUE '紛失'", []string{"SELECT FROM ticket WHERE state = '紛失'"}, []string{"SELECT id FROM import"})
	c.checkConflicts("", "ALTER DOMAIN weight ADD CHECK (VALUE > 5)", []string{
		"SELECT ROW(id)::parcel FROM import", `SELECT pallet '("{(1)}")'`, "TABLE packed", "SELECT '(1,open,1)'::ticket", "SELECT evaluate('lecrap::)7(WOR TCELES')",
	}, unaffected)
	c.checkConflicts("", "ALTER TABLE shape ADD width int", []string{
		"SELECT record_in('(1,2)', reverse('epahs')::regtype, -1)", "TABLE parsed", "SELECT evaluate('epahs::)2,1(WOR TCELES')",
	}, unaffected)

	for _, step := range []struct{ newLabel, parameter, argument, expectedCode string }{
		{"closed", "$1", "open", ""}, {"stolen", "$1", "stolen", "40001"}, {"moved", "$1::state", "open", ""}, {"sold", "$1::state", "sold", "40001"},
	} {
		reader := clustertest.Connect(t, c.replicaDSN)
		pgtest.Exec(t, reader, "BEGIN; SELECT 1")
		c.exec("ALTER TYPE state ADD VALUE '" + step.newLabel + "'")
		c.checkReplica("", "SELECT 1", "1")
		err := reader.PgConn().ExecParams(t.Context(), "SELECT id FROM ticket WHERE state = "+step.parameter, [][]byte{[]byte(step.argument)}, nil, nil, nil).Read().Err
		if pgtest.GetSQLState(err) != step.expectedCode {
			t.Errorf("the argument %q of %s returned %v, expected SQLSTATE %q", step.argument, step.parameter, err, step.expectedCode)
		}
	}
	reader := clustertest.Connect(t, c.replicaDSN)
	pgtest.Exec(t, reader, "BEGIN; SELECT 1")
	c.exec("ALTER TYPE state ADD VALUE 'tsol'")
	c.checkReplica("", "SELECT 1", "1")
	var checkErr error
	if actual := c.querySession(reader.PgConn(), "SELECT state(reverse(label)) FROM import"); !matchResult(actual, "40001...") {
		checkErr = errors.New("the cast returned " + actual)
	}
	testsupport.ExpectKnownIssue(t, "An older transaction can accept a later enum label", "returned tsol", checkErr)
	c.checkSeedCount(1)
}
