package differential

import (
	"fmt"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// Each step opens a transaction on a standby and on a replica, commits a change on the primary, and compares a query.
func TestTransactionsComparedWithAStandby(t *testing.T) {
	testsupport.SkipIfShort(t)
	t.Parallel()
	e := startEpisode(t, "", 0)
	e.runControlStatement("CREATE TABLE item (id serial PRIMARY KEY); CREATE SEQUENCE counter")
	e.addRelay()
	e.addReplica()
	const repeatableRead = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
	for _, step := range []struct{ start, change, query, knownIssue string }{
		{repeatableRead, "INSERT INTO item DEFAULT VALUES", "SELECT count(*) FROM item", ""},
		{repeatableRead, "CREATE TABLE later (id int PRIMARY KEY)", "SELECT to_regclass(reverse('retal'))", ""},
		{repeatableRead, "SELECT nextval('counter'), pg_current_xact_id()", "SELECT last_value, is_called FROM counter", ""},
		{"BEGIN", "SELECT", "SELECT now() < statement_timestamp()", ""},
		{"BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1", "INSERT INTO item DEFAULT VALUES", "SELECT count(*) FROM item", "READ COMMITTED runs as REPEATABLE READ"},
		{"SELECT", "SELECT", "SELECT 1 / 0; SELEKT", "A few statements take effect at another time than on a standby"},
		{"BEGIN", "SELECT", "DECLARE held CURSOR WITH HOLD FOR SELECT 1 / (id - id) FROM item", "A few statements take effect at another time than on a standby"},
	} {
		e.waitForServers()
		standby, replica := e.newStandbyReader("postgres"), e.connectFreshReader("postgres")
		testsupport.RequireNoError(t, standby.connect(t.Context()))
		for _, session := range []*reader{standby, replica} {
			testsupport.RequireNoError(t, session.conn.Exec(t.Context(), step.start).Close())
		}
		e.execSince(14, step.change)
		e.waitForServers()
		describe := func(session *reader) string {
			defer session.close()
			results, err := session.conn.Exec(t.Context(), step.query).ReadAll()
			if err != nil {
				return "SQLSTATE " + pgtest.GetSQLState(err)
			}
			return fmt.Sprintf("%q", results[0].Rows)
		}
		var difference error
		if expected, actual := describe(standby), describe(replica); actual != expected {
			difference = fmt.Errorf("%s: the replica gave %s, and the standby %s", step.query, actual, expected)
		}
		if step.knownIssue == "" {
			testsupport.RequireNoError(t, difference)
		} else {
			testsupport.ExpectKnownIssue(t, step.knownIssue, `replica gave (\[\["1"\]\]|SQLSTATE 22012), and the standby (\[\["2"\]\]|SQLSTATE 42601|\[\])`, difference)
		}
	}
}
