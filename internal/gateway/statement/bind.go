package statement

import "slipstream/internal/pgwire"

// BindAssignments returns the assignments with their parameters replaced by the arguments of a
// Bind message, which start at its format codes.
func BindAssignments(assignments []Assignment, arguments []byte) []Assignment {
	if len(assignments) == 0 {
		return nil
	}
	values := readBoundValues(arguments)
	bind := func(operand *Operand) (isNull bool) {
		if operand.Parameter < 1 || operand.Parameter > len(values) {
			return false
		}
		value := values[operand.Parameter-1]
		*operand = Operand{Value: string(value[:min(len(value), maxSettingSize)]), IsKnown: value != nil}
		return value == nil
	}
	bound := make([]Assignment, len(assignments))
	for index, assignment := range assignments {
		bind(&assignment.Name)
		assignment.IsReset = bind(&assignment.Value) || assignment.IsReset
		bound[index] = assignment
	}
	return bound
}

func readBoundValues(arguments []byte) [][]byte {
	fields := pgwire.FieldReader{Rest: arguments}
	fields.ReadBytes(2 * fields.ReadUint16()) // Text has the same encoding in both formats.
	values := make([][]byte, min(fields.ReadUint16(), len(arguments)/4))
	for index := range values {
		values[index] = fields.ReadValue()
	}
	return values
}

// AddBind includes the arguments of a Bind message. unbound is the result of AddStatements for its statement.
func (e *SessionEffects) AddBind(unbound []Assignment, arguments []byte) {
	for _, assignment := range BindAssignments(unbound, arguments) {
		e.AddAssignment(assignment)
	}
	for _, value := range readBoundValues(arguments) {
		if len(value) <= maxInspectedStringSize {
			e.addPossibleSQL(string(value))
		}
	}
}

// maxSettingSize is longer than any valid value of the gateway's settings, and than any name that satisfies IsPlainSettingName.
const maxSettingSize = 256
