package chaos

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"slipstream/internal/lab/checker"
)

// Sizes of the workload's tables. Transactions of more than about 8,000 changes are streamed.
const (
	accountRowCount   = 200
	ledgerRowCount    = 24_000
	documentRowCount  = 8
	claimKeyCount     = 24
	bookingKeyCount   = 200
	keylessKeyCount   = 20
	batchRowCount     = 9_000
	migrationRowCount = 23_000
	scratchRowCount   = 500
	// privateRangeSize separates the id ranges that belong to one writer each.
	privateRangeSize = 1_000_000
)

func buildSchemaSQL() string {
	var sql strings.Builder
	for _, table := range checker.Tables {
		key := "PRIMARY KEY"
		if table == checker.Keyless {
			key = "NOT NULL"
		}
		fmt.Fprintf(&sql, "CREATE TABLE %s (id bigint %s, value bigint NOT NULL, payload text);\n", table, key)
	}
	return sql.String() + `CREATE INDEX ON account (value);
		CREATE FUNCTION demand_staleness(bound text) RETURNS boolean LANGUAGE sql RETURN set_config('slipstream.max_staleness', bound, true) IS NOT NULL;`
}

// step is a statement to send, or a pause inside the transaction.
type step struct {
	operation checker.Operation
	// sql, if set, replaces the usual statement of the operation.
	sql   string
	pause time.Duration
	// recoverTo is the savepoint to return to after a unique violation; 0 aborts the transaction.
	recoverTo int64
}

// script is the plan of one transaction.
type script struct {
	kind         string
	steps        []step
	abort        bool
	asynchronous bool
	mayConflict  bool
}

// generator draws the scripts of one writer.
type generator struct {
	script
	random *rand.Rand
	// firstPrivateID starts the ids that only this writer uses in booking, keyless and batch.
	firstPrivateID int64
	savepointCount int64
	omitsRewrites  bool
	jobRowCount    int64
}

func (g *generator) generate(profile writerProfile) script {
	g.script, g.savepointCount = script{kind: profile.kind, mayConflict: profile.mayConflict}, 0
	profile.generate(g)
	return g.script
}

func (g *generator) drawBool(probability float64) bool { return g.random.Float64() < probability }

func (g *generator) addOperation(kind checker.OperationKind, table checker.Table, first, last, argument int64) {
	g.steps = append(g.steps, step{operation: checker.Operation{Kind: kind, Table: table, First: first, Last: last, Argument: argument}})
}

// addChange adds an operation with a random argument.
func (g *generator) addChange(kind checker.OperationKind, table checker.Table, first, last int64) {
	g.addOperation(kind, table, first, last, g.random.Int64N(checker.Modulus))
}

func (g *generator) changeRandomRow(kind checker.OperationKind, table checker.Table, keyCount int64) {
	id := g.random.Int64N(keyCount)
	g.addChange(kind, table, id, id)
}

func (g *generator) addSavepoint() int64 {
	g.savepointCount++
	g.addOperation(checker.Savepoint, "", 0, 0, g.savepointCount)
	return g.savepointCount
}

func (g *generator) rollBackTo(savepoint int64) {
	g.addOperation(checker.RollbackTo, "", 0, 0, savepoint)
}

// addRandomPause leaves the transaction idle, long enough for a relay to send what it withholds.
func (g *generator) addRandomPause(probability float64) {
	if g.drawBool(probability) {
		g.steps = append(g.steps, step{pause: time.Duration(g.random.Int64N(int64(1800 * time.Millisecond)))})
	}
}

// insertClaim inserts a key that other writers insert and delete too, and survives a unique violation.
func (g *generator) insertClaim() {
	savepoint := g.addSavepoint()
	g.changeRandomRow(checker.Insert, checker.Claim, claimKeyCount)
	g.steps[len(g.steps)-1].recoverTo = savepoint
}

func newSchemaChange(sql string) step {
	return step{operation: checker.Operation{Kind: checker.SchemaChange, Table: checker.Scratch}, sql: sql}
}

func (g *generator) addSchemaChange(sql string) { g.steps = append(g.steps, newSchemaChange(sql)) }

// writerProfile is one kind of writer.
type writerProfile struct {
	kind        string
	count       int
	meanPause   time.Duration // between transactions, at load 1
	mayConflict bool
	generate    func(*generator)
	isJob       bool
	// causesCopy marks a job after which replicas can have to copy a table.
	causesCopy bool
	// usesNewFeature marks a job that the previous release does not support.
	usesNewFeature bool
	// createsFunction adds a function with a new name to each transaction: see formatFunctionName.
	createsFunction bool
	// setupSQL runs in a transaction of its own before a job.
	setupSQL string
}

var writerProfiles = []writerProfile{
	{kind: "small", count: 4, meanPause: 10 * time.Millisecond, generate: generateSmall},
	{kind: "contended", count: 3, meanPause: 30 * time.Millisecond, mayConflict: true, generate: generateContended},
	{kind: "large", count: 3, meanPause: 1500 * time.Millisecond, mayConflict: true, generate: generateLarge},
	{kind: "schema", count: 1, meanPause: 4 * time.Second, generate: generateMigration},
}

func generateInitialRows(g *generator) {
	g.addChange(checker.Insert, checker.Account, 0, accountRowCount-1)
	g.addChange(checker.Insert, checker.Ledger, 0, ledgerRowCount-1)
	g.addChange(checker.Insert, checker.Document, 0, documentRowCount-1)
	g.addChange(checker.SetPayload, checker.Document, 0, documentRowCount-1)
	g.addChange(checker.Insert, checker.Scratch, 0, scratchRowCount-1)
	if g.jobRowCount > 0 {
		g.reloadLines(g.jobRowCount)
		g.defineConstant(checker.ViewConstant)
		g.defineConstant(checker.FunctionConstant)
		g.fillShapeTables()
	}
}

// generateSmall never waits for a large transaction, so commits continue at all times and lag is measurable.
func generateSmall(g *generator) {
	booking := g.firstPrivateID + g.random.Int64N(bookingKeyCount)
	g.addChange(checker.Delete, checker.Booking, booking, booking)
	if g.drawBool(0.8) {
		g.addChange(checker.Insert, checker.Booking, booking, booking)
	}
	keyless := g.firstPrivateID + g.random.Int64N(keylessKeyCount)
	if g.drawBool(0.75) {
		g.addOperation(checker.Insert, checker.Keyless, keyless, keyless, 0)
	} else {
		g.addChange(checker.Delete, checker.Keyless, keyless, keyless)
	}
	g.changeRandomRow(checker.Update, checker.Account, 1+g.random.Int64N(accountRowCount))
	g.abort, g.asynchronous = g.drawBool(0.03), g.drawBool(0.2)
}

// generateContended writes rows that large transactions lock and release, and races for unique keys.
func generateContended(g *generator) {
	for range 1 + g.random.IntN(3) {
		switch document := g.random.Int64N(2 * documentRowCount); g.random.IntN(8) {
		case 0:
			g.changeRandomRow(checker.Insert, checker.Claim, claimKeyCount)
		case 1:
			g.insertClaim()
		case 2, 3:
			g.changeRandomRow(checker.Delete, checker.Claim, claimKeyCount)
		case 4:
			g.changeRandomRow(checker.Update, checker.Ledger, ledgerRowCount)
		case 5:
			g.addChange(checker.Update, checker.Document, document, document)
		case 6:
			g.addChange(checker.SetPayload, checker.Document, document, document)
		case 7:
			g.moveDocument(document)
		}
	}
	g.addRandomPause(0.02)
	g.abort = g.drawBool(0.1)
}

// moveDocument changes a key and leaves the out-of-line payload as it is.
func (g *generator) moveDocument(id int64) {
	g.addOperation(checker.Move, checker.Document, id, id, (id+documentRowCount)%(2*documentRowCount)-id)
}

// generateLarge makes a streamed transaction.
func generateLarge(g *generator) {
	g.addWithRollbacks(1+g.random.IntN(4), func() {
		first := g.firstPrivateID
		switch g.random.IntN(6) {
		case 0, 1, 2:
			count := 2000 + g.random.Int64N(ledgerRowCount/2)
			start := g.random.Int64N(ledgerRowCount - count)
			g.addChange(checker.Update, checker.Ledger, start, start+count-1)
		case 3:
			g.addChange(checker.Delete, checker.Batch, first, first+2*batchRowCount-1)
			g.addChange(checker.Insert, checker.Batch, first, first+g.random.Int64N(batchRowCount))
		case 4:
			g.addChange(checker.Delete, checker.Batch, first+batchRowCount, first+2*batchRowCount-1)
			g.addOperation(checker.Move, checker.Batch, first, first+batchRowCount-1, batchRowCount)
		case 5:
			g.addChange(checker.Update, checker.Batch, first, first+2*batchRowCount-1)
			g.addChange(checker.Delete, checker.Keyless, first, first+g.random.Int64N(keylessKeyCount))
			g.addOperation(checker.Insert, checker.Keyless, first, first+keylessKeyCount-1, 0)
		}
		if g.drawBool(0.3) {
			g.insertClaim()
		}
		if g.drawBool(0.1) {
			g.moveDocument(g.random.Int64N(2 * documentRowCount))
		}
	})
	g.abort = g.drawBool(0.15)
}

// addWithRollbacks calls addPart partCount times, amid nested savepoints, rollbacks to them and idle periods.
func (g *generator) addWithRollbacks(partCount int, addPart func()) {
	var savepoints []int64
	for range partCount {
		if g.drawBool(0.5) {
			savepoints = append(savepoints, g.addSavepoint())
		}
		addPart()
		g.addRandomPause(0.2)
		if len(savepoints) > 0 && g.drawBool(0.4) {
			savepoints = savepoints[:1+g.random.IntN(len(savepoints))]
			g.rollBackTo(savepoints[len(savepoints)-1])
			g.addRandomPause(0.3)
		}
	}
}

// generateMigration puts half of the schema changes amid enough row changes for several workers, and writes those rows twice.
func generateMigration(g *generator) {
	if g.drawBool(0.5) {
		generateSchemaChange(g)
		return
	}
	first, last := g.firstPrivateID, g.firstPrivateID+migrationRowCount-1
	g.addChange(checker.Delete, checker.Batch, first, last)
	g.addChange(checker.Insert, checker.Batch, first, last)
	generateSchemaChange(g)
	g.addChange(checker.Update, checker.Batch, first, last)
}

// generateSchemaChange mixes DDL and TRUNCATE with row changes of the same table.
func generateSchemaChange(g *generator) {
	g.addChange(checker.Update, checker.Scratch, 0, g.random.Int64N(scratchRowCount))
	switch g.random.IntN(8) {
	case 0, 1:
		g.addOperation(checker.Truncate, checker.Scratch, 0, 0, 0)
		g.addChange(checker.Insert, checker.Scratch, 0, scratchRowCount-1)
	case 2, 3:
		g.addSchemaChange("ALTER TABLE scratch ADD COLUMN IF NOT EXISTS extra integer DEFAULT 7")
	case 4:
		g.addSchemaChange("ALTER TABLE scratch DROP COLUMN IF EXISTS extra")
	case 5:
		g.addSchemaChange("DROP INDEX IF EXISTS scratch_value; CREATE INDEX scratch_value ON scratch (value)")
	case 6:
		g.addSchemaChange("CLUSTER scratch USING scratch_pkey")
	case 7:
		if !g.omitsRewrites {
			g.addChange(checker.Rewrite, checker.Scratch, 0, scratchRowCount-1)
		}
	}
	g.addChange(checker.Update, checker.Scratch, g.random.Int64N(scratchRowCount), scratchRowCount-1)
	g.abort = g.drawBool(0.15)
}
