package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// oracleFixture has the objects that no episode changes.
const oracleFixture = `
	CREATE SCHEMA tenant;
	CREATE TABLE tenant.item (name text, id int PRIMARY KEY);
	INSERT INTO tenant.item SELECT 'tenant ' || id, id FROM generate_series(1, 5) id;
	GRANT USAGE ON SCHEMA tenant TO PUBLIC;
	GRANT SELECT ON tenant.item TO PUBLIC;
	CREATE TABLE ledger (owner int PRIMARY KEY, value int DEFAULT 0);
	CREATE TABLE effect_log (name text);
	CREATE TABLE seeded (value float8);
	SELECT setseed(0.5);
	INSERT INTO seeded SELECT random() FROM generate_series(1, 200);
	GRANT ALL ON ledger, effect_log, seeded TO PUBLIC;
	CREATE VIEW item_name AS SELECT name FROM item;
	CREATE FUNCTION log_effect(name text) RETURNS text LANGUAGE sql BEGIN ATOMIC INSERT INTO effect_log VALUES (name) RETURNING name; END;
	CREATE FUNCTION get_first_column() RETURNS text LANGUAGE plpgsql STABLE AS
		'DECLARE found_row item%ROWTYPE; BEGIN SELECT * INTO found_row FROM item WHERE id = 1; RETURN found_row::text; END';
	CREATE FUNCTION format_constants() RETURNS text LANGUAGE plpgsql STABLE AS
		$$BEGIN RETURN '\x41'::bytea::text || (1 / 3::float8)::text; END$$;`

// oracleResetSQL restores everything that an episode can change.
const oracleResetSQL = `
	DROP SCHEMA IF EXISTS effects CASCADE;
	CREATE SCHEMA effects;
	GRANT USAGE ON SCHEMA effects TO PUBLIC;
	DROP TABLE IF EXISTS shape, renamed_shape;
	CREATE TABLE shape (id int PRIMARY KEY, amount int8, action text);
	INSERT INTO shape SELECT id, id * 100, 'delete' FROM generate_series(1, 3) id;
	GRANT ALL ON shape TO PUBLIC;
	DELETE FROM effect_log;
	DELETE FROM ledger;
	INSERT INTO ledger SELECT generate_series(0, 9)`

const oracleContentSQL = `SELECT concat(ARRAY(SELECT ledger FROM ledger ORDER BY owner),
	ARRAY(SELECT (name, count(*)) FROM effect_log GROUP BY name ORDER BY name))`

// In the statements below, $owner stands for the session's index.
var (
	baseReads = []string{
		"COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s", "", "SELECT id FROM item WHERE id < 4 ORDER BY id",
		"SELECT 1 / (id - 2) FROM generate_series(1, 3) id", "TABLE missing", "SELECT value FROM ledger WHERE owner = $owner",
		"SELECT value FROM ledger WHERE owner = $owner", "BEGIN",
	}
	baseWrites = []string{
		"UPDATE ledger SET value = value + 1 WHERE owner = $owner RETURNING value",
		"UPDATE ledger SET value = value + 1 WHERE owner = $owner RETURNING value",
	}
	settingStatements = []string{
		"SET work_mem = '5MB'", "SET LOCAL work_mem = '6MB'", "RESET ALL", "SET ROLE auditor", "RESET ROLE", "SET TIME ZONE 'Asia/Tokyo'",
		"SET app.a = $owner", "SET LOCAL app.b = $owner", "SELECT set_config('app.a', name, false) FROM item WHERE id = 2",
		observeSettingsSQL, observeSettingsSQL, observeSettingsSQL, "SHOW TimeZone",
	}
	preparedStatements = []string{
		"PREPARE x AS SELECT 'SQL'", "PREPARE x AS SELECT $owner", "PREPARE y AS SELECT * FROM shape ORDER BY id", "EXECUTE x", "EXECUTE y",
		"DEALLOCATE x", "DEALLOCATE a", "DEALLOCATE ALL", "SELECT * FROM shape WHERE action = 'delete' ORDER BY id",
		"SELECT name FROM pg_prepared_statements WHERE name !~ '^slipstream' ORDER BY name",
	}
)

const observeSettingsSQL = `SELECT current_user, current_setting('work_mem'), nullif(current_setting('app.a', true), ''), ` +
	`nullif(current_setting('app.b', true), '')`

// oracleGenerator adds one family of statements and events to the base statements.
type oracleGenerator struct {
	name         string
	needsPrimary bool
	// definitions creates objects in the schema effects, which only the generator's episodes have.
	definitions string
	// usesSimpleProtocol excludes extended messages. A gateway refuses a write at its Bind, and PostgreSQL at its Execute.
	usesSimpleProtocol bool
	// statements can appear in any message of a group, and writes too if the router has a primary.
	statements, writes []string
	actions            []oracleAction
}

// oracleAction makes all its random choices before it returns the function of a step.
type oracleAction func(*rand.Rand) func(*episode, *sessionPair) error

func listOracleGenerators() []oracleGenerator {
	generators := []oracleGenerator{
		{name: "settings", statements: settingStatements, actions: []oracleAction{generateReconnection, generateIdleQuery("DISCARD ALL", "SELECT")}},
		{name: "placeholders", statements: []string{"SET app.a = $owner", "SET LOCAL app.b = 1", "RESET app.c", "SET session.user_id = $owner",
			"SELECT current_setting('app.a', true), current_setting('app.b', true), current_setting('app.c', true)",
			"SELECT current_setting('session.user_id', true)"}, actions: []oracleAction{generateReconnection}},
		{name: "cached plans", actions: []oracleAction{generateFormatProbe}},
		{name: "transaction modes", needsPrimary: true, usesSimpleProtocol: true, statements: []string{"BEGIN READ ONLY", "BEGIN READ ONLY",
			"SET TRANSACTION READ ONLY"}},
		{name: "statements", statements: preparedStatements, actions: []oracleAction{generatePreparedUse, generatePreparedUse},
			writes: []string{"PREPARE x AS UPDATE ledger SET value = value + 2 WHERE owner = $owner RETURNING value"}},
		{name: "migrations", usesSimpleProtocol: true, statements: append([]string{"SET search_path = tenant, public", "RESET search_path"}, preparedStatements...),
			actions: []oracleAction{generatePreparedUse, generatePreparedUse, generatePreparedUse, generatePreparedUse, generateMigration}},
		{name: "statements in code", needsPrimary: true, statements: preparedStatements, actions: []oracleAction{generateIdleQuery(
			"DO $$BEGIN DEALLOCATE x; PREPARE x AS SELECT 'code'; END$$", "DO $$BEGIN EXECUTE 'EXECUTE x'; END$$", "DO $$BEGIN DEALLOCATE ALL; END$$")}},
		{name: "locks", needsPrimary: true, statements: preparedStatements, actions: []oracleAction{generatePreparedUse, generateLock}},
		{name: "pins", statements: []string{"FETCH 2 FROM held"}, actions: []oracleAction{
			generatePinningQuery("DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 9)"), generateReconnection}},
		{name: "closed cursors", actions: []oracleAction{
			generateIdleQuery("DECLARE held CURSOR WITH HOLD FOR SELECT 1; COMMIT; FETCH held; CLOSE held")}},
		{name: "identifiers", needsPrimary: true, actions: []oracleAction{generateLookup}},
		{name: "faults", statements: slices.Concat(settingStatements, preparedStatements[:8]), actions: []oracleAction{
			generatePreparedUse, generateCancellation, generateReplicaLoss, generateRelayPause, generateTermination}},
	}
	for _, effect := range oracleEffects {
		generators = append(generators, effect.makeGenerator())
	}
	return generators
}

func pickElement[Element any](random *rand.Rand, choices ...Element) Element {
	return choices[random.IntN(len(choices))]
}

func (g oracleGenerator) generateEpisode(random *rand.Rand, hasPrimary bool) (steps []oracleStep) {
	statements := slices.Concat(baseReads, g.statements, g.statements)
	if hasPrimary {
		statements = slices.Concat(statements, baseWrites, g.writes)
	}
	sessionIndex := 0
	for range *stepCount {
		if random.IntN(3) == 0 {
			sessionIndex = random.IntN(oracleSessionCount)
		}
		if len(g.actions) > 0 && random.IntN(3) == 0 {
			steps = append(steps, oracleStep{sessionIndex, pickElement(random, g.actions...)(random)})
			continue
		}
		var own []string
		for _, sql := range statements {
			own = append(own, replaceOwner(sql, sessionIndex))
		}
		messages := simplifyPortals(generateGroup(random, own))
		for g.usesSimpleProtocol && !isSimpleQuery(messages[0]) {
			messages = generateGroup(random, own)
		}
		steps = append(steps, oracleStep{sessionIndex, func(e *episode, pair *sessionPair) error { return e.compareGroup(pair, messages...) }})
	}
	return steps
}

func isSimpleQuery(message pgproto3.FrontendMessage) bool {
	_, isQuery := message.(*pgproto3.Query)
	return isQuery
}

func replaceOwner(sql string, sessionIndex int) string {
	return strings.ReplaceAll(sql, "$owner", fmt.Sprint(sessionIndex))
}

// generateIdleQuery returns an action that runs one of queries outside a transaction.
func generateIdleQuery(queries ...string) oracleAction {
	return func(random *rand.Rand) func(*episode, *sessionPair) error {
		sql := pickElement(random, queries...)
		return func(e *episode, pair *sessionPair) error {
			if err := e.finishTransaction(pair); err != nil {
				return err
			}
			return e.compareQuery(pair, sql)
		}
	}
}

// generatePinningQuery is generateIdleQuery for queries that pin a session.
func generatePinningQuery(queries ...string) oracleAction {
	return func(random *rand.Rand) func(*episode, *sessionPair) error {
		run := generateIdleQuery(queries...)(random)
		return func(e *episode, pair *sessionPair) error {
			pair.isPinned = true
			return run(e, pair)
		}
	}
}

// generateFormatProbe runs a function whose plan has constants in the session's formats. Each session has its own fixed ones,
// because PostgreSQL itself keeps constants from a session's earlier settings.
func generateFormatProbe(*rand.Rand) func(*episode, *sessionPair) error {
	return func(e *episode, pair *sessionPair) error {
		return e.compareQuery(pair, fmt.Sprintf("SET bytea_output = %s; SET extra_float_digits = %d; SET search_path = %s; "+
			"SELECT format_constants(), get_first_column()",
			[]string{"hex", "escape"}[pair.index%2], -pair.index%3, []string{"public", "tenant, public"}[pair.index/3]))
	}
}

// generatePreparedUse prepares, describes or executes a statement with a parameter, as a driver with a statement cache does.
// Its texts are equal in all sessions.
func generatePreparedUse(random *rand.Rand) func(*episode, *sessionPair) error {
	name := pickElement(random, "", "first", "second")
	parse := &pgproto3.Parse{Name: name, Query: pickElement(random, "SELECT * FROM shape WHERE id = $1",
		"SELECT amount FROM shape WHERE id = $1 AND action = 'delete'", "SELECT action FROM shape WHERE amount > $1 ORDER BY id")}
	arguments := [][]byte{[]byte("1")}
	if name == "" { // Other groups bind it too, and a gateway does not count the arguments of every statement.
		parse.Query, arguments = strings.Replace(parse.Query, "$1", "1", 1), nil
	}
	describe := &pgproto3.Describe{ObjectType: 'S', Name: name}
	execution := []pgproto3.FrontendMessage{
		&pgproto3.Bind{PreparedStatement: name, Parameters: arguments, ResultFormatCodes: []int16{int16(random.IntN(2))}},
		&pgproto3.Execute{}, &pgproto3.Sync{}}
	messages := pickElement(random, execution, execution, execution, []pgproto3.FrontendMessage{describe, &pgproto3.Sync{}},
		[]pgproto3.FrontendMessage{&pgproto3.Close{ObjectType: 'S', Name: name}, parse, describe, &pgproto3.Sync{}},
		append([]pgproto3.FrontendMessage{&pgproto3.Close{ObjectType: 'S', Name: name}, parse}, execution...))
	return func(e *episode, pair *sessionPair) error { return e.compareGroup(pair, messages...) }
}

// oracleEffect is an expression of type text that does more than return a value. $name stands for the name of its wrapper.
type oracleEffect struct {
	name, expression string
	// observation shows the effect in the session.
	observation        string
	pins, needsPrimary bool
}

var oracleEffects = []oracleEffect{
	{name: "write", expression: "log_effect('$name')", observation: "SELECT name, count(*) FROM effect_log GROUP BY 1 ORDER BY 1", needsPrimary: true},
	{name: "assignment", expression: "set_config('app.effect', '$name', false)", observation: "SELECT current_setting('app.effect', true)"},
	{name: "seed", expression: "setseed(0.5)::text", observation: "SELECT random() IN (TABLE seeded)", pins: true},
	{name: "catalog", expression: "pg_get_viewdef((SELECT oid FROM pg_class WHERE relname = 'item_name'))", observation: "SELECT"},
}

// oracleWrapper hides an effect from the text of query. $name stands for a unique name, and $effect for the effect's expression.
type oracleWrapper struct {
	name, definition, query string
	needsPrimary            bool
}

var oracleWrappers = []oracleWrapper{
	{name: "call", query: "SELECT $effect"},
	{name: "view", definition: "CREATE VIEW $name AS SELECT $effect; GRANT SELECT ON $name TO PUBLIC", query: "TABLE $name"},
	{name: "policy", query: "TABLE $name", definition: `CREATE TABLE $name AS SELECT 1 AS id; GRANT SELECT ON $name TO PUBLIC;
		ALTER TABLE $name ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON $name USING (concat(id, $effect) <> '')`},
	{name: "handler", query: "SELECT $name()", definition: `CREATE FUNCTION $name() RETURNS text LANGUAGE plpgsql AS
		$$BEGIN RETURN $effect; EXCEPTION WHEN OTHERS THEN RETURN 'hidden'; END$$`},
	{name: "atomic", query: "SELECT $name()", definition: "CREATE FUNCTION $name() RETURNS text LANGUAGE sql BEGIN ATOMIC SELECT $effect; END"},
	{name: "dynamic", query: "SELECT $name()", definition: `CREATE FUNCTION $name() RETURNS text LANGUAGE plpgsql AS
		$$DECLARE result text; BEGIN EXECUTE $sql$SELECT $effect$sql$ INTO result; RETURN result; END$$`},
	{name: "default", needsPrimary: true, query: "INSERT INTO $name DEFAULT VALUES RETURNING value",
		definition: "CREATE TABLE $name (value text DEFAULT $function()); GRANT ALL ON $name TO PUBLIC"},
	{name: "trigger", needsPrimary: true, query: "INSERT INTO $name DEFAULT VALUES RETURNING value",
		definition: `CREATE TABLE $name (value text); GRANT ALL ON $name TO PUBLIC;
		CREATE FUNCTION $name() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.value := $effect; RETURN NEW; END$$;
		CREATE TRIGGER t BEFORE INSERT ON $name FOR EACH ROW EXECUTE FUNCTION $name()`},
}

// compose completes a text of wrapper. $function stands for a function that returns the effect's value.
func (effect oracleEffect) compose(wrapper oracleWrapper, text string) string {
	text = strings.NewReplacer("$effect", effect.expression, "$function", "effects.by_atomic").Replace(text)
	return strings.ReplaceAll(text, "$name", "effects.by_"+wrapper.name)
}

func (effect oracleEffect) makeGenerator() oracleGenerator {
	generateQuery := generateIdleQuery
	if effect.pins {
		generateQuery = generatePinningQuery
	}
	causeEffect := func(random *rand.Rand) func(*episode, *sessionPair) error {
		wrapper := pickElement(random, oracleWrappers...)
		run := generateQuery(effect.compose(wrapper, wrapper.query))(random)
		return func(e *episode, pair *sessionPair) error {
			if wrapper.needsPrimary && !e.hasPrimary {
				return nil
			}
			return run(e, pair)
		}
	}
	var definitions []string
	for _, wrapper := range oracleWrappers {
		definitions = append(definitions, effect.compose(wrapper, wrapper.definition))
	}
	return oracleGenerator{name: "hidden " + effect.name, needsPrimary: effect.needsPrimary, definitions: strings.Join(definitions, ";"),
		actions: []oracleAction{causeEffect, generateIdleQuery(effect.observation)}}
}
