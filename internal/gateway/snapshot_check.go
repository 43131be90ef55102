package gateway

// currentSnapshotCall is the body of a FunctionCall of pg_current_snapshot(), whose OID is 5061 in
// every version, without arguments and with a result in text.
var currentSnapshotCall = encodeUint32(5061) + noArguments

var errIsolationChanged = newError(codeActiveTransaction, "cannot change the isolation level of a transaction on a replica")

// queueSnapshotCheck makes the query that was queued last fail unless it read only the block's snapshot.
//
// Before firstVersionWithoutReset, a function that the gateway cannot see, for example in a view,
// can RESET transaction_isolation and then take newer snapshots. It can restore the setting, but not
// the snapshot, which only advances: if that is unchanged after the query, it was unchanged throughout.
// A FunctionCall needs no plan and replaces the Sync that would follow the query.
func (s *session) queueSnapshotCheck() {
	if s.checksSnapshot {
		s.backend.queue('F', responseDiscard, currentSnapshotCall)
	}
}

// isCompletionBeforeCheck reports whether a response completes the result of the request at index,
// and a check of the snapshot or of the demand follows that request.
func (s *session) isCompletionBeforeCheck(index int, responseType byte) bool {
	requests := s.backend.requests
	return (responseType == 'C' || responseType == 's') &&
		(requests[index].precedesDemandCheck || index+1 < len(requests) && requests[index+1].messageType == 'F')
}

// finishSnapshotCheck sends the client either the withheld end of its result or an error.
func (s *session) finishSnapshotCheck(check *request, responseBody []byte) {
	fields := fieldReader{rest: responseBody}
	if string(fields.readValue()) != s.block.Load().lease.Visibility() {
		s.fail(errIsolationChanged)
	}
	if !check.precedesDemandCheck {
		s.releaseCompletion()
	}
}

func (s *session) releaseCompletion() {
	if !s.hasError {
		s.clientOutput = append(s.clientOutput, s.withheldCompletion...)
	}
	s.withheldCompletion = s.withheldCompletion[:0]
}
