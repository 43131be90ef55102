package gateway

import (
	"bytes"
	"strconv"

	"slipstream/internal/change"
)

// maxPlanTokenSize is longer than every token that planScanner looks for.
const maxPlanTokenSize = 32

var errTransactionColumn = &sqlError{codeObjectNotInPrerequisiteState,
	"cannot read the system columns xmin, xmax, cmin and cmax on a replica: the primary's transaction IDs are not replicated",
	"Read them on the primary."}

var errLargeObjects = &sqlError{codeObjectNotInPrerequisiteState, "large objects are not replicated", "Read them on the primary, or give pg_dump --no-blobs."}

var errRepeatableSample = &sqlError{codeObjectNotInPrerequisiteState,
	"TABLESAMPLE with REPEATABLE selects rows by their pages, which differ from the primary's", "Omit REPEATABLE, or select rows by a hash of their key."}

// queuePlanTracing makes the store report the block's plans. Nothing else tells a system column from
// an alias or a variable of the same name, in functions too, and no privilege or setting can hide one.
func (s *session) queuePlanTracing() {
	s.backend.queueCommand(command{sql: "SELECT slipstream.trace_plans()"}, responseDiscard)
}

// isTracedPlan reports whether a notice, of which body may be a prefix, results from queuePlanTracing.
func (s *session) isTracedPlan(body []byte) bool {
	if current := s.block.Load(); current == nil || current.traits&readsUnreplicatedData == 0 {
		return false
	}
	severity, _ := findErrorField(body, 'V')
	return string(severity) == "LOG"
}

// checkTracedPlan consumes a notice of size bytes, and fails the group if planScanner refuses its plan.
func (s *session) checkTracedPlan(size int) {
	scanner := planScanner{primaryHasLargeObjects: s.primaryHasLargeObjects}
	s.consumeResponse(size, scanner.scan)
	s.primaryHasLargeObjects = scanner.primaryHasLargeObjects
	s.check(scanner.refusal)
}

// planScanner finds ":relid OID ... :selectedCols (b MEMBER ...)" in the text of a plan, in constant memory.
type planScanner struct {
	token          []byte
	field          string
	isUserRelation bool
	// primaryHasLargeObjects is from the notice of slipstream.trace_plans, which precedes the plans.
	primaryHasLargeObjects bool
	// refusal is set if the plan reads a transaction ID of a user table's row, a catalog that lacks large objects, or a repeatable sample.
	refusal *sqlError
}

func (p *planScanner) scan(piece []byte) {
	for _, character := range piece {
		if character == ' ' || character == '\n' {
			p.finishToken()
		} else if len(p.token) < maxPlanTokenSize {
			p.token = append(p.token, character)
		}
	}
}

func (p *planScanner) finishToken() {
	// A member is an attribute number plus 7.
	const cmaxMember, xminMember = 2, 5
	const largeObjectOID, largeObjectMetadataOID = 2613, 2995
	token := p.token
	p.token = p.token[:0]
	if bytes.HasPrefix(token, []byte(":")) {
		p.field = string(token)
	}
	if p.field == ":repeatable" && bytes.HasPrefix(token, []byte("{")) {
		p.refusal = errRepeatableSample
	}
	if p.field != ":relid" && p.field != ":selectedCols" && p.field != ":primaryHasLargeObjects" {
		return
	}
	switch number, err := strconv.ParseUint(string(bytes.TrimRight(token, ")")), 10, 32); {
	case err != nil:
	case p.field == ":primaryHasLargeObjects":
		p.primaryHasLargeObjects = number != 0
	case p.field == ":relid" && p.primaryHasLargeObjects && (number == largeObjectOID || number == largeObjectMetadataOID):
		p.refusal = errLargeObjects
	case p.field == ":relid":
		p.isUserRelation = number >= change.FirstUserOID
	case p.isUserRelation && number >= cmaxMember && number <= xminMember:
		p.refusal = errTransactionColumn
	}
}
