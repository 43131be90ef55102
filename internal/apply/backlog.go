package apply

import (
	"context"
	"maps"
	"slices"

	"slipstream/internal/apply/backlog"
)

// Backlog announces the record of the tables that a commit has left to catch up.
type Backlog struct {
	ID backlog.ID
	// Transaction is nil, or saves reading the commit from the log again. The receiver closes it.
	Transaction *backlog.Transaction
}

// recordBacklog follows the last table action, in the same transaction.
func (w *serialWriter) recordBacklog(ctx context.Context) (err error) {
	if len(w.catchUpTables) == 0 {
		return nil
	}
	w.backlogID, err = w.session.RecordBacklog(ctx, backlog.Record{
		Progress: backlog.Progress{History: w.history, Position: w.position}, Tables: w.catchUpTables, Selection: w.selection,
		Rows: slices.Concat(append(slices.Collect(maps.Values(w.deferred.tables)), w.held.blocks)...),
	})
	return err
}

// announceBacklog follows the commit of the writer's changes. It takes over transaction, which can be nil.
func (w *serialWriter) announceBacklog(transaction *backlog.Transaction) {
	if w.backlogID != 0 {
		w.engine.config.OnBacklog(Backlog{w.backlogID, transaction})
	} else {
		w.engine.goroutines.Go(transaction.Close)
	}
}
