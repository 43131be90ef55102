package chaos

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

const (
	// DefaultJobRowCount is enough for several workers.
	DefaultJobRowCount = 40_000
	minJobRowCount     = 1000
	stagingRowCount    = 100
	// toastedRowCount rows of checker.Line have an out-of-line payload.
	toastedRowCount   = 200
	mediumWriterCount = 16
	// combinedJobCount is the number of combined jobs in each cycle.
	combinedJobCount = 5
	// firstJobWriterIndex is above the index of every other writer and reader.
	firstJobWriterIndex = 1000
	jobTimeout          = 10 * time.Minute

	labelViewSQL = "CREATE VIEW label_constant AS SELECT id, label::text::bigint AS value, NULL::text AS payload FROM labeled"
)

var jobSchemaSQL = fmt.Sprintf(`
CREATE TABLE line (id bigint PRIMARY KEY, value bigint NOT NULL, payload text);
CREATE TABLE staging (LIKE line INCLUDING ALL);
CREATE TABLE archive (LIKE line INCLUDING ALL) PARTITION BY RANGE (id);
CREATE FUNCTION get_constant() RETURNS bigint STABLE LANGUAGE sql RETURN 0;
CREATE VIEW function_constant AS SELECT 0::bigint AS id, get_constant() AS value, NULL::text AS payload;
CREATE MATERIALIZED VIEW summary AS SELECT * FROM archive WHERE id %% %d = 0;
CREATE UNIQUE INDEX ON summary (id);
CREATE TABLE entry (LIKE line, invoice_id bigint DEFAULT 0, PRIMARY KEY (invoice_id, id));
CREATE INDEX ON entry (invoice_id);
CREATE TABLE audit_log (kind text DEFAULT 'change', body json) PARTITION BY LIST (kind);
CREATE TABLE audit_change PARTITION OF audit_log DEFAULT;
CREATE VIEW audit AS SELECT (body ->> 0)::bigint AS id, (body ->> 1)::bigint AS value, NULL::text AS payload FROM audit_log;
CREATE TYPE label AS ENUM ('0');
CREATE TABLE labeled (id bigint PRIMARY KEY, label label);`, checker.SummaryStep)

const (
	// previousReleaseSchemaSQL follows jobSchemaSQL if a relay can be of a release that replicates no table without a replica identity.
	previousReleaseSchemaSQL = "ALTER TABLE keyless REPLICA IDENTITY FULL; ALTER TABLE audit_change REPLICA IDENTITY FULL;"
	// generatedColumnSQL follows it otherwise.
	generatedColumnSQL = "ALTER TABLE audit_log ADD size int GENERATED ALWAYS AS (octet_length(kind)) STORED;"
)

// jobs has one transaction for each way in which applications combine DDL with many rows. Each is valid in any state that the others leave.
var jobs = []writerProfile{
	{kind: "truncate-staging-first", generate: func(g *generator) {
		g.addOperation(checker.Truncate, checker.Staging, 0, 0, 0)
		g.addChange(checker.Insert, checker.Staging, 0, stagingRowCount-1)
		g.updateLines()
	}},
	{kind: "drop-staging-last", setupSQL: "CREATE TABLE IF NOT EXISTS rate (id bigint PRIMARY KEY)", generate: func(g *generator) {
		g.updateLines()
		g.addSchemaChange("DROP TABLE IF EXISTS rate")
	}},
	{kind: "create-partition", generate: func(g *generator) {
		name, bounds, first, last := g.dropPartition()
		g.addSchemaChange(fmt.Sprintf("CREATE TABLE %s PARTITION OF archive %s", name, bounds))
		g.addChange(checker.Insert, checker.Archive, first, last)
		g.changeFewRows(checker.Archive, first, last)
	}},
	{kind: "load-and-attach", generate: func(g *generator) {
		name, bounds, first, last := g.dropPartition()
		g.addSchemaChange(fmt.Sprintf("CREATE TABLE %s (LIKE archive)", name))
		g.addStatement(checker.Insert, checker.Archive, first, last, func(value int64) string {
			return fmt.Sprintf("INSERT INTO %s SELECT generate_series(%d, %d), %d", name, first, last, value)
		})
		g.addSchemaChange(fmt.Sprintf("ALTER TABLE %[1]s ADD PRIMARY KEY (id); CREATE INDEX ON %[1]s (value); ALTER TABLE archive ATTACH PARTITION %[1]s %s", name, bounds))
		g.changeFewRows(checker.Archive, first, last)
	}},
	{kind: "swap", generate: func(g *generator) {
		g.addSchemaChange("CREATE TABLE line_new (LIKE line INCLUDING ALL)")
		g.computeLines(checker.Update, "INSERT INTO line_new (id, value, payload) SELECT id, %s, payload FROM line")
		g.swapLines()
	}},
	{kind: "create-as-and-swap", generate: func(g *generator) {
		g.computeLines(checker.Update, "CREATE TABLE line_new AS SELECT id, %s AS value, payload FROM line")
		g.addSchemaChange("ALTER TABLE line_new ADD PRIMARY KEY (id)")
		g.swapLines()
	}},
	{kind: "truncate-and-reload", generate: func(g *generator) {
		if g.drawBool(0.3) {
			savepoint := g.addSavepoint()
			g.reloadLines(g.jobRowCount / 3)
			g.addRandomPause(0.5)
			g.rollBackTo(savepoint)
		}
		if g.drawBool(0.9) {
			g.reloadLines(g.jobRowCount)
		}
		g.changeFewRows(checker.Line, 0, g.getLastLine())
	}},
	{kind: "backfill", setupSQL: "ALTER TABLE line DROP COLUMN IF EXISTS extra", generate: func(g *generator) {
		g.addSchemaChange("ALTER TABLE line ADD COLUMN IF NOT EXISTS extra bigint")
		g.computeLines(checker.Update, "UPDATE line SET extra = id, value = %s")
	}},
	{kind: "replace-column", generate: func(g *generator) {
		g.changeFewRows(checker.Line, 0, g.getLastLine())
		g.addSchemaChange("ALTER TABLE line ADD COLUMN next_value bigint")
		g.computeLines(checker.Update, "UPDATE line SET next_value = %s")
		g.addSchemaChange("ALTER TABLE line DROP COLUMN value; ALTER TABLE line RENAME COLUMN next_value TO value")
	}},
	{kind: "key-changes", generate: func(g *generator) {
		g.addChange(checker.Update, checker.Line, 0, g.jobRowCount/2)
		// This exchanges the first rows with those after the last one, through a third range.
		second, third := g.jobRowCount, g.jobRowCount+toastedRowCount
		for _, move := range [][2]int64{{0, third}, {second, 0}, {third, second}} {
			g.addOperation(checker.Move, checker.Line, move[0], move[0]+toastedRowCount-1, move[1]-move[0])
		}
		g.addChange(checker.Update, checker.Line, g.jobRowCount/2, g.getLastLine())
	}},
	{kind: "second-pass", generate: func(g *generator) {
		g.updateLines()
		first := g.random.Int64N(g.jobRowCount)
		g.addChange(checker.Update, checker.Line, first, first+g.jobRowCount/5)
	}},
	{kind: "update-then-alter", generate: func(g *generator) {
		g.updateLines()
		g.addSchemaChange("ALTER TABLE line DROP COLUMN IF EXISTS note, ADD COLUMN note text DEFAULT 'none'")
		g.changeFewRows(checker.Line, 0, g.getLastLine())
	}},
	{kind: "update-without-key", causesCopy: true, generate: func(g *generator) {
		g.addSchemaChange("ALTER TABLE staging DROP CONSTRAINT staging_pkey")
		g.addChange(checker.Update, checker.Staging, 0, stagingRowCount-1)
		g.addSchemaChange("ALTER TABLE staging ADD PRIMARY KEY (id)")
	}},
	{kind: "rewrite", causesCopy: true, generate: func(g *generator) {
		g.computeLines(checker.Rewrite, "ALTER TABLE line ALTER COLUMN value TYPE bigint USING %s")
	}},
	{kind: "refresh", generate: func(g *generator) { g.refreshSummary("") }},
	{kind: "refresh-concurrently", generate: func(g *generator) { g.refreshSummary("CONCURRENTLY") }},
	{kind: "delete-during-load", causesCopy: true, generate: func(g *generator) {
		g.computeLines(checker.Update, "CREATE TABLE line_new AS SELECT id, %s AS value, payload FROM line")
		first := g.random.Int64N(g.jobRowCount)
		g.addStatement(checker.Delete, checker.Line, first, first+9, func(int64) string {
			return fmt.Sprintf("DELETE FROM line_new WHERE id BETWEEN %d AND %d", first, first+9)
		})
		g.addSchemaChange("ALTER TABLE line_new ADD PRIMARY KEY (id)")
		g.swapLines()
	}},
	{kind: "type-change-during-load", causesCopy: true, generate: func(g *generator) {
		g.addStatement(checker.TypeChange, checker.LabelConstant, 0, 0, func(int64) string {
			return "DROP VIEW label_constant; ALTER TYPE label RENAME TO old_label; CREATE TYPE label AS ENUM ('-1', '-2'); " +
				"ALTER TABLE labeled ALTER label TYPE label USING '-1'; DROP TYPE old_label; " + labelViewSQL
		})
		g.addStatement(checker.Define, checker.LabelConstant, 0, 0, func(value int64) string {
			return fmt.Sprintf("ALTER TYPE label RENAME VALUE '-1' TO '%d'; ALTER TYPE label RENAME VALUE '-2' TO '-1'", value)
		})
	}},
	// The statistics say that invoice_id is unique, while all rows have the same.
	{kind: "composite-key-update", setupSQL: "UPDATE entry SET invoice_id = 0", generate: (*generator).spreadEntries},
	{kind: "keyless-reload", generate: func(g *generator) { g.reloadAudit(g.jobRowCount / 4) }},
	{kind: "keyless-new-partition", usesNewFeature: true, generate: func(g *generator) {
		g.addChange(checker.Delete, checker.Audit, 0, g.jobRowCount-1)
		g.addSchemaChange("DROP TABLE audit_change; CREATE TABLE audit_change PARTITION OF audit_log DEFAULT")
		g.reloadAudit(0)
	}},
	{kind: "typed-values", generate: (*generator).replaceParcels},
	{kind: "medium", count: mediumWriterCount, generate: func(g *generator) {
		rowCount := g.jobRowCount / mediumWriterCount
		first := (g.firstPrivateID/privateRangeSize - firstJobWriterIndex) * rowCount
		g.addChange(checker.Update, checker.Line, first, first+rowCount-1)
	}},
}

// followUpProfile writes the jobs' tables between two jobs, when a replica may still be catching up with the first.
var followUpProfile = writerProfile{kind: "job-follow-up", generate: func(g *generator) {
	g.changeRandomRow(checker.Update, checker.Line, g.jobRowCount)
	id := g.random.Int64N(2*g.jobRowCount) / checker.SampleStep * checker.SampleStep
	g.addChange(checker.Update, checker.Line, id, id)
	g.addChange(checker.Update, checker.Archive, id, id)
	g.changeRandomRow(checker.Update, checker.Parcel, parcelRowCount)
}}

// definitionProfile replaces a view and a function together with a row change.
var definitionProfile = writerProfile{kind: "definition", count: 1, createsFunction: true, meanPause: 2 * time.Second, generate: func(g *generator) {
	g.defineConstant([]checker.Table{checker.ViewConstant, checker.FunctionConstant}[g.random.IntN(2)])
	g.changeRandomRow(checker.Update, checker.Account, accountRowCount)
	g.abort = g.drawBool(0.15)
}}

// addStatement adds an operation with a random argument, which formatSQL turns into an equivalent statement.
func (g *generator) addStatement(kind checker.OperationKind, table checker.Table, first, last int64, formatSQL func(argument int64) string) {
	g.addChange(kind, table, first, last)
	added := &g.steps[len(g.steps)-1]
	added.sql = formatSQL(added.operation.Argument)
}

func (g *generator) defineConstant(view checker.Table) {
	g.addStatement(checker.Define, view, 0, 0, func(value int64) string {
		if view == checker.FunctionConstant {
			return fmt.Sprintf("CREATE OR REPLACE FUNCTION get_constant() RETURNS bigint STABLE LANGUAGE sql RETURN %d", value)
		}
		return fmt.Sprintf("CREATE OR REPLACE VIEW view_constant AS SELECT 0::bigint AS id, %d::bigint AS value, NULL::text AS payload", value)
	})
}

func (g *generator) getLastLine() int64 { return g.jobRowCount + toastedRowCount - 1 }

func (g *generator) updateLines() { g.addChange(checker.Update, checker.Line, 0, g.getLastLine()) }

// computeLines adds a statement that gives every line a new value. Its expression replaces the %s in template.
func (g *generator) computeLines(kind checker.OperationKind, template string) {
	g.addStatement(kind, checker.Line, 0, g.getLastLine(), func(argument int64) string { return fmt.Sprintf(template, formatNewValue(argument)) })
}

func (g *generator) reloadLines(rowCount int64) {
	g.addOperation(checker.Truncate, checker.Line, 0, 0, 0)
	g.addChange(checker.Insert, checker.Line, 0, rowCount-1)
	g.addChange(checker.SetPayload, checker.Line, 0, toastedRowCount-1)
}

// spreadEntries gives each entry a new value and an invoice of its own.
func (g *generator) spreadEntries() {
	g.addStatement(checker.Update, checker.Entry, 0, g.jobRowCount-1, func(argument int64) string {
		return "UPDATE entry SET invoice_id = id, value = " + formatNewValue(argument)
	})
}

// reloadAudit replaces the rows from the id first on.
func (g *generator) reloadAudit(first int64) {
	last := g.jobRowCount - 1
	g.addChange(checker.Delete, checker.Audit, first, last)
	g.addStatement(checker.Insert, checker.Audit, first, last, func(value int64) string {
		return fmt.Sprintf("INSERT INTO audit_log (body) SELECT json_build_array(generate_series(%d, %d), %d)", first, last, value)
	})
}

func (g *generator) fillShapeTables() {
	g.addStatement(checker.Insert, checker.Entry, 0, g.jobRowCount-1, func(value int64) string {
		return fmt.Sprintf("INSERT INTO entry (id, invoice_id, value) SELECT id, id, %d FROM generate_series(0, %d) id", value, g.jobRowCount-1)
	})
	g.reloadAudit(0)
	g.addChange(checker.Insert, checker.Parcel, 0, parcelRowCount-1)
	g.addStatement(checker.Define, checker.LabelConstant, 0, 0, func(value int64) string {
		return fmt.Sprintf("ALTER TYPE label RENAME VALUE '0' TO '%d'; INSERT INTO labeled VALUES (0, '%[1]d'); %s", value, labelViewSQL)
	})
}

func (g *generator) refreshSummary(option string) {
	g.changeFewRows(checker.Archive, 0, 2*g.jobRowCount-1)
	g.addStatement(checker.Refresh, checker.Summary, 0, 0, func(int64) string { return "REFRESH MATERIALIZED VIEW " + option + " summary" })
}

func (g *generator) swapLines() {
	g.addSchemaChange("ALTER TABLE line RENAME TO line_old; ALTER TABLE line_new RENAME TO line; DROP TABLE line_old")
	g.changeFewRows(checker.Line, 0, g.getLastLine())
}

// changeFewRows, half of the time, updates and deletes some of the rows from first to last.
func (g *generator) changeFewRows(table checker.Table, first, last int64) {
	if id := first + g.random.Int64N(last-first); g.drawBool(0.5) {
		g.addChange(checker.Update, table, id, min(last, id+g.jobRowCount/20))
		g.addChange(checker.Delete, table, id, id+1)
	}
}

// dropPartition drops one of the two partitions of checker.Archive, and describes it.
func (g *generator) dropPartition() (name, bounds string, first, last int64) {
	index := g.random.Int64N(2)
	name, first, last = fmt.Sprintf("archive_%d", index), index*g.jobRowCount, (index+1)*g.jobRowCount-1
	g.addStatement(checker.Discard, checker.Archive, first, last, func(int64) string { return "DROP TABLE IF EXISTS " + name })
	return name, fmt.Sprintf("FOR VALUES FROM (%d) TO (%d)", first, last+1), first, last
}

// combineJobs returns a job that runs several of parts in one transaction, and rolls some of them back.
func combineJobs(parts []writerProfile) writerProfile {
	return writerProfile{kind: "combined", generate: func(g *generator) {
		g.addWithRollbacks(2+g.random.IntN(2), func() { parts[g.random.IntN(len(parts))].generate(g) })
	}}
}

func selectJobs(options Options) []writerProfile {
	return slices.DeleteFunc(slices.Clone(jobs), func(job writerProfile) bool {
		matches, _ := path.Match(cmp.Or(options.JobPattern, "*"), job.kind)
		return !matches || job.causesCopy && options.OmitRewrites || job.usesNewFeature && options.PreviousExecutable != ""
	})
}

// runJobs runs every job in a random order, again and again, until ctx ends. It finishes the one that is open then.
func (r *recording) runJobs(ctx context.Context) {
	var writers []*writer
	for index := range mediumWriterCount {
		writers = append(writers, r.newWriter(firstJobWriterIndex+index))
		defer writers[index].close()
	}
	// The history has the errors of writes.
	writeContext, first := context.WithoutCancel(ctx), writers[0]
	selected := selectJobs(r.options)
	selected = append(selected, slices.Repeat([]writerProfile{combineJobs(selected)}, min(combinedJobCount, len(selected)-1))...)
	for {
		for _, index := range first.generator.random.Perm(len(selected)) {
			for deadline := time.Now().Add(r.options.JobPause); time.Now().Before(deadline) && notify.Sleep(ctx, retryInterval); {
				_ = first.write(writeContext, followUpProfile)
			}
			if ctx.Err() != nil {
				return
			}
			job := selected[index]
			if job.setupSQL != "" {
				_ = first.write(writeContext, writerProfile{kind: "job-setup", generate: func(g *generator) { g.addSchemaChange(job.setupSQL) }})
			}
			var group sync.WaitGroup
			for _, writer := range writers[:max(1, job.count)] {
				group.Go(func() {
					_ = writer.write(writeContext, writerProfile{kind: job.kind, isJob: true, generate: func(g *generator) {
						job.generate(g)
						g.addRandomPause(0.3)
						g.changeRandomRow(checker.Update, checker.Account, accountRowCount)
						g.abort = g.drawBool(0.15)
					}})
				})
			}
			group.Wait()
		}
	}
}
