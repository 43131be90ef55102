package gateway

import (
	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
)

// The store reports no SET command, so inside a query only set_config can state a freshness requirement. The store has the
// gateway's settings under other names (statement.StoredSettingPrefix), and only such a command assigns the public ones.
// A backend creates a custom parameter at its first assignment, and no rollback, RESET or handler removes it.
// That proves the command, but only once, so the session ends.

var errSetCommand = &pgwire.Error{Code: pgerrcode.FeatureNotSupported,
	Message: "terminating connection because a function or DO block ran SET or RESET on a slipstream parameter",
	Hint:    "Inside a query, state a freshness requirement with set_config, as in set_config('slipstream.max_staleness', '0', true)."}

// errUnknownSetting covers the other names, which the store cannot list. findCodeEffects finds them.
var errUnknownSetting = &pgwire.Error{Code: pgerrcode.UndefinedObject,
	Message: "a function or DO block has SET or RESET of an unrecognized slipstream parameter", Hint: errSetCommand.Hint}

// errSettingClause covers a call in a parallel worker, whose parameters the check cannot see.
var errSettingClause = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
	Message: "the query can call an extension's function that has a SET clause of a slipstream parameter", Hint: errSetCommand.Hint}

// setCommandCheck is the state of that check.
type setCommandCheck struct {
	// isDue is set from a query that may change settings to the next check.
	isDue bool
	// outputIndex is where that query's responses start in session.clientOutput, if isBuffered is set.
	outputIndex int
	isBuffered  bool
}

// finishSetCommandCheck takes the result of slipstream.has_run_set_command.
func (s *session) finishSetCommandCheck(result string) bool {
	check := s.setCommands
	if s.setCommands = (setCommandCheck{}); result == "t" {
		if check.isBuffered {
			s.clientOutput = s.clientOutput[:check.outputIndex]
		}
		s.abort(errSetCommand)
	}
	return s.fatalError == nil
}

// checkFailedSetCommands ends a group. It covers a query whose error has prevented verifyBlock, once the store has rolled it back.
func (s *session) checkFailedSetCommands() {
	if !s.setCommands.isDue || s.backend.status != 'I' || s.fatalError != nil {
		return
	}
	hadError := s.hasError
	s.hasError, s.isRollingBack = false, true
	s.backend.queueRowQuery("SELECT slipstream.has_run_set_command()", func(values []string) { s.finishSetCommandCheck(values[0]) })
	s.drain()
	s.hasError, s.isRollingBack = s.hasError || hadError, false
}
