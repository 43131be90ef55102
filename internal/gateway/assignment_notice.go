package gateway

import (
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// codeAssignmentNotice is the SQLSTATE of the notice of slipstream.report_assignment.
const codeAssignmentNotice = "SS0A1"

// consumeAssignmentNotice handles a notice of size bytes if it announces a call of set_config. body may be a prefix.
func (s *session) consumeAssignmentNotice(pending *request, body []byte, size int) (isConsumed bool) {
	if code, _ := pgwire.FindErrorField(body, 'C'); string(code) != codeAssignmentNotice {
		return false
	}
	message, _ := pgwire.FindErrorField(body, 'M')
	value, _ := pgwire.FindErrorField(body, 'D')
	nullCount, _ := pgwire.FindErrorField(body, 'H')
	name, isReset := statement.LowerASCII(string(message)), string(nullCount) == "1"
	s.router.noteName(name)
	switch nameErr := checkSettingName(name); {
	case pending.mode == responseDiscard:
	case nameErr != nil:
		s.fail(nameErr)
	case isReset && statement.IsTransactionMode(name) && s.checksSnapshot:
		s.fail(errIsolationChanged)
	case !isReset && pending.requirements != nil:
		pending.requirements.addAssignment(parseRequirement(name, string(value)))
	}
	s.transferResponse(size, false)
	return true
}
