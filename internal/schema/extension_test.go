package schema

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestPrivilegesOfExtensionMembers(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE ROLE alice LOGIN; CREATE EXTENSION pg_buffercache; GRANT SELECT ON pg_buffercache TO alice;
		CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1); ALTER EXTENSION pg_buffercache ADD TABLE added`)
	p.run("CREATE EXTENSION pg_trgm; REVOKE ALL ON FUNCTION show_trgm FROM PUBLIC")
	for range 2 {
		p.checkSameResult(`SELECT concat(has_table_privilege('alice', 'pg_buffercache', 'SELECT'),
			has_function_privilege('alice', 'show_trgm(text)', 'EXECUTE'), show_trgm('a'), (TABLE added))`)
		p.seed(p.reader)
	}
	p.run("DROP EXTENSION pg_buffercache, pg_trgm")
	p.checkMatch()
}

func TestIncompleteDescriptionsOfTheReleaseAreCompleted(t *testing.T) {
	t.Parallel()
	p := startPair(t, `CREATE EXTENSION pg_buffercache; CREATE TABLE job (id int PRIMARY KEY); ALTER EXTENSION pg_buffercache ADD TABLE job;
		CREATE POLICY own ON job USING (id = 1); CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)`)
	// This is the state in which release d656498 leaves these objects.
	pgtest.Exec(t, p.store, `DROP POLICY own ON public.job; CREATE POLICY dropped ON public.job USING (true); ALTER TABLE public.job OWNER TO CURRENT_USER;
		UPDATE pg_type SET typnotnull = false WHERE typname = 'positive';
		DO $$ BEGIN EXECUTE (SELECT format('DROP FUNCTION slipstream.check_%s CASCADE', oid) FROM slipstream.object WHERE class = 'check'); END $$;
		DELETE FROM slipstream.object WHERE class IN ('check', 'policy');
		UPDATE slipstream.object SET definition = definition - '{memberDigests,memberOIDs,notNull,isChecked}'::text[] WHERE class <> 'column'`)
	p.must(ApplyOptions(t.Context(), p.store, p.options))
	p.must(p.repeatUncheckedDefinitions())
	p.checkSameResult("SELECT concat(policyname, qual, tableowner) FROM pg_policies JOIN pg_tables USING (tablename)")
	p.checkRefused("SELECT 0::positive", "positive_check")
	p.checkRefused("SELECT NULL::positive", "does not allow null values")
}
