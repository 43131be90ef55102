package gateway

import (
	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
)

const (
	// firstVersionWithoutReset is the first PostgreSQL in which nothing can RESET transaction_read_only or transaction_isolation.
	firstVersionWithoutReset = 16
	// maxWithheldResultSize bounds the rows that wait for their snapshot check.
	maxWithheldResultSize = 1 << 20
)

var errIsolationChanged = pgwire.NewError(pgerrcode.ActiveSQLTransaction, "cannot change the isolation level of a transaction on a replica")

var errUncheckedResult = pgwire.NewError(pgerrcode.FeatureNotSupported,
	"a query that may reset transaction_isolation cannot return more than %d bytes on a replica before PostgreSQL %d",
	maxWithheldResultSize, firstVersionWithoutReset)

// uncheckedResult is the state of a result whose snapshot check is pending.
type uncheckedResult struct {
	isStarted bool
	// isWithheld is set while none of the result may be sent.
	isWithheld bool
	// isBuffered is set if session.clientOutput has only whole messages of the result from outputIndex on.
	isBuffered  bool
	outputIndex int
}

// noteUncheckedResponse precedes each response, of size bytes, to a query that a snapshot check follows.
func (s *session) noteUncheckedResponse(size int) {
	result, found := &s.uncheckedResult, s.block.Load().effects
	if !result.isStarted {
		result.isStarted, result.isWithheld = true, found&changesSettings != 0
	}
	if !result.isBuffered {
		result.isBuffered, result.outputIndex = true, len(s.clientOutput)
	}
	if result.isWithheld && len(s.clientOutput)+size > maxWithheldResultSize {
		if result.isWithheld = false; found&namesIsolationLevel != 0 {
			s.discardUncheckedResult()
			s.fail(errUncheckedResult)
		}
	}
}

// mayResetIsolation reports whether the pending result is from a block that names transaction_isolation and may change settings.
func (s *session) mayResetIsolation() bool {
	return s.uncheckedResult.isWithheld && s.block.Load().effects&namesIsolationLevel != 0
}

func (s *session) discardUncheckedResult() {
	if s.uncheckedResult.isBuffered && !s.hasError {
		s.clientOutput = s.clientOutput[:s.uncheckedResult.outputIndex]
		s.setCommands.outputIndex = min(s.setCommands.outputIndex, len(s.clientOutput))
	}
	s.uncheckedResult = uncheckedResult{}
}

// queueSnapshotCheck makes the query that was queued last fail unless it read only the block's snapshot.
//
// Before firstVersionWithoutReset, a function that the gateway cannot see, for example in a view,
// can RESET transaction_isolation and then take newer snapshots. It can restore the setting, but not
// the snapshot, which only advances: if that is unchanged after the query, it was unchanged throughout.
// A FunctionCall needs no plan and replaces the Sync that would follow the query.
// It does not call pg_current_snapshot, because the primary may revoke that function or USAGE on its schema.
func (s *session) queueSnapshotCheck() {
	if s.checksSnapshot {
		s.backend.queue('F', responseDiscard, pgwire.EncodeUint32(s.login.snapshotFunctionOID), pgwire.NoArguments)
	}
}

// isCompletionBeforeCheck reports whether a response completes the result of the request at index,
// and a check of the snapshot or of the requirement follows that request.
func (s *session) isCompletionBeforeCheck(index int, responseType byte) bool {
	return (responseType == 'C' || responseType == 's') && (s.backend.requests[index].precedesRequirementCheck || s.precedesSnapshotCheck(index))
}

func (s *session) precedesSnapshotCheck(index int) bool {
	return index+1 < len(s.backend.requests) && s.backend.requests[index+1].messageType == 'F'
}

// finishSnapshotCheck sends the client either the withheld end of its result or an error.
func (s *session) finishSnapshotCheck(check *request, responseBody []byte) {
	fields := pgwire.FieldReader{Rest: responseBody}
	if string(fields.ReadValue()) != s.block.Load().lease.Visibility() {
		s.discardUncheckedResult()
		s.fail(errIsolationChanged)
	}
	s.uncheckedResult = uncheckedResult{}
	if !check.precedesRequirementCheck {
		s.releaseCompletion()
	}
}

func (s *session) releaseCompletion() {
	if !s.hasError {
		s.clientOutput = append(s.clientOutput, s.withheldCompletion...)
	}
	s.withheldCompletion = s.withheldCompletion[:0]
}
