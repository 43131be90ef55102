package schema

import (
	"testing"

	"slipstream/internal/schema/tablestate"
)

func TestSeedHasCastsAndCFunctionsThatWereAddedToAnExtension(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION citext; CREATE TYPE state AS ENUM ('open');
		CREATE FUNCTION format_state(state) RETURNS text RETURN 'offen'; CREATE CAST (state AS text) WITH FUNCTION format_state; ALTER EXTENSION citext ADD CAST (state AS text);
		CREATE FUNCTION hash_name(citext) RETURNS int LANGUAGE c STRICT AS '$libdir/citext', 'citext_hash'; ALTER EXTENSION citext ADD FUNCTION hash_name;
		CREATE FUNCTION negate(int) RETURNS int LANGUAGE internal STRICT AS 'int4um'; ALTER EXTENSION citext ADD FUNCTION negate;
		-- pg_upgrade leaves a script's members in this state.
		ALTER EXTENSION citext DROP CAST (boolean AS citext); ALTER EXTENSION citext ADD CAST (boolean AS citext);
		ALTER EXTENSION citext DROP FUNCTION citext_eq; ALTER EXTENSION citext ADD FUNCTION citext_eq;
		ALTER EXTENSION citext DROP FUNCTION citextin; ALTER EXTENSION citext ADD FUNCTION citextin;
		CREATE TABLE account (name citext PRIMARY KEY, is_true bool GENERATED ALWAYS AS (name = true::citext) STORED); INSERT INTO account VALUES ('TRUE')`)
	for range 2 {
		p.checkSameResult("SELECT concat('open'::state::text, hash_name(name), negate(1), is_true) FROM account")
		if problems, err := tablestate.ListProblems(t.Context(), p.store); len(problems) > 0 || err != nil {
			t.Errorf("the problems are %q and the error is %v, expected none", problems, err)
		}
		p.seed(p.store)
	}
	p.run("DROP EXTENSION citext CASCADE")
	p.checkSameResult("SELECT concat('open'::state::text, to_regproc('negate'))")
}

func TestFunctionThatLeavesItsExtensionNeedsNoSeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, "CREATE EXTENSION fuzzystrmatch; CREATE EXTENSION citext; CREATE VIEW sound AS SELECT dmetaphone_alt('Schmidt')")
	p.run("ALTER EXTENSION fuzzystrmatch DROP FUNCTION public.dmetaphone_alt(text); alter extension citext drop aggregate MAX(citext)")
	p.checkSameResult("SELECT max(dmetaphone_alt::citext)::text FROM sound")
	p.run("CREATE OR REPLACE FUNCTION dmetaphone_alt(text) RETURNS text RETURN 'replaced'; DROP AGGREGATE max(citext)")
	p.checkMatch()
}

func TestCastAndOperatorThatLeaveTheirExtensionNeedNoSeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE VIEW flag AS SELECT true::citext AS value;
		CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int); CREATE CAST (point AS json) WITH INOUT`)
	p.run(`ALTER EXTENSION citext DROP CAST (boolean AS citext); alter extension citext drop cast (varchar AS citext);
		ALTER EXTENSION hstore DROP OPERATOR - (hstore, text); ALTER EXTENSION citext DROP OPERATOR !~ (citext, citext)`)
	const valuesSQL = `SELECT concat_ws(' ', value, false::citext, 'A'::varchar::citext = 'a', 'a=>1,b=>2'::hstore - text 'a',
		value !~ citext 'TRUE', NOT value ~ citext 'TRUE', 1 === 1) FROM flag`
	p.checkSameResult(valuesSQL)
	p.run("DROP CAST (boolean AS citext); DROP OPERATOR - (hstore, text)")
	p.checkSameResult("SELECT concat_ws(' ', (SELECT count(*) FROM pg_cast WHERE casttarget = 'citext'::regtype), to_regoperator('-(hstore,text)'))")
	p.run("DROP EXTENSION citext CASCADE")
	p.checkMatch()
}

func TestUsedOperatorThatLeavesItsExtensionNeedsNoSeed(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION citext; CREATE TABLE account (name citext PRIMARY KEY); INSERT INTO account VALUES ('Ann'), ('bob');
		CREATE VIEW matching AS SELECT name FROM account WHERE name ~ citext 'A'; CREATE INDEX ON account (name) WHERE name ~ citext 'A'`)
	p.run("ALTER EXTENSION citext DROP OPERATOR = (citext, citext); ALTER EXTENSION citext DROP OPERATOR ~ (citext, citext)")
	p.run("INSERT INTO account VALUES ('Max')")
	p.checkSameResult("SELECT name::text FROM account WHERE name = 'BOB' UNION ALL SELECT name::text FROM matching")
	p.run("DROP OPERATOR ~ (citext, citext) CASCADE")
	p.checkSameResult("SELECT concat(to_regoperator('~(citext,citext)'), to_regclass('matching'))")
	p.run("DROP TABLE account; DROP EXTENSION citext CASCADE")
	p.checkMatch()
}
