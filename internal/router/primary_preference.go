package router

import (
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/router/routing"
)

// The primary also answers what a replica could answer, but perhaps differently: a statement that describes the server, and one
// that a replica has failed to analyze or to assign. While the primary is unreachable, the replica's answer is delivered.

// prefersPrimary reports whether such a statement should go to the primary now.
func (s *session) prefersPrimary() bool {
	return s.getOutageStaleness() == 0 && s.routing.MayPreferPrimary(time.Now())
}

// isLocalError reports whether a replica's error can be due to an object or a value that only the primary knows.
// Only a replica knows Slipstream's own functions and parameters.
func isLocalError(err *replicaError) bool {
	code := err.getField('C')
	isAnalysisError := pgerrcode.IsSyntaxErrororAccessRuleViolation(code) || code == pgerrcode.InvalidSchemaName || code == pgerrcode.InvalidParameterValue
	return code == routerlink.CodePrefersPrimary || isAnalysisError && !strings.Contains(statement.LowerASCII(err.getField('M')), "slipstream")
}

// repeatLocalError returns a fault if the request has got such an error and can run again, and else nil.
func (e *exchange) repeatLocalError(isIdle bool) error {
	s := e.session
	if e.lastError == nil || !s.routing.CanMoveToPrimary() || s.isCanceled.Load() || !isLocalError(e.lastError) {
		return nil
	}
	repeated := &fault{kind: routing.FaultPrimary, cause: e.lastError, action: routing.ActionPrimary, isConnectionIdle: isIdle && !e.report.IsPinned}
	if s.getOutageStaleness() == 0 && s.routing.PreferPrimary(time.Now()) {
		return repeated
	}
	if e.lastError.getField('C') == routerlink.CodePrefersPrimary { // The preference has ended since the gateway received it.
		repeated.action = routing.ActionReplay
		return repeated
	}
	return nil
}
