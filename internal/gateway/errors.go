package gateway

import (
	"errors"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

// convertError returns the form in which a client receives err.
func convertError(err error) *pgwire.Error {
	if converted, ok := errors.AsType[*pgwire.Error](err); ok {
		return converted
	}
	if refused, ok := errors.AsType[*snapshot.RefusedError](err); ok {
		return &pgwire.Error{Code: pgerrcode.SnapshotTooOld, Message: "the replica refuses the read: " + refused.Reason,
			Hint: "Retry the transaction, here or on another replica."}
	}
	if revoked, ok := errors.AsType[*snapshot.RevokedError](err); ok {
		return &pgwire.Error{Code: pgerrcode.SerializationFailure, Message: "canceling the transaction because its snapshot was revoked: " + revoked.Reason,
			Hint: "Retry the transaction."}
	}
	return pgwire.NewError(pgerrcode.ConnectionFailure, "%v", err)
}

var (
	errShutdown       = pgwire.NewError(pgerrcode.AdminShutdown, "terminating connection because the replica is shutting down")
	errStoreRestarted = pgwire.NewError(pgerrcode.AdminShutdown, "terminating connection because the replica's store was restarted or seeded again")
)
