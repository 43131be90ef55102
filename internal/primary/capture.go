package primary

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/schema/capture"
)

// ErrCaptureInterrupted means that what set-up has created was altered, so that changes may not have been captured.
var ErrCaptureInterrupted = errors.New("capture on the primary was interrupted")

// CaptureState says whether the objects of set-up are as it left them.
type CaptureState struct {
	// Interruption wraps ErrCaptureInterrupted, or is nil if capture works.
	Interruption error
	// NeedsSetup is set if an object has changed. Without an Interruption, that has lost nothing.
	NeedsSetup bool
	// HasPreviousRelease is set if release bbbd2b3 has run the last set-up.
	HasPreviousRelease bool
	// GapEnd is the position at which the last interruption ended, or 0, and GapReason its cause.
	GapEnd    change.Position
	GapReason string
}

var readCaptureStateSQL = `
SELECT interruption, is_modified OR EXISTS (SELECT FROM slipstream.capture_gap WHERE NOT is_repaired), coalesce(end_position, '0/0')::text, coalesce(reason, ''),
	to_regprocedure('slipstream.store_host_rules(jsonb)') IS NOT NULL
FROM (` + capture.StateSQL() + `) state LEFT JOIN slipstream.capture_gap ON end_position IS NOT NULL`

// ReadCaptureState compares the primary's objects with those that set-up has recorded.
func ReadCaptureState(ctx context.Context, conn *pgx.Conn) (state CaptureState, err error) {
	var reason *string
	var gapEnd string
	err = conn.QueryRow(ctx, readCaptureStateSQL).Scan(&reason, &state.NeedsSetup, &gapEnd, &state.GapReason, &state.HasPreviousRelease)
	state.Interruption = findInterruption(reason, err)
	switch {
	case err == nil:
		state.GapEnd, err = change.ParsePosition(gapEnd)
		return state, err
	case state.Interruption != nil:
		return CaptureState{Interruption: state.Interruption, NeedsSetup: true}, nil
	}
	return state, fmt.Errorf("check the objects of set-up: %w", err)
}

// findInterruption interprets the outcome of a statement that contains capture.StateSQL.
func findInterruption(reason *string, err error) error {
	// A missing or altered object causes errors of these classes: unsupported feature, cardinality, data, constraint, schema, and syntax or access.
	if serverErr, _ := errors.AsType[*pgconn.PgError](err); HasErrorCode(err, "0A", "21", "22", "23", "3F", "42", pgerrcode.ObjectNotInPrerequisiteState) {
		reason = &serverErr.Message
	}
	if reason == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrCaptureInterrupted, *reason)
}

// CloseGap ends the interruption whose objects Setup has repaired. It returns the transaction that must end first, or "".
func CloseGap(ctx context.Context, conn *pgx.Conn) (transaction string, err error) {
	err = conn.QueryRow(ctx, "SELECT coalesce(slipstream.close_gap(), '') FROM set_config('synchronous_commit', 'local', true)").Scan(&transaction)
	return transaction, err
}
