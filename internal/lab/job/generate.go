package job

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// MinimumRowCount is the smallest size of a generated job.
const MinimumRowCount = 10_000

// generator is the state of the tables while a job is generated.
type generator struct {
	random *rand.Rand
	tableShape
	rowCount int64
	// stepNumber makes the names and the row numbers of each step unique.
	stepNumber int64
}

// Generate returns the job of a seed. Its table has rowCount narrow rows, or fewer wide ones.
func Generate(seed uint64, rowCount int64) Job {
	random := rand.New(rand.NewPCG(seed, 0))
	g := &generator{random: random, tableShape: drawTableShape(random)}
	g.rowCount = rowCount / g.width.rowDivisor
	script := fmt.Sprintf("-- %d rows: %s\n-- %s %s\n", g.rowCount, g.tableShape, probeDirective, g.formatProbe())
	setUp := g.formatSetUp()
	if !g.key.isIdentityFull && random.IntN(6) == 0 {
		script += g.generateSessions()
	} else {
		script += g.generateTransaction()
	}
	return Job{Name: fmt.Sprintf("generated-%d", seed), SetUp: setUp, Script: script}
}

// formatProbe reads one row, so that the query's own duration does not count as a wait.
func (g *generator) formatProbe() string {
	if g.key.isIdentityFull {
		return "SELECT n FROM lines LIMIT 1"
	}
	return fmt.Sprintf("SELECT n FROM lines WHERE (%s) = (SELECT %s FROM (SELECT 203::bigint AS n) probed)", g.key.columns, g.key.values)
}

func (g *generator) formatSetUp() string {
	return g.formatCreate("lines") + g.formatInsert("lines", 1, g.rowCount) + ";\n" + g.formatIndexes("lines") + `
CREATE TABLE rates (tariff int PRIMARY KEY, percent int NOT NULL);
INSERT INTO rates SELECT n, 103 FROM generate_series(1, 100) n;
CREATE TABLE staging (id int PRIMARY KEY);
CREATE TYPE run_state AS ENUM ('started');
CREATE TABLE history (n bigint, step int, amount bigint, description text, PRIMARY KEY (n, step)) PARTITION BY LIST (step);
CREATE INDEX ON history (amount);
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER keep_row AFTER UPDATE ON lines EXECUTE FUNCTION keep_row();
`
}

// generateTransaction combines one to three bulk steps with up to four small ones, in any order.
func (g *generator) generateTransaction() string {
	var steps []step
	for range 1 + g.random.IntN(3) {
		steps = append(steps, draw(g.random, bulkSteps...))
	}
	for range g.random.IntN(5) {
		steps = append(steps, draw(g.random, smallSteps...))
	}
	g.random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	var script strings.Builder
	for _, step := range steps {
		sql := g.formatStep(step)
		switch g.random.IntN(10) {
		case 0:
			sql = "SAVEPOINT attempt;\n" + sql + "ROLLBACK TO attempt;\n"
		case 1:
			sql = "SAVEPOINT attempt;\n" + sql + "RELEASE attempt;\n"
		}
		script.WriteString("-- " + step.name + "\n" + sql)
	}
	return "BEGIN;\n" + script.String() + "COMMIT;\n"
}

// formatStep replaces each # in the step's SQL by its number.
func (g *generator) formatStep(step step) string {
	g.stepNumber++
	return strings.TrimSpace(strings.ReplaceAll(step.generate(g), "#", fmt.Sprint(g.stepNumber))) + "\n"
}

// generateSessions writes rowCount rows in medium transactions, from sessions that share no row.
func (g *generator) generateSessions() string {
	sessionCount := draw[int64](g.random, 4, 16, 64, 200)
	transactionRows := max(1, min((5000+g.random.Int64N(45_001))/g.width.rowDivisor, g.rowCount/sessionCount))
	transactionCount := max(1, g.rowCount/sessionCount/transactionRows)
	keys := fmt.Sprintf("(%s) IN (SELECT %s FROM generate_series(:first::bigint, :last) n)", g.key.columns, g.key.values)
	insert := strings.Replace(g.formatInsert("lines", 0, 0), "0::bigint, 0", ":first::bigint, :last", 1)
	return fmt.Sprintf("-- %s -c %d -j 4 -t %d -D round=0\n\\set first (:client_id * %[3]d + :round) * %[4]d + 1\n\\set last :first + %[4]d - 1\n\\set round :round + 1\n"+
		"BEGIN;\nSET LOCAL enable_seqscan = off;\n%[5]s;\nCOMMIT;\n", pgbenchDirective, sessionCount, transactionCount, transactionRows, draw(g.random,
		"UPDATE lines SET amount = amount + 1 WHERE "+keys,
		"DELETE FROM lines WHERE "+keys+";\n"+insert,
		insert+g.formatConflictClause()))
}

func (g *generator) formatConflictClause() string {
	if g.key.isIdentityFull {
		return ""
	}
	return " ON CONFLICT (" + g.key.columns + ") DO UPDATE SET amount = excluded.amount + 1"
}
