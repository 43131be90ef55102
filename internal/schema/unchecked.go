package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

const (
	// repeatBatchSize bounds the locks that one request holds on the primary, and the time for which it occupies apply.
	repeatBatchSize = 20
	// repeatTimeout is the time for a request, and then for its descriptions to arrive.
	repeatTimeout = 10 * time.Second
	// repeatRetryDelay follows a failed request, as while a table is locked or no relay has been upgraded.
	repeatRetryDelay = time.Second
)

// markChecked sets isChecked in the primary's entries that have reliable bindings.
func markChecked(entries []description.Entry) error {
	for _, e := range entries {
		if e.Definition["bindings"] == nil {
			continue
		}
		var bindings []description.Binding
		if err := description.DecodeJSON(e.Definition["bindings"], &bindings); err != nil {
			return fmt.Errorf("decode the bindings of %s: %w", e.Key(), err)
		}
		e.Definition["isChecked"] = strconv.AppendBool(nil, !slices.ContainsFunc(bindings, func(b description.Binding) bool { return b.IsRenamed }))
	}
	return nil
}

// wasUnchecked reports whether the store's object was created without a comparison of its bindings.
func (o *object) wasUnchecked() bool { return o.previous != nil && !o.previous.IsChecked }

// movingAggregateClause is in the statement of every aggregate, unless an earlier release has left out its moving-aggregate mode.
const movingAggregateClause = "MFINALFUNC_MODIFY"

func (o *object) isIncompleteAggregate() bool {
	return o.Class == description.ClassFunction && o.Kind == "a" && !strings.Contains(o.Create, movingAggregateClause)
}

// RequestUncheckedDefinitions has the primary describe again the objects that the store has not compared with its bindings:
// those that release d656498 created, and those whose schema was renamed during deparsing. It also requests outdated indexes.
// The descriptions arrive through the change log, and Apply creates the objects again. It returns when ctx ends.
func RequestUncheckedDefinitions(ctx context.Context, connectStore, connectPrimary func(context.Context) (*pgx.Conn, error), logger *slog.Logger) {
	requester := &descriptionRequester{connectPrimary: connectPrimary, logger: logger, dueTimes: map[description.ObjectKey]time.Time{}}
	repeatTask(ctx, connectStore, logger, requester.requestDueObjects)
}

type descriptionRequester struct {
	connectPrimary func(context.Context) (*pgx.Conn, error)
	logger         *slog.Logger
	// dueTimes holds the earliest time of the next request for each object.
	dueTimes    map[description.ObjectKey]time.Time
	loggedError string
}

func (d *descriptionRequester) requestDueObjects(ctx context.Context, s session) error {
	unchecked, err := pgclient.QueryRows(ctx, s.conn, pgx.RowToStructByPos[description.ObjectKey], `
		SELECT DISTINCT CASE class WHEN 'column' THEN 'relation' ELSE class END, oid, 0 FROM slipstream.object
		WHERE slipstream.is_unchecked(class, definition)
		UNION SELECT class, oid, 0 FROM slipstream.object WHERE class = 'relation' AND definition ->> 'kind' = 'S' AND definition -> 'ownedBy' IS NULL
		UNION SELECT 'relation', oid, 0 FROM slipstream.object WHERE class = 'column' AND definition ->> 'generated' <> '' AND NOT definition ? 'defaultVersion'
		UNION SELECT 'members', oid, 0 FROM slipstream.object WHERE class = 'relation' AND definition ? '`+outdatedIndexesField+`'
		UNION SELECT class, oid, 0 FROM slipstream.object
		WHERE class = 'extension' AND NOT definition ? 'memberDigests' OR class = 'type' AND definition ->> 'kind' = 'd' AND NOT definition ?& '{notNull,domainDefault}'
			OR class = 'extension' AND error <> '' AND NOT definition ?& '{memberSignatures,memberNames}'
			OR class = 'type' AND definition ->> 'kind' = 'r' AND NOT definition ? 'multirange'
			OR class = 'function' AND definition ->> 'kind' = 'a' AND strpos(definition ->> 'create', '`+movingAggregateClause+`') = 0
		UNION (SELECT 'opclass', jsonb_array_elements_text(definition -> 'defaultOperatorClasses')::oid, 0 FROM slipstream.object WHERE class = 'database'
			EXCEPT SELECT class, oid, 0 FROM slipstream.object WHERE class = 'opclass')
		UNION SELECT 'comment', oid, -1 FROM slipstream.list_tables_without_constraint_list() oid
		ORDER BY oid`)
	if len(unchecked) == 0 {
		clear(d.dueTimes)
	}
	due := slices.DeleteFunc(unchecked, func(key description.ObjectKey) bool { return time.Now().Before(d.dueTimes[key]) })
	if len(due) == 0 {
		return err
	}
	d.postpone(due, repeatRetryDelay)
	if err := d.requestDescriptions(ctx, due); err != nil && ctx.Err() == nil && err.Error() != d.loggedError {
		d.loggedError = err.Error()
		d.logger.Warn("the primary could not describe objects again, so they are not compared with it yet", "object_count", len(due), "error", err)
	}
	return nil
}

func (d *descriptionRequester) postpone(keys []description.ObjectKey, delay time.Duration) {
	for _, key := range keys {
		d.dueTimes[key] = time.Now().Add(delay)
	}
}

// requestDescriptions continues after a failed batch, and returns the first error.
func (d *descriptionRequester) requestDescriptions(ctx context.Context, keys []description.ObjectKey) error {
	primary, err := d.connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer primary.Close(ctx)
	for batch := range slices.Chunk(keys, repeatBatchSize) {
		oids := map[description.Class][]uint32{}
		for _, key := range batch {
			oids[key.Class] = append(oids[key.Class], key.OID)
		}
		batchCtx, cancel := context.WithTimeout(ctx, repeatTimeout)
		_, batchError := primary.Exec(batchCtx, "SELECT slipstream.repeat_descriptions($1, $2, $3), slipstream.complete_descriptions($4, $5)",
			oids[description.ClassRelation], oids[description.ClassFunction], oids[description.ClassPolicy], oids[description.ClassType], oids[description.ClassExtension])
		if tables := oids[description.ClassComment]; tables != nil && batchError == nil {
			_, batchError = primary.Exec(batchCtx, "SELECT slipstream.repeat_constraint_lists($1)", tables)
		}
		if tables := oids[description.ClassMembers]; tables != nil && batchError == nil {
			_, batchError = primary.Exec(batchCtx, "SELECT slipstream.repeat_indexes($1)", tables)
		}
		if classes := oids[classOperatorClass]; classes != nil && batchError == nil {
			_, batchError = primary.Exec(batchCtx, "SELECT slipstream.repeat_operator_classes($1)", classes)
		}
		cancel()
		if serverError, ok := errors.AsType[*pgconn.PgError](batchError); ok && serverError.Code == pgerrcode.UndefinedFunction {
			return batchError // No relay has been upgraded yet.
		}
		if err = cmp.Or(err, batchError); batchError == nil {
			d.postpone(batch, repeatTimeout)
		}
	}
	return err
}
