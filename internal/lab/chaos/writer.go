package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

const (
	// writeTimeout is longer than any wait that the workload or a fault of the primary causes.
	writeTimeout    = 60 * time.Second
	uniqueViolation = "23505"
)

// write identifies an acknowledged transaction and the min_lsn that a client would use to read it.
type write struct {
	transactionID int64
	start         checker.Time
	minLSN        checker.LSN
}

// writeLog is the state that the writers share with each other and with the readers.
type writeLog struct {
	lastTransactionID atomic.Int64
	latest            atomic.Pointer[write]
	// latestFunction is the latest write that created a function.
	latestFunction atomic.Pointer[write]
}

// writer runs one generator's scripts on the primary and records them.
type writer struct {
	session
	index     int
	generator generator
	log       *writeLog
	recorder  *recorder
}

func (r *recording) newWriter(index int) *writer {
	return &writer{
		session: session{dsn: r.primaryDSN}, index: index, log: &r.writeLog, recorder: r.recorder,
		generator: generator{
			random: rand.New(rand.NewPCG(r.options.Seed, uint64(index))), firstPrivateID: int64(index) * privateRangeSize,
			omitsRewrites: r.options.OmitRewrites, jobRowCount: r.options.JobRowCount,
		},
	}
}

// run writes until ctx ends. It finishes the transaction that is open then.
func (w *writer) run(ctx context.Context, profile writerProfile, load float64) {
	defer w.close()
	for notify.Sleep(ctx, time.Duration(2*w.generator.random.Float64()*float64(profile.meanPause)/load)) {
		if err := w.write(context.WithoutCancel(ctx), profile); err != nil && w.isDisconnected() {
			notify.Sleep(ctx, retryInterval)
		}
	}
}

func (w *writer) isDisconnected() bool { return w.conn == nil || w.conn.IsClosed() }

// write runs and records the profile's next transaction.
func (w *writer) write(ctx context.Context, profile writerProfile) error {
	timeout := writeTimeout
	if profile.isJob {
		timeout = jobTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	script := w.generator.generate(profile)
	conn, err := w.connect(ctx)
	if err == nil {
		// A connection that broke while idle must not count as a write that failed after the fault.
		err = conn.Ping(ctx)
	}
	if err != nil {
		return err
	}
	transaction := checker.Transaction{
		ID: w.log.lastTransactionID.Add(1), Kind: script.kind, IsJob: profile.isJob, Start: w.recorder.now(),
		Outcome: checker.Aborted, Asynchronous: script.asynchronous, MayConflict: script.mayConflict,
	}
	if profile.createsFunction {
		sql := fmt.Sprintf("CREATE FUNCTION %s(lsn pg_lsn) RETURNS pg_lsn LANGUAGE sql RETURN lsn", formatFunctionName(transaction.ID))
		script.steps = append(script.steps, newSchemaChange(sql))
	}
	err = w.sendSteps(ctx, conn, script, &transaction)
	if err == nil && !script.abort {
		transaction.Outcome, transaction.CommitStart = checker.Unknown, w.recorder.now()
		if _, err = conn.Exec(ctx, "COMMIT"); err == nil {
			transaction.Outcome = checker.Committed
		}
	}
	transaction.End, transaction.Failure = w.recorder.now(), describeFailure(err)
	w.recorder.record(checker.Event{Transaction: &transaction})
	w.rollBack(ctx)
	if transaction.Outcome != checker.Committed || script.asynchronous {
		return err
	}
	minLSN, err := queryLSN(ctx, conn, primaryPositionSQL)
	if err == nil {
		acknowledged := &write{transaction.ID, transaction.Start, minLSN}
		if w.log.latest.Store(acknowledged); profile.createsFunction {
			w.log.latestFunction.Store(acknowledged)
		}
	}
	return err
}

// formatFunctionName names the identity function that a transaction creates.
func formatFunctionName(transactionID int64) string { return fmt.Sprint("identity_", transactionID) }

func (w *writer) sendSteps(ctx context.Context, conn *pgx.Conn, script script, transaction *checker.Transaction) error {
	// The advisory lock orders this transaction after the writer's previous one, whose outcome may be
	// unknown. The message identifies the transaction in the commit order.
	begin := fmt.Sprintf("BEGIN; SELECT pg_advisory_xact_lock(%d), pg_logical_emit_message(true, '%s', '%d')", w.index, messagePrefix, transaction.ID)
	if script.asynchronous {
		begin += "; SET LOCAL synchronous_commit = off"
	}
	if _, err := conn.Exec(ctx, begin); err != nil {
		return err
	}
	send := func(operation checker.Operation, sql string) error {
		tag, err := conn.Exec(ctx, cmp.Or(sql, formatStatement(operation)))
		if err == nil {
			operation.RowCount = tag.RowsAffected()
			transaction.Operations = append(transaction.Operations, operation)
		}
		return err
	}
	for _, step := range script.steps {
		if step.operation.Kind == "" {
			notify.Sleep(ctx, step.pause)
			continue
		}
		err := send(step.operation, step.sql)
		if err != nil && step.recoverTo != 0 && describeFailure(err).SQLState == uniqueViolation {
			err = send(checker.Operation{Kind: checker.RollbackTo, Argument: step.recoverTo}, "")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func formatNewValue(argument int64) string {
	return fmt.Sprintf("(value * %d + %d) %% %d", checker.UpdateFactor, argument, checker.Modulus)
}

// formatStatement returns the SQL of operation. Its inputs are numbers and this package's own constants.
func formatStatement(operation checker.Operation) string {
	condition := fmt.Sprintf("id BETWEEN %d AND %d", operation.First, operation.Last)
	newValue := formatNewValue(operation.Argument)
	switch table := operation.Table; operation.Kind {
	case checker.Insert:
		return fmt.Sprintf("INSERT INTO %s (id, value) SELECT generate_series(%d, %d), %d", table, operation.First, operation.Last, operation.Argument)
	case checker.Update:
		return fmt.Sprintf("UPDATE %s SET value = %s WHERE %s", table, newValue, condition)
	case checker.Rewrite:
		return fmt.Sprintf("ALTER TABLE %s ALTER COLUMN value TYPE bigint USING %s", table, newValue)
	case checker.SetPayload:
		return fmt.Sprintf("UPDATE %s SET payload = '%s' WHERE %s", table, checker.GeneratePayload(operation.Argument), condition)
	case checker.Move:
		return fmt.Sprintf("UPDATE %s SET id = id + %d WHERE %s", table, operation.Argument, condition)
	case checker.Delete:
		return fmt.Sprintf("DELETE FROM %s WHERE %s", table, condition)
	case checker.Truncate:
		return fmt.Sprintf("TRUNCATE %s", table)
	case checker.Savepoint:
		return fmt.Sprintf("SAVEPOINT s%d", operation.Argument)
	case checker.RollbackTo:
		return fmt.Sprintf("ROLLBACK TO s%d", operation.Argument)
	default:
		return ""
	}
}

func queryLSN(ctx context.Context, conn *pgx.Conn, expression string) (checker.LSN, error) {
	var text *string
	if err := conn.QueryRow(ctx, "SELECT "+expression+"::text").Scan(&text); err != nil {
		return 0, err
	}
	if text == nil {
		return 0, errors.New(expression + " returned null")
	}
	return checker.ParseLSN(*text)
}
