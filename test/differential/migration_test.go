package differential

import (
	"slices"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const (
	migratedName = "migration.migrated"

	// migrationSchemaSQL has a function without dependencies, which resolves its table only when it runs.
	migrationSchemaSQL = `DROP SCHEMA IF EXISTS migration CASCADE; CREATE SCHEMA migration; CREATE FUNCTION migration.list_rows() RETURNS SETOF text
		LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY SELECT t::text FROM migration.migrated t; END'`

	createKeyed     = "CREATE TABLE migration.migrated (id int PRIMARY KEY, {columns})"
	createComposite = "CREATE TABLE migration.migrated (id int, part migration.part DEFAULT 'open', {columns}, PRIMARY KEY (part, id)); CREATE INDEX ON migration.migrated (part)"
	createKeyless   = "CREATE TABLE migration.migrated (id int, {columns})"
	createEnum      = "CREATE TYPE migration.state AS ENUM ('open', 'Closed')"
	fillMigrated    = "INSERT INTO {migrated} {rows} FROM generate_series(1, 25) n"
	changeMigrated  = "UPDATE {migrated} SET {column} = {value} WHERE id % 3 = 0; UPDATE {same} SET id = -id WHERE id % 3 = 1; DELETE FROM {same} WHERE id % 4 = 0"
	loadCopy        = "CREATE TABLE migration.loaded AS TABLE {migrated}; "
	swapLoaded      = "; ALTER TABLE migration.loaded ADD PRIMARY KEY (id); DROP TABLE migration.migrated; ALTER TABLE migration.loaded RENAME TO migrated"
)

// migration has templates. Those of setUp create the relation migratedName, and change alters it in one transaction.
type migration struct {
	name   string
	setUp  []string
	change string
}

var migrations = []migration{
	{"delete during load", []string{createKeyed, fillMigrated}, loadCopy + "DELETE FROM migration.loaded WHERE id % 3 = 0 OR {predicate}" + swapLoaded},
	{"update during load", []string{createKeyed, fillMigrated}, loadCopy + "UPDATE migration.loaded SET {column} = {value} WHERE id % 3 = 0" + swapLoaded},
	{"column change during load", []string{createKeyed, fillMigrated}, loadCopy + "ALTER TABLE migration.loaded ALTER {column} TYPE {type} USING {value}" + swapLoaded},
	{"label change during load", []string{createKeyed, fillMigrated}, createEnum + "; ALTER TABLE {migrated} ADD state text DEFAULT 'open'; " +
		"ALTER TABLE {same} ALTER state DROP DEFAULT, ALTER state TYPE migration.state USING state::migration.state; " +
		"ALTER TYPE migration.state RENAME VALUE 'open' TO 'new'; ALTER TYPE migration.state RENAME VALUE 'Closed' TO 'open'"},
	{"attribute change during load", []string{createKeyed, fillMigrated, "CREATE TYPE migration.price AS (net int, gross int)"},
		"CREATE TABLE migration.loaded AS SELECT *, (id, 2 * id)::migration.price AS price FROM {migrated}; " +
			"ALTER TYPE migration.price DROP ATTRIBUTE net, ADD ATTRIBUTE discount int" + swapLoaded},
	{"composite key with enum domain", []string{createEnum + "; CREATE DOMAIN migration.part AS migration.state", createComposite, fillMigrated}, changeMigrated},
	{"composite key with collation", []string{
		`CREATE DOMAIN migration.part AS text COLLATE "C"`, createComposite, `ALTER TABLE {migrated} ALTER part TYPE migration.part COLLATE "POSIX"`, fillMigrated,
	}, changeMigrated},
	{"keyless with added default", []string{
		createKeyless, fillMigrated, fillMigrated, "ALTER TABLE {migrated} ADD {name} {type} DEFAULT {value}, ADD search tsquery DEFAULT 'a & !b <-> c'",
	}, changeMigrated},
	{"replaced view", []string{
		"CREATE TABLE migration.price (id int PRIMARY KEY, amount int); INSERT INTO migration.price VALUES (1, {count})",
		"CREATE VIEW migration.migrated AS SELECT id, amount * 100 AS cents FROM migration.price",
	}, "UPDATE migration.price SET amount = amount * 100; CREATE OR REPLACE VIEW migration.migrated AS SELECT id, amount AS cents FROM migration.price"},
}

// Each migration is read by a held cursor that spans it, and by statements that are prepared before it and just after it.
func TestReadsAcrossMigrationsAnswerAsStandby(t *testing.T) {
	runEpisodes(t, func(e *episode) {
		for range transactionsInRound {
			e.runStatement("{create}")
		}
		e.addRelay()
		e.addReplica()
		parent := e.T
		for _, migration := range migrations {
			parent.Run(migration.name, func(t *testing.T) {
				e.T = t
				e.compareAcrossMigration(migration)
			})
		}
		e.T = parent
		e.verifyReplicas()
	})
}

// setUpMigration starts over if it has drawn a type for which the generator has no valid value.
func (e *episode) setUpMigration(migration migration) {
	for range 10 {
		if !slices.ContainsFunc(append([]string{migrationSchemaSQL}, migration.setUp...), func(template string) bool { return !e.runStatement(template) }) {
			return
		}
	}
	e.Fatalf("the primary accepted no expansion of %q", migration.setUp)
}

func (e *episode) requireStatement(template string) {
	for range 10 {
		if e.tryStatement(template) {
			return
		}
	}
	e.Fatalf("the primary accepted no expansion of %s", template)
}

func (e *episode) connectFreshReader(role string) *reader {
	replica := e.newReader(e.cluster.Replicas[0].DSN(), role)
	replica.config.RuntimeParams["slipstream.max_staleness"] = "0"
	replica.config.RuntimeParams["slipstream.wait_timeout"] = "5min"
	testsupport.RequireNoError(e.T, replica.connect(e.Context()))
	e.Cleanup(replica.close)
	return replica
}

func (e *episode) compareAcrossMigration(migration migration) {
	const query = "SELECT t::text AS list_rows FROM " + migratedName + " t"
	e.setUpMigration(migration)
	ctx, standby := e.Context(), e.newStandbyReader("postgres")
	defer standby.close()
	compare := func(description string, expected, actual answer) {
		testsupport.RequireNoError(e.T, expected.err)
		if difference := e.addComparison(expected, actual); difference != "" {
			e.Errorf("%s differs: %s", description, difference)
		}
	}
	e.waitForServers()
	cursorReader, statementReader := e.connectFreshReader("postgres"), e.connectFreshReader("postgres")
	prepare := func(name, sql string) answer {
		_, err := statementReader.conn.Prepare(ctx, name, sql, nil)
		return answer{err: err}
	}
	execute := func(name string, preparation answer) answer {
		if preparation.err != nil {
			return preparation
		}
		return readWithRetries(ctx, func() answer { return newAnswer(statementReader.conn.ExecPrepared(ctx, name, nil, nil, nil).Read()) })
	}
	before, earlyPreparation := standby.runQueryWithRetries(ctx, query), readWithRetries(ctx, func() answer { return prepare("early", query) })
	compare("a statement before the migration", before, execute("early", earlyPreparation))
	held := readWithRetries(ctx, func() answer {
		return answer{err: cursorReader.conn.Exec(ctx, "ROLLBACK; BEGIN; DECLARE held CURSOR WITH HOLD FOR SELECT * FROM migration.list_rows()").Close()}
	})

	e.requireStatement(migration.change + "; CREATE VIEW migration.added AS " + query)
	late := execute("late", readWithRetries(ctx, func() answer { return prepare("late", "TABLE migration.added") }))
	early := execute("early", earlyPreparation)
	e.waitForServers()
	after := standby.runQueryWithRetries(ctx, query)
	compare("a statement that is prepared after the migration", after, late)
	compare("a statement that was prepared before the migration", after, early)
	if held.err == nil {
		held = cursorReader.runAndRollBack(ctx, "COMMIT; FETCH ALL held")
	}
	if pgtest.GetSQLState(held.err) != "40001" {
		compare("a held cursor", before, held)
	}
	e.checkSeedCounts()
}
