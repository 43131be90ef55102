package plantrace

import (
	"bytes"
	"strconv"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/change"
	"slipstream/internal/pgwire"
)

// maxPlanTokenSize is longer than every token that Scanner looks for.
const maxPlanTokenSize = 32

var ErrTransactionColumn = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
	Message: "cannot read the system columns xmin, xmax, cmin and cmax on a replica: the primary's transaction IDs are not replicated",
	Hint:    "Read them on the primary."}

var errLargeObjects = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState, Message: "large objects are not replicated", Hint: "Read them on the primary, or give pg_dump --no-blobs."}

var errRepeatableSample = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
	Message: "TABLESAMPLE with REPEATABLE selects rows by their pages, which differ from the primary's", Hint: "Omit REPEATABLE, or select rows by a hash of their key."}

// Trace is what a session has learned from the notices of queuePlanTracing.
type Trace struct {
	primaryHasLargeObjects bool
	// HiddenSeverityCount is the number of NoticeSeverities that the client's client_min_messages excludes, or zero outside a trace.
	HiddenSeverityCount int
	// MayCacheRefusedPlan is set once a query tree has had something that a replica refuses.
	MayCacheRefusedPlan bool
	// HasPlans is set if a plan follows each query tree that runs. Only the plan omits the unused columns of a view.
	HasPlans bool
}

var NoticeSeverities = []string{"DEBUG", "LOG", "NOTICE", "WARNING"}

// Scanner finds ":relid OID ... :selectedCols (b MEMBER ...)" in the text of a query tree, without keeping the text.
// It also reads the notice of slipstream.trace_plans, which precedes the plans.
type Scanner struct {
	Trace
	token, field []byte
	relationOID  uint32
	policies     policyScanner
	// ResetsIsolation is set if the notice's context, which quotes the running commands, has RESET before a name of the isolation level.
	IsUtility, followsReset, ResetsIsolation bool
	// SelectsTransactionColumn is set if a user table's transaction ID is named, and EvaluatesTransactionColumn if an expression has one of any table.
	SelectsTransactionColumn, EvaluatesTransactionColumn bool
	// NoteDefinition is optional, and receives the OID of each view and function that is not built in.
	NoteDefinition func(oid uint32)
	// NoteObject is optional, and receives the OID of every relation and function.
	NoteObject func(oid uint32)
	// Refusal is set if the plan reads a transaction ID of a user table's row, a catalog that lacks large objects, or a repeatable sample.
	Refusal *pgwire.Error
}

func (p *Scanner) Scan(piece []byte) {
	for _, character := range piece {
		if character == ' ' || character == '\n' {
			p.finishToken()
		} else if len(p.token) < maxPlanTokenSize {
			p.token = append(p.token, character)
		}
		p.policies.trackDepth(character)
	}
}

func (p *Scanner) finishToken() {
	// A member is an attribute number plus 7.
	const cmaxMember, xminMember = 2, 5
	const largeObjectOID, largeObjectMetadataOID = 2613, 2995
	token := p.token
	p.token = p.token[:0]
	if p.policies.findTransactionColumn(p.field, token) {
		p.Refusal = ErrTransactionColumn
	}
	switch {
	case len(token) == 0:
		return
	case token[0] == ':':
		p.field = append(p.field[:0], token...)
	case token[0] == '{' && string(p.field) == ":repeatable":
		p.Refusal = errRepeatableSample
	case string(p.field) == ":varattno":
		p.EvaluatesTransactionColumn = p.EvaluatesTransactionColumn || isTransactionAttribute(token)
	case token[0] == 'v' && string(p.field) == ":relkind":
		p.addDefinition(p.relationOID)
	case string(p.field) == ":utilityStmt":
		p.IsUtility = p.IsUtility || token[0] != '<'
	case p.IsUtility:
		lowered := bytes.ToLower(token)
		p.ResetsIsolation = p.ResetsIsolation || p.followsReset && bytes.Contains(lowered, []byte("isolation")) && !bytes.ContainsRune(lowered, '.')
		p.followsReset = bytes.HasSuffix(lowered, []byte("reset")) || p.followsReset && string(lowered) == "transaction"
	}
	if token[0] < '0' || token[0] > '9' {
		return
	}
	switch number, _ := strconv.ParseUint(string(bytes.TrimRight(token, ")")), 10, 32); string(p.field) {
	case ":primaryHasLargeObjects":
		p.primaryHasLargeObjects = number != 0
	case ":hiddenSeverityCount":
		p.HiddenSeverityCount = min(int(number), len(NoticeSeverities))
	case ":funcid", ":opfuncid", ":aggfnoid", ":winfnoid":
		p.addDefinition(uint32(number))
		p.addObject(uint32(number))
	case ":relid":
		p.addObject(uint32(number))
		if p.relationOID = uint32(number); p.primaryHasLargeObjects && (number == largeObjectOID || number == largeObjectMetadataOID) {
			p.Refusal = errLargeObjects
		}
	case ":selectedCols":
		if p.relationOID >= change.FirstUserOID && number >= cmaxMember && number <= xminMember {
			if p.SelectsTransactionColumn, p.MayCacheRefusedPlan = true, true; !p.HasPlans {
				p.Refusal = ErrTransactionColumn
			}
		}
	}
}

// isTransactionAttribute reports whether attributeNumber is that of xmin, cmin, xmax or cmax.
func isTransactionAttribute(attributeNumber []byte) bool {
	return attributeNumber[0] == '-' && bytes.ContainsAny(attributeNumber, "2345")
}

func (p *Scanner) addObject(oid uint32) {
	if p.NoteObject != nil {
		p.NoteObject(oid)
	}
}

func (p *Scanner) addDefinition(oid uint32) {
	if p.NoteDefinition != nil && oid >= change.FirstUserOID {
		p.NoteDefinition(oid)
	}
}
