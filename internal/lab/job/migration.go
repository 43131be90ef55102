package job

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// MigrationSchema has all objects of a Migration.
const MigrationSchema = "app"

// UndoMigrationSQL drops them.
const UndoMigrationSQL = "DROP SCHEMA IF EXISTS " + MigrationSchema + " CASCADE"

// MigrationSize bounds a generated Migration.
type MigrationSize struct {
	RowCount          int64
	MaxPartitionCount int
}

// Migration is one deployment's schema changes, with the statements and transactions that Rails, Django or pg_partman use for them.
type Migration struct {
	Description string
	// IsOnline is set unless a step rewrites the table.
	IsOnline bool
	// SetUp creates MigrationSchema.
	SetUp string
	// Statements run in order on one session.
	Statements []Statement
}

// Statement is one query string of a Migration.
type Statement struct {
	SQL string
	// IsDDL is set for DDL and for the commit of a transaction.
	IsDDL bool
}

// migrationProbeSQL reads the migrated table by its key.
const migrationProbeSQL = "SELECT amount FROM app.orders WHERE created_on = '2027-01-01' AND id = 0"

// FormatDashboard returns a query that is true in every state that a Migration commits, and false in most mixtures of two states.
// It keeps its locks for at least duration before it returns its row.
func FormatDashboard(duration time.Duration) string {
	return fmt.Sprintf("SELECT (SELECT count(*) BETWEEN min_order_count AND max_order_count AND sum(amount) = 0 FROM app.orders) "+
		"AND (SELECT count(*) FROM json_object_keys((SELECT to_json(o) FROM app.orders o LIMIT 1))) = column_count "+
		"AND (SELECT sum(order_count) FROM app.order_totals) = summarized_count AS is_consistent FROM app.expected, pg_sleep(%g)", duration.Seconds())
}

// migrationGenerator is the state of the schema while a migration is generated.
//
// Each day has an even number of orders whose amounts sum to 0. app.expected changes in the same transaction as what it
// describes. Around a concurrent detach, which has no such transaction, it admits both states.
type migrationGenerator struct {
	random *rand.Rand
	Migration
	rowsPerDay int64
	// The orders are from firstDay to before endDay, which counts days from 2027-01-01. A partitioned table has one partition for each day.
	firstDay, endDay                   int
	isPartitioned, hasDefaultPartition bool
	// stepNumber replaces # in statements.
	stepNumber int
}

// plainDayCount is the number of days in a table without partitions.
const plainDayCount = 20

// GenerateMigration returns the migration of a seed.
func GenerateMigration(seed uint64, size MigrationSize) Migration {
	g := &migrationGenerator{random: rand.New(rand.NewPCG(seed, 1)), endDay: plainDayCount}
	tool := migrationTools[g.random.IntN(len(migrationTools))]
	shape := "no partitions"
	if g.isPartitioned = tool.needsPartitions || g.random.IntN(2) == 0; g.isPartitioned {
		g.endDay = min(draw(g.random, 12, 64, 64, 365, 1000), size.MaxPartitionCount)
		shape = fmt.Sprintf("%d partitions", g.endDay)
		if g.hasDefaultPartition = g.random.IntN(3) == 0; g.hasDefaultPartition {
			shape += " and a default one"
		}
	}
	g.rowsPerDay = 2 * max(1, size.RowCount/int64(g.endDay)/2)
	g.IsOnline, g.SetUp = true, g.formatSetUp()
	rowCount := g.rowsPerDay * int64(g.endDay)
	var names []string
	for range 2 + g.random.IntN(4) {
		step := draw(g.random, tool.steps...)
		g.stepNumber++
		step.generate(g)
		names = append(names, step.name)
	}
	g.Description = fmt.Sprintf("%s, %d rows, %s: %s", tool.name, rowCount, shape, strings.Join(names, "; "))
	return g.Migration
}

// ToJob returns the job whose dashboard queries last at least dashboardDuration.
func (m Migration) ToJob(name string, dashboardDuration time.Duration) Job {
	var script strings.Builder
	fmt.Fprintf(&script, "-- %s\n-- %s %s\n-- %s %s\n-- %s %s\n", m.Description, probeDirective, migrationProbeSQL,
		dashboardDirective, FormatDashboard(dashboardDuration), undoDirective, UndoMigrationSQL)
	isTimed := false
	for _, statement := range m.Statements {
		if statement.IsDDL != isTimed {
			isTimed = statement.IsDDL
			fmt.Fprintf(&script, "\\timing %t\n", isTimed)
		}
		script.WriteString(statement.SQL + ";\n")
	}
	if !m.IsOnline {
		name += "-rewrite"
	}
	return Job{Name: name, SetUp: m.SetUp, Script: script.String()}
}

func formatDay(day int) string {
	return time.Date(2027, time.January, 1+day, 0, 0, 0, 0, time.UTC).Format("'2006-01-02'")
}

func formatBounds(day int) string {
	return fmt.Sprintf("FOR VALUES FROM (%s) TO (%s)", formatDay(day), formatDay(day+1))
}

func formatPartitionName(day int) string { return fmt.Sprintf("orders_p%d", day) }

// listLeaves returns the unqualified names of the tables that hold the orders.
func (g *migrationGenerator) listLeaves() (names []string) {
	if !g.isPartitioned {
		return []string{"orders"}
	}
	for day := g.firstDay; day < g.endDay; day++ {
		names = append(names, formatPartitionName(day))
	}
	if g.hasDefaultPartition {
		names = append(names, "orders_default")
	}
	return names
}

// formatInsert inserts the orders of the days from first to before end.
func (g *migrationGenerator) formatInsert(first, end int) string {
	return fmt.Sprintf("INSERT INTO app.orders (id, created_on, customer_id, amount, status) "+
		"SELECT n, date '2027-01-01' + (n / %[1]d)::int, n / 2 %% 1000, (n %% 2 * 2 - 1) * (n / 2 %% 977), 'open' FROM generate_series(%[2]d::bigint, %[3]d) n",
		g.rowsPerDay, int64(first)*g.rowsPerDay, int64(end)*g.rowsPerDay-1)
}

func (g *migrationGenerator) formatSetUp() string {
	const columns = "(id bigint NOT NULL, created_on date NOT NULL, customer_id int NOT NULL, amount int NOT NULL, status varchar(20), PRIMARY KEY (id, created_on))"
	var tables strings.Builder
	if tables.WriteString("CREATE TABLE app.orders " + columns); g.isPartitioned {
		tables.WriteString(" PARTITION BY RANGE (created_on)")
		for day := range g.endDay {
			fmt.Fprintf(&tables, ";\nCREATE TABLE app.%s PARTITION OF app.orders %s", formatPartitionName(day), formatBounds(day))
		}
		if g.hasDefaultPartition {
			tables.WriteString(";\nCREATE TABLE app.orders_default PARTITION OF app.orders DEFAULT")
		}
	}
	return fmt.Sprintf(`CREATE SCHEMA app;
%s;
%s;
CREATE TABLE app.customers (id int PRIMARY KEY, name text NOT NULL);
INSERT INTO app.customers SELECT n, 'customer ' || n FROM generate_series(0, 999) n;
CREATE MATERIALIZED VIEW app.order_totals AS SELECT created_on, count(*) AS order_count FROM app.orders GROUP BY 1;
CREATE UNIQUE INDEX ON app.order_totals (created_on);
CREATE TABLE app.schema_migrations (version varchar PRIMARY KEY);
CREATE TABLE app.django_migrations (id bigint PRIMARY KEY GENERATED BY DEFAULT AS IDENTITY, app varchar(255), name varchar(255), applied timestamptz);
CREATE TABLE app.expected (min_order_count bigint, max_order_count bigint, summarized_count bigint, column_count int, id int PRIMARY KEY);
INSERT INTO app.expected VALUES (%[3]d, %[3]d, %[3]d, 5, 1);
`, &tables, g.formatInsert(0, g.endDay), g.rowsPerDay*int64(g.endDay))
}

// add appends statements, each in its own transaction unless one is open.
func (g *migrationGenerator) add(statements ...string) {
	for _, sql := range statements {
		command, _, _ := strings.Cut(sql, " ")
		g.Statements = append(g.Statements, Statement{
			SQL: strings.ReplaceAll(sql, "#", fmt.Sprint(g.stepNumber)), IsDDL: strings.Contains(" CREATE ALTER DROP GRANT COMMENT COMMIT ", " "+command+" "),
		})
	}
}

func (g *migrationGenerator) addTransaction(statements ...string) {
	g.add("BEGIN")
	g.add(statements...)
	g.add("COMMIT")
}

func formatColumnChange(difference int) string {
	return fmt.Sprintf("UPDATE app.expected SET column_count = column_count + %d", difference)
}

func formatCountChange(minDifference, maxDifference int64) string {
	return fmt.Sprintf("UPDATE app.expected SET min_order_count = min_order_count + %d, max_order_count = max_order_count + %d", minDifference, maxDifference)
}
