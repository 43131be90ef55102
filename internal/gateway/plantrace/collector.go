package plantrace

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/postgres/serverlog"
)

var (
	errNotification = pgwire.NewError(pgerrcode.ReadOnlySQLTransaction, "cannot execute LISTEN or NOTIFY on a replica")
	errClientCall   = pgwire.NewError(pgerrcode.FeatureNotSupported, "the query calls a function that is reserved for the replica's checks")
	errLostRecords  = &pgwire.Error{Code: pgerrcode.InsufficientResources,
		Message: "the replica cannot check the query, because it lacked the memory for the store's trace", Hint: "Retry the transaction."}
)

// Findings summarizes the records of a backend between two calls of slipstream.end_trace.
type Findings struct {
	// MarkCount is the number of those calls that precede the records.
	MarkCount uint64
	// Refusal is the first report of slipstream.raise_refusal, or errRetainedBound. Its message is in the database's encoding.
	Refusal *pgwire.Error
	// IsTransient is set if a newer snapshot can end Refusal.
	IsTransient bool
	// Failure is set for something that the store has run although a replica refuses it.
	Failure *pgwire.Error
	// Assignments holds the values of the reported calls of set_config, by lower-case name. A reset has none.
	Assignments map[string]string
	// AssignedNames holds the names of all those calls, and the text that may be the name in a traced SET or RESET.
	AssignedNames map[string]bool
	// ResetsIsolation is set by a reset of a transaction mode.
	ResetsIsolation bool
	// ReadsClientAddress and ReadsClientPort are set if a cached plan may have got that value as a constant.
	ReadsClientAddress, ReadsClientPort bool
	// PreparesStatement and ExecutesStatement are set if a traced utility statement may be PREPARE or EXECUTE.
	PreparesStatement, ExecutesStatement bool
	// ObjectOIDs holds the relations, functions, added collations and added target types of the query trees. The value is true for a view or function that is not built in.
	ObjectOIDs map[uint32]bool
	// UnexpandedOIDs holds the relations of the cursors whose views and policies show in neither a tree nor a plan.
	UnexpandedOIDs map[uint32]bool
	// CommandWords holds the words of the traced utility statements, and the built-in parameters in set_config.
	CommandWords map[statement.TokenHash]bool
	// CommandEffects is the union of the results of Collector.InspectCommand for them.
	CommandEffects uint64
}

func (f *Findings) addCommandWords(text string) {
	for _, word := range statement.AppendNameTokens(statement.AppendWords(nil, text), text) {
		f.CommandWords[word] = true
	}
}

// assignedNamePattern matches SET or RESET in the context of a record, up to the value or the end of the quoted command.
var assignedNamePattern = regexp.MustCompile(`(?is)\b(?:re)?set\b(?:\s+(?:session|local)\s)?(.*?)(?:=|;|\s(?:to|from)\b|"\n|$)`)

func (f *Findings) addAssignedNames(context []byte) {
	for _, match := range assignedNamePattern.FindAllSubmatch(context, -1) {
		name := statement.LowerASCII(strings.ReplaceAll(strings.TrimSpace(string(match[1])), `"`, ""))
		if strings.Contains(name, "/*") || strings.Contains(name, "--") || strings.Contains(name, "&") {
			name += "." // A comment or an escape can hide the period of a custom name.
		}
		f.AssignedNames[name] = true
	}
}

// Collector turns the records of one backend into Findings.
type Collector struct {
	// TraceKey ends each report that starts or ends a trace or announces a call of the gateway, unless a client has caused it.
	TraceKey string
	// IsStricter reports whether an earlier value of the setting name takes precedence over a later one.
	IsStricter func(name, earlier, later string) bool
	// InspectCommand returns a bit set for a text that quotes a utility statement.
	InspectCommand func(text []byte) uint64

	markCount uint64
	// options is nil outside a trace, and scanner outside a traced record.
	options *traceOptions
	scanner *scanner
	pending []*Findings
}

// Take returns the findings since its last call, and the number of marks so far. The first element can continue an earlier one.
func (c *Collector) Take() (findings []*Findings, markCount uint64) {
	findings, c.pending = c.pending, nil
	return findings, c.markCount
}

func (c *Collector) getFindings() *Findings {
	if len(c.pending) == 0 || c.pending[len(c.pending)-1].MarkCount != c.markCount {
		c.pending = append(c.pending, &Findings{
			MarkCount: c.markCount, Assignments: map[string]string{}, AssignedNames: map[string]bool{},
			ObjectOIDs: map[uint32]bool{}, UnexpandedOIDs: map[uint32]bool{}, CommandWords: map[statement.TokenHash]bool{},
		})
	}
	return c.pending[len(c.pending)-1]
}

// Consume takes the next fragment.
func (c *Collector) Consume(fragment serverlog.Fragment) {
	switch fragment.Kind {
	case serverlog.KindReport:
		c.consumeReport(fragment.Code, string(fragment.Text))
	case serverlog.KindQueryTree, serverlog.KindPlan:
		if c.scanner = nil; c.options != nil {
			c.scanner = &scanner{traceOptions: c.options, inspectCommand: c.InspectCommand, isPlan: fragment.Kind == serverlog.KindPlan}
		}
	case serverlog.KindText:
		if c.scanner != nil {
			c.scanner.scan(fragment.Text, c.getFindings())
		}
	case serverlog.KindNotification:
		c.getFindings().Failure = errNotification
	case serverlog.KindLoss:
		found := c.getFindings()
		found.Failure, found.ReadsClientAddress, found.ReadsClientPort, c.scanner = errLostRecords, true, true, nil
	}
}

// consumeReport reads what the store's functions write with RAISE LOG: a kind, a boolean and a text, separated by spaces.
// They give it a SQLSTATE, which a text that a user's function logs does not have.
func (c *Collector) consumeReport(code, report string) {
	if code == pgerrcode.SuccessfulCompletion {
		return
	}
	report, hasKey := strings.CutSuffix(report, " "+c.TraceKey)
	kind, report, _ := strings.Cut(report, " ")
	if (kind == "mark" || kind == "trace" || kind == "call") && !hasKey {
		c.getFindings().Failure = errClientCall
		return
	}
	flag, text, _ := strings.Cut(report, " ")
	switch isSet := flag == "t"; kind {
	case "mark":
		c.markCount, c.options = c.markCount+1, nil
	case "trace":
		largeObjectFlag, text, _ := strings.Cut(text, " ")
		boundNumber, _ := strconv.ParseUint(text, 10, 16)
		c.options = &traceOptions{hasPlans: isSet, primaryHasLargeObjects: largeObjectFlag == "t", boundAttributeNumber: uint32(boundNumber)}
	case "assignment":
		name, value, _ := strings.Cut(text, "=")
		c.addAssignment(statement.LowerASCII(name), value, isSet)
	case "client":
		found := c.getFindings()
		found.ReadsClientAddress, found.ReadsClientPort = found.ReadsClientAddress || !isSet, found.ReadsClientPort || isSet
	case "refusal":
		if found := c.getFindings(); found.Refusal == nil {
			found.Refusal, found.IsTransient = &pgwire.Error{Code: code, Message: text}, isSet
		}
	}
}

func (c *Collector) addAssignment(name, value string, isReset bool) {
	found := c.getFindings()
	if found.AssignedNames[name] = true; !strings.Contains(name, ".") {
		found.addCommandWords(name)
		if isReset {
			value = "default"
		}
		found.CommandEffects |= c.InspectCommand([]byte("set " + name + " to " + value))
	}
	if earlier, isAssigned := found.Assignments[name]; isReset {
		found.ResetsIsolation = found.ResetsIsolation || statement.IsTransactionMode(name)
	} else if !isAssigned || !c.IsStricter(name, earlier, value) {
		found.Assignments[name] = value
	}
}
