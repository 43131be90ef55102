package plantrace

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/change"
	"slipstream/internal/pgwire"
)

const (
	// maxPlanTokenSize is longer than every token that scanner looks for.
	maxPlanTokenSize = 64
	// contextOverlap is how much of a context is inspected again with its next piece.
	contextOverlap = 1 << 10
)

// recordFieldPattern matches a transaction column of a PL/pgSQL record, which a tree shows only as a parameter.
var recordFieldPattern = regexp.MustCompile(`(?i)\.\s*"?[xc]m(in|ax)\W`)

// Every command that resets transaction_isolation matches both patterns, in any order and at any distance. An escape can spell any name.
var (
	isolationNamePattern = regexp.MustCompile(`(?i)([^\w."]|[^."]")(transaction_)?isolation\b|\bu&"`)
	resetPattern         = regexp.MustCompile(`(?i)\b(reset|default)\b`)
)

var (
	errTransactionColumn = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
		Message: "cannot read the system columns xmin, xmax, cmin and cmax on a replica: the primary's transaction IDs are not replicated",
		Hint:    "Read them on the primary."}
	errLargeObjects = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
		Message: "large objects are not replicated", Hint: "Read them on the primary, or give pg_dump --no-blobs."}
	// ErrRoleAttributes is a Failure that precedes the store's check of the privilege.
	ErrRoleAttributes = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
		Message: "the columns rolsuper, rolcreaterole, rolcreatedb and rolreplication of pg_authid are not the primary's on a replica",
		Hint:    "Read pg_roles or pg_shadow, or read pg_authid on the primary."}
	errRepeatableSample = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
		Message: "TABLESAMPLE with REPEATABLE selects rows by their pages, which differ from the primary's",
		Hint:    "Omit REPEATABLE, or select rows by a hash of their key."}
	errRetainedBound = &pgwire.Error{Code: pgerrcode.SerializationFailure,
		Message: "pg_class still has the bound of a concurrently detached partition, which an older transaction on this replica can read through its parent"}
)

// roleAttributeMembers are the members of selectedCols for the whole row of pg_authid and for the columns of ErrRoleAttributes.
var roleAttributeMembers = []uint32{7, 10, 12, 13, 15}

// traceOptions is the report of slipstream.begin_trace.
type traceOptions struct {
	primaryHasLargeObjects bool
	// boundAttributeNumber is that of pg_class.relpartbound if the snapshot has a retained partition, and otherwise 0.
	boundAttributeNumber uint32
	// hasPlans is set if a plan follows each query tree that runs. Only the plan omits the unused columns of a view.
	hasPlans bool
	// hasCursor is set from the first tree of a DECLARE. PostgreSQL prints it before it expands views and policies.
	hasCursor bool
}

// scanner finds ":relid OID ... :selectedCols (b MEMBER ...)" in one record with a query tree or a plan, without keeping the text.
// The record ends with its context, which quotes the running commands.
type scanner struct {
	*traceOptions
	inspectCommand func(context []byte) uint64
	// context holds the latest text after the tree, if isUtility or hasIDParameter is set. The latter stands for the types xid and cid.
	context                               []byte
	isAfterTree, isCursor, hasIDParameter bool

	isPlan       bool
	token, field []byte
	relationOID  uint32
	// isInSystemView is set if the privileges on relationOID are those of the store's superuser.
	isInSystemView bool
	policies       policyScanner
	// namesIsolation and namesReset are set once the context of a utility statement has matched isolationNamePattern and resetPattern.
	isUtility, namesIsolation, namesReset bool
	// previousToken is in lower case, and only set in a utility statement.
	previousToken []byte
	// selectsTransactionColumn is set if a user table's transaction ID is named, and evaluatesTransactionColumn if an expression has one of any table.
	selectsTransactionColumn, evaluatesTransactionColumn, hasUserRelation bool
}

// scan adds what the next piece of the record shows to found.
func (p *scanner) scan(piece []byte, found *Findings) {
	for _, character := range piece {
		if character == ' ' || character == '\n' || character == '\t' {
			p.finishToken(found)
			maySelect := p.selectsTransactionColumn || p.isPlan && p.hasCursor && p.hasUserRelation // A plan does not mark a policy's columns.
			if maySelect && (p.isPlan && p.evaluatesTransactionColumn || !p.isPlan && !p.hasPlans) {
				found.Failure = errTransactionColumn
			}
		} else if len(p.token) < maxPlanTokenSize {
			p.token = append(p.token, character)
		}
		if p.isAfterTree {
			p.context = append(p.context, character)
		} else if p.policies.trackDepth(character); character == '}' && p.policies.depth == 0 {
			p.isAfterTree = p.isUtility || p.hasIDParameter
		}
	}
	if p.hasIDParameter && recordFieldPattern.Match(p.context) {
		found.Failure = errTransactionColumn
	}
	if p.isUtility && len(p.context) > 0 {
		found.CommandEffects |= p.inspectCommand(p.context)
		found.addAssignedNames(p.context)
		p.namesIsolation = p.namesIsolation || isolationNamePattern.Match(p.context)
		p.namesReset = p.namesReset || resetPattern.Match(p.context)
		found.ResetsIsolation = found.ResetsIsolation || p.namesIsolation && p.namesReset
	}
	p.context = p.context[max(0, len(p.context)-contextOverlap):]
}

func (p *scanner) finishToken(found *Findings) {
	// A member is an attribute number plus 7.
	const cmaxMember, xminMember, wholeRowMember = 2, 5, 7
	const xidOID, cidOID = 28, 29
	const largeObjectOID, largeObjectMetadataOID, classOID, authIDOID, superuserOID = 2613, 2995, 1259, 1260, 10
	token := p.token
	p.token = p.token[:0]
	if p.policies.findTransactionColumn(p.field, token) {
		found.Failure = errTransactionColumn
	}
	switch {
	case len(token) == 0:
		return
	case token[0] == ':':
		p.field = append(p.field[:0], token...)
	case token[0] == '{' && string(p.field) == ":repeatable":
		found.Failure = errRepeatableSample
	case string(p.field) == ":varattno":
		p.evaluatesTransactionColumn = p.evaluatesTransactionColumn || isTransactionAttribute(token)
	case token[0] == 'v' && string(p.field) == ":relkind":
		p.addObject(found, p.relationOID, true)
	case string(p.field) == ":utilityStmt":
		p.isUtility = p.isUtility || token[0] != '<' && !p.isPlan
		if bytes.HasPrefix(token, []byte("{DECLARECURSOR")) {
			p.isCursor, p.hasCursor = true, true
		}
	case p.isUtility:
		lowered := bytes.ToLower(token)
		found.addCommandWords(string(lowered))
		// The context also has "at EXECUTE", and the messages of refused writes, such as "cannot execute PREPARE TRANSACTION".
		found.PreparesStatement = found.PreparesStatement || bytes.Contains(lowered, []byte("prepare")) && string(p.previousToken) != "execute"
		found.ExecutesStatement = found.ExecutesStatement || bytes.Contains(lowered, []byte("execute")) && string(p.previousToken) != "at"
		p.previousToken = lowered
	}
	if token[0] < '0' || token[0] > '9' {
		return
	}
	parseNumber := func() uint32 {
		number, _ := strconv.ParseUint(string(bytes.TrimRight(token, ")")), 10, 32)
		return uint32(number)
	}
	switch string(p.field) {
	case ":funcid", ":opfuncid", ":aggfnoid", ":winfnoid":
		p.addObject(found, parseNumber(), true)
	case ":collOid", ":varcollid", ":paramcollid", ":inputcollid", ":funccolcollations", ":consttype", ":resulttype", ":row_typeid":
		if oid := parseNumber(); oid >= change.FirstUserOID {
			p.addObject(found, oid, false)
		}
	case ":paramtype":
		p.hasIDParameter = p.hasIDParameter || parseNumber() == xidOID || parseNumber() == cidOID
	case ":relid":
		p.relationOID = parseNumber()
		p.hasUserRelation = p.hasUserRelation || p.relationOID >= change.FirstUserOID
		if p.addObject(found, p.relationOID, false); p.isCursor && !p.hasPlans {
			found.UnexpandedOIDs[p.relationOID] = true
		}
		if p.primaryHasLargeObjects && (p.relationOID == largeObjectOID || p.relationOID == largeObjectMetadataOID) {
			found.Failure = errLargeObjects
		}
	case ":checkAsUser":
		p.isInSystemView = parseNumber() == superuserOID
	case ":selectedCols":
		if p.relationOID == authIDOID && !p.isInSystemView && slices.Contains(roleAttributeMembers, parseNumber()) {
			found.Failure = ErrRoleAttributes
		}
		if p.relationOID == classOID && p.boundAttributeNumber != 0 && found.Refusal == nil {
			if member := parseNumber(); member == wholeRowMember || member == wholeRowMember+p.boundAttributeNumber {
				found.Refusal, found.IsTransient = errRetainedBound, true
			}
		}
		if member := parseNumber(); p.relationOID >= change.FirstUserOID && member >= cmaxMember && member <= xminMember {
			p.selectsTransactionColumn = true
		}
	}
}

// isTransactionAttribute reports whether attributeNumber is that of xmin, cmin, xmax or cmax.
func isTransactionAttribute(attributeNumber []byte) bool {
	return attributeNumber[0] == '-' && bytes.ContainsAny(attributeNumber, "2345")
}

// addObject ignores a plan, which also has the partitions and the guards of the tree's tables.
func (p *scanner) addObject(found *Findings, oid uint32, isDefinition bool) {
	if !p.isPlan {
		found.ObjectOIDs[oid] = found.ObjectOIDs[oid] || isDefinition && oid >= change.FirstUserOID
	}
}
