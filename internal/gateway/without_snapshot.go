package gateway

import (
	"bytes"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// needsNoSnapshot reports whether a Query runs in a staging block, and so is not the transaction's first query.
func (s *session) needsNoSnapshot(next *statement.Statement) bool {
	return s.evaluatesNothing(next) && next.Name != "" && !s.block.Load().hasTransactionSnapshot()
}

// prepareWithoutSnapshot opens the block for such a statement. PREPARE waits like a Parse, once for all its messages.
func (s *session) prepareWithoutSnapshot(next *statement.Statement) bool {
	if next.Command == statement.CommandPrepare && s.backend.requirements == nil {
		s.backend.requirements = s.waitForDefinitions()
		s.waitForDeferredDefinitions(next)
	}
	return !s.hasError && s.ensureBlock()
}

// canBindWithoutSnapshot requires that the portal is run to its end at once, because it does not outlive the staging block.
// A parameter's type could run a function.
func (s *session) canBindWithoutSnapshot(prepared *preparedStatement, portalName []byte) bool {
	return s.needsNoSnapshot(&prepared.Statement) && prepared.parameterTypes == pgwire.NoParameterTypes &&
		bytes.HasPrefix(s.peekAfterDescribe(), pgwire.AppendMessage(nil, 'E', string(portalName), pgwire.Terminator, pgwire.NoRowLimit))
}

// executeWithoutSnapshot is executeStatement for such a statement.
func (s *session) executeWithoutSnapshot(next *statement.Statement, queue func()) {
	if !s.prepareWithoutSnapshot(next) || !s.checkInterruption() {
		return
	}
	b, effects, isPrepare := &s.backend, s.findLastingEffects(next, 0), next.Command == statement.CommandPrepare
	var parsed analysis
	if s.transaction.hasStatement = true; isPrepare {
		parsed, s.block.Load().isUnverified = s.makeAnalysis(b.requirements.analysisRefusal == nil), true
	}
	queue()
	b.requests[len(b.requests)-1].hasLastingEffects = true
	if b.forgetBoundaries(); s.drain() && isPrepare {
		s.recordPrepareCommand(next, parsed)
	}
	s.discardLastingEffects(effects)
}
