package schema

import (
	"context"
	"errors"
	"slices"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// The release of a savepoint visits each relation, file and lock of its transaction, so one for each new table and index takes quadratic time.

// minSharedSavepointTables is the number of tables in one payload from which their creations share a savepoint.
const minSharedSavepointTables = 16

var errSharedSavepointAborted = errors.New("a creation has failed under a shared savepoint")

// writesManyTables reports whether p writes the definitions of at least minSharedSavepointTables tables.
func writesManyTables(p *description.Payload) bool {
	tables := slices.DeleteFunc(slices.Clone(p.Entries), func(e description.Entry) bool {
		return e.Class != description.ClassRelation || e.Mode != description.ModeSet || string(e.Definition["kind"]) != `"r"`
	})
	return len(tables) >= minSharedSavepointTables
}

// applyWithSharedSavepoint is applyPayload, unless a creation fails. It then rolls back, and the caller needs a new reconciler.
func (r *reconciler) applyWithSharedSavepoint(ctx context.Context) (isApplied bool, _ error) {
	r.hasSharedSavepoint = true
	failure, err := r.attempt(ctx, func() error {
		err := r.applyPayload(ctx)
		if r.hasCreationFailed {
			return pgclient.UnsupportedError(errSharedSavepointAborted.Error())
		}
		return err
	})
	return failure == "" && err == nil, err
}

// attemptCreation is attempt for an action that rarely fails.
func (r *reconciler) attemptCreation(ctx context.Context, action func() error) (failure string, err error) {
	if !r.hasSharedSavepoint {
		return r.attempt(ctx, action)
	}
	if err = action(); pgclient.DescribeFailure(err) != "" {
		r.hasCreationFailed, err = true, errSharedSavepointAborted
	}
	return "", err
}
