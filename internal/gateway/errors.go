package gateway

import (
	"errors"

	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

// convertError returns the form in which a client receives err.
func convertError(err error) *pgwire.Error {
	if converted, ok := errors.AsType[*pgwire.Error](err); ok {
		return converted
	}
	if refused, ok := errors.AsType[*snapshot.RefusedError](err); ok {
		return &pgwire.Error{Code: pgwire.CodeSnapshotTooOld, Message: "the replica refuses the read: " + refused.Reason,
			Hint: "Retry the transaction, here or on another replica."}
	}
	if revoked, ok := errors.AsType[*snapshot.RevokedError](err); ok {
		return &pgwire.Error{Code: pgwire.CodeSerializationFailure, Message: "canceling the transaction because its snapshot was revoked: " + revoked.Reason,
			Hint: "Retry the transaction."}
	}
	return pgwire.NewError(pgwire.CodeConnectionFailure, "%v", err)
}

var (
	errShutdown       = pgwire.NewError(pgwire.CodeAdminShutdown, "terminating connection because the replica is shutting down")
	errStoreRestarted = pgwire.NewError(pgwire.CodeAdminShutdown, "terminating connection because the replica's store was restarted or seeded again")
)
