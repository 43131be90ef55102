package schema

import "testing"

func TestCommandsDescribeColumnsThatFiredNoEventTrigger(t *testing.T) {
	t.Parallel()
	const createSQL, addKeySQL = "EXPLAIN ANALYZE CREATE TABLE item AS SELECT 1 AS id, 2 AS a;", "ALTER TABLE item ADD PRIMARY KEY (id)"
	const grantSQL = "GRANT SELECT (a) ON item TO PUBLIC; REVOKE SELECT (a) ON item FROM PUBLIC;"
	p := startPair(t, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
	for _, testCase := range []struct{ firstSQL, untriggeredSQL, lastSQL string }{
		{"BEGIN", "ALTER TABLE t ADD a int DEFAULT 1", "ALTER TABLE t ADD b int DEFAULT 2; COMMIT"},
		{"BEGIN;" + createSQL + grantSQL, "SELECT", addKeySQL + "; COMMIT"},
		{createSQL + grantSQL, "SELECT", addKeySQL},
		{"BEGIN;" + createSQL, "ALTER TABLE item ALTER a SET NOT NULL", addKeySQL + "; COMMIT"},
	} {
		p.primary = p.primaryServer.Open(t) // A session's count of payloads includes its recent transactions.
		p.exec(testCase.firstSQL)
		p.execWithoutTriggers(testCase.untriggeredSQL)
		p.run(testCase.lastSQL)
		p.copyTables()
		p.checkMatch()
		p.run("DROP TABLE IF EXISTS item")
	}
}
