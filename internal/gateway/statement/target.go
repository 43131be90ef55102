package statement

import "strings"

// Target says which server a router with a primary should give a statement. A higher value includes the lower ones.
type Target uint8

// The targets.
const (
	// TargetReplica is a statement whose text shows no need of the primary. A replica can still refuse it.
	TargetReplica Target = iota
	// TargetCatalog describes the server that runs it, so the primary answers it unless that is unreachable.
	TargetCatalog
	TargetPrimary
)

// Routing is what a router needs to know of some statements before it sends them.
type Routing struct {
	// WritingCalls is an input: the references with UseCall of further functions that need the primary.
	WritingCalls map[Reference]bool
	Target       Target
	// NeedsSnapshot is set unless the statements read no data and name no setting of Slipstream, so that any server can run them.
	NeedsSnapshot bool
	// StatementNames are those in PREPARE, EXECUTE and DEALLOCATE.
	StatementNames []string
	// ResetsSession is set by DISCARD and DEALLOCATE ALL.
	ResetsSession bool
	// BeginsTransaction is set by BEGIN and START TRANSACTION.
	BeginsTransaction bool
	// RequestsPrimaryMode is set by a statement that makes its transaction READ WRITE or SERIALIZABLE.
	RequestsPrimaryMode bool
	// UsesDefaultIsolation is set if a query can run outside a block whose BEGIN states an isolation level.
	UsesDefaultIsolation bool
	// isInStatedIsolation is set from such a BEGIN to the end of its block.
	isInStatedIsolation bool
	// ReadsSequenceState is set by currval and lastval.
	ReadsSequenceState bool
}

var (
	// primaryKeywords mark a write or a row lock anywhere in a query.
	primaryKeywords = makeSet("insert update delete merge into")
	// primaryFunctions save the round trip to a replica that would refuse them.
	primaryFunctions = makeSet(`nextval setval currval lastval pg_notify setseed txid_current pg_current_xact_id pg_current_wal_lsn
		pg_current_wal_insert_lsn pg_advisory_lock pg_advisory_lock_shared pg_try_advisory_lock pg_advisory_xact_lock pg_advisory_unlock
		pg_cancel_backend pg_terminate_backend pg_reload_conf`)
	// catalogNames return OIDs or definitions without a relation whose name starts with pg_.
	catalogNames = makeSet("information_schema regclass to_regclass regtype to_regtype pg_get_serial_sequence")
	// constantWords are all the words of a SELECT that reads no data.
	constantWords = makeSet("select pg_catalog set_config true false")
	// standbySettings have fixed values on a replica, from which drivers would take their defaults.
	standbySettings = makeSet("transaction_isolation transaction_read_only default_transaction_read_only in_hot_standby")
)

// Add includes the statements of sql.
func (r *Routing) Add(sql string, dialect Dialect) {
	for s := NewScanner(sql, dialect); s.HasNext(); {
		first, target := s.current, TargetReplica
		if !first.isWord("select") {
			target = r.classifyCommand(s)
		}
		r.UsesDefaultIsolation = r.UsesDefaultIsolation || first.isWord("select") && !r.isInStatedIsolation
		for previous := (token{}); !s.current.endsStatement(); {
			name := s.current
			s.advance()
			r.NeedsSnapshot = r.NeedsSnapshot || strings.HasPrefix(LowerASCII(strings.TrimLeft(name.text[:min(len(name.text), 16)], `'"`)), "slipstream") ||
				first.isWord("select") && name.isIdentifier() && !constantWords[LowerASCII(name.text)]
			switch {
			case name.isIdentifier():
				target = max(target, r.classifyName(previous, name, s.current, first.isWord("show")))
			case name.kind == tokenString && previous.isSymbol('(') && standbySettings[strings.Trim(name.text, "'")]:
				target = max(target, TargetCatalog)
			}
			previous = name
		}
		r.Target = max(r.Target, target)
	}
}

// classifyCommand reads a copy of the scanner.
func (r *Routing) classifyCommand(s Scanner) Target {
	start := s
	command := s.classify()
	r.NeedsSnapshot = r.NeedsSnapshot || command.Kind == Query || command.Kind == Begin
	r.noteModes(&command)
	switch {
	case command.Kind == Refused, command.Command == CommandDo, start.current.isWord("call"), command.HeldCursor != "":
		return TargetPrimary
	case command.Kind == Begin:
		r.BeginsTransaction = true
		if !command.IsReadOnly || command.Serializable {
			return TargetPrimary
		}
	case command.NeedsPrimary(), command.Kind == Setting && strings.Contains(LowerASCII(start.skipStatementText()), "serializable"):
		return TargetPrimary // A later transaction of the same request would have that default level.
	case start.current.isWord("discard"), command.DeallocatesAll:
		r.ResetsSession = true
	case command.Command == CommandPrepare, command.Command == CommandExecute, start.current.isWord("deallocate"):
		r.StatementNames = append(r.StatementNames, command.Name)
	}
	return TargetReplica
}

func (r *Routing) noteModes(command *Statement) {
	r.RequestsPrimaryMode = r.RequestsPrimaryMode || command.NeedsPrimary()
	switch command.Kind {
	case Begin:
		r.isInStatedIsolation = command.HasIsolationLevel
		r.UsesDefaultIsolation = r.UsesDefaultIsolation || !command.HasIsolationLevel
	case Commit, Rollback:
		r.isInStatedIsolation = r.isInStatedIsolation && command.Chain
	case Query:
		r.UsesDefaultIsolation = r.UsesDefaultIsolation || !r.isInStatedIsolation
	}
}

// skipStatementText returns the text from the current token to the end of its statement.
func (s *Scanner) skipStatementText() string {
	offset := s.current.offset
	s.skipStatement()
	return s.input[offset:s.current.offset]
}

func (r *Routing) classifyName(previous, name, next token, isShown bool) Target {
	var buffer [64]byte // A name has at most 63 bytes.
	lowered := buffer[:0]
	for _, character := range []byte(strings.Trim(name.text[:min(len(name.text), len(buffer))], `"`)) {
		lowered = append(lowered, lowerByte(character))
	}
	switch {
	case name.kind == tokenWord && primaryKeywords[string(lowered)] && !previous.isSymbol('.'):
		return TargetPrimary
	case next.isSymbol('(') && (primaryFunctions[string(lowered)] || r.WritingCalls[MakeReference(UseCall, name.text)]):
		r.ReadsSequenceState = r.ReadsSequenceState || string(lowered) == "currval" || string(lowered) == "lastval"
		return TargetPrimary
	case isShown && (standbySettings[string(lowered)] || name.isWord("isolation")), catalogNames[string(lowered)],
		strings.HasPrefix(string(lowered), "pg_") && !next.isSymbol('(') && !next.isSymbol('.') && !previous.isSymbol(':') &&
			!previous.isWord("as"):
		return TargetCatalog
	}
	return TargetReplica
}
