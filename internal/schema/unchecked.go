package schema

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// repeatBatchSize bounds the locks that one request holds on the primary, and the time for which it occupies apply.
	repeatBatchSize = 20
	repeatTimeout   = 10 * time.Second
)

// markChecked sets isChecked in the primary's entries that have reliable bindings.
func markChecked(entries []entry) error {
	for _, e := range entries {
		if e.Definition["bindings"] == nil {
			continue
		}
		var bindings []binding
		if err := decodeJSON(e.Definition["bindings"], &bindings); err != nil {
			return fmt.Errorf("decode the bindings of %s: %w", e.key(), err)
		}
		e.Definition["isChecked"] = strconv.AppendBool(nil, !slices.ContainsFunc(bindings, func(b binding) bool { return b.IsRenamed }))
	}
	return nil
}

// wasUnchecked reports whether the store's object was created without a comparison of its bindings.
func (o *object) wasUnchecked() bool { return o.previous != nil && !o.previous.IsChecked }

// RequestUncheckedDefinitions has the primary describe again the objects that the store has not compared with its bindings:
// those that release d656498 created, and those whose schema was renamed during deparsing. The descriptions arrive
// through the change log, and Apply creates the objects again. It returns when ctx ends.
func RequestUncheckedDefinitions(ctx context.Context, connectStore, connectPrimary func(context.Context) (*pgx.Conn, error), logger *slog.Logger) {
	requestedAt := map[objectKey]time.Time{}
	repeatTask(ctx, connectStore, logger, func(ctx context.Context, s session) error {
		unchecked, err := queryRows(ctx, s.conn, pgx.RowToStructByPos[objectKey], `
			SELECT DISTINCT CASE class WHEN 'column' THEN 'relation' ELSE class END, oid, 0 FROM slipstream.object
			WHERE slipstream.is_unchecked(class, definition) ORDER BY oid`)
		if len(unchecked) == 0 {
			clear(requestedAt)
		}
		due := slices.DeleteFunc(unchecked, func(key objectKey) bool { return time.Since(requestedAt[key]) < searchInterval })
		if len(due) == 0 {
			return err
		}
		if err := requestDescriptions(ctx, connectPrimary, due); err != nil && ctx.Err() == nil {
			logger.Warn("the primary could not describe objects again, so they are not compared with it yet", "object_count", len(due), "error", err)
		}
		for _, key := range due {
			requestedAt[key] = time.Now()
		}
		return nil
	})
}

func requestDescriptions(ctx context.Context, connectPrimary func(context.Context) (*pgx.Conn, error), keys []objectKey) error {
	primary, err := connectPrimary(ctx)
	if err != nil {
		return err
	}
	defer primary.Close(ctx)
	for batch := range slices.Chunk(keys, repeatBatchSize) {
		oids := map[class][]string{}
		for _, key := range batch {
			oids[key.Class] = append(oids[key.Class], fmt.Sprint(key.OID))
		}
		batchCtx, cancel := context.WithTimeout(ctx, repeatTimeout)
		_, batchError := primary.Exec(batchCtx, fmt.Sprintf("SELECT slipstream.repeat_descriptions('{%s}', '{%s}', '{%s}')",
			strings.Join(oids[classRelation], ","), strings.Join(oids[classFunction], ","), strings.Join(oids[classPolicy], ",")))
		cancel()
		err = cmp.Or(err, batchError)
	}
	return err
}
