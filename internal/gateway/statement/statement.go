// Package statement splits SQL into statements and classifies them for the gateway.
//
// It is a lexer with a few grammar rules, not a parser. Classification is an allowlist of leading
// keywords, which no session setting can make the store read differently. The gateway sends each
// statement in a form that the store cannot execute as two, so a disagreement about where a
// string ends causes a syntax error and never an unclassified command.
package statement

import (
	"fmt"
	"strings"
)

// Kind says how the gateway executes a statement.
type Kind uint8

// The store receives the first three kinds as they are. The gateway executes the others itself.
const (
	// Query can read data, and so needs a snapshot.
	Query Kind = iota
	// Setting only changes settings: SET, RESET, or a SELECT of nothing but set_config calls.
	Setting
	// Session reads no data and has no transactional effect, such as SHOW or DEALLOCATE.
	Session

	Empty
	Begin
	Commit
	Rollback
	// Savepoint is SAVEPOINT or RELEASE.
	Savepoint
	RollbackToSavepoint
	// SetTransactionMode requests an isolation level or access mode. It is accepted and has no effect.
	SetTransactionMode
	ImportSnapshot
	DiscardAll
	Refused
)

// IsForwarded reports whether the store receives statements of this kind as they are.
func (k Kind) IsForwarded() bool { return k <= Session }

// Command distinguishes the queries that use or change the session's prepared statements and cursors.
type Command uint8

// The commands of a Query.
const (
	CommandOther Command = iota
	CommandPrepare
	// CommandExecute includes EXPLAIN EXECUTE.
	CommandExecute
	CommandDeclare
	// CommandFetch includes MOVE.
	CommandFetch
	CommandDo
)

// Statement is one classified statement.
type Statement struct {
	Kind    Kind
	Command Command
	// Text is the statement without its terminator. It differs from the input if IsRewritten is set.
	Text        string
	IsRewritten bool
	// Offset is the index of Text in the input.
	Offset int
	// Tag is the command tag of a statement that is not forwarded.
	Tag string

	// HasEffects is set for a Query that may change the session: any but a SELECT or COPY that
	// calls only well-known built-in functions.
	HasEffects bool
	// ReadsSystemRelation is set for a Query that may read a statistics view, which is fixed per transaction.
	ReadsSystemRelation bool
	// TakesNoSnapshot is set for SET, RESET and SHOW, which can precede the import of a snapshot.
	TakesNoSnapshot bool
	// Words holds the words of a Query.
	Words []TokenHash
	// References is the result of ListReferences, if the dialect asks for it.
	References []Reference
	// CodeCommands is the result of FindCommands for a Query.
	CodeCommands CodeCommands
	// HidesNames is set for a Query that may spell a name with escapes, so that Words lacks it.
	HidesNames bool
	// IdentifierHash is equal for two queries with the same sequence of identifiers and keywords.
	IdentifierHash uint64
	// SoleCall is the word of the function or procedure if a Query is nothing but one call of it on constants and parameters.
	SoleCall TokenHash
	// SetsOnlySession is that function's result for the code of a DO block.
	SetsOnlySession bool
	// IsRepeatable is set for a Setting or Session that returns rows. Its portal can be opened again in another block.
	IsRepeatable bool
	// CopyTable is the table of COPY ... TO, as written.
	CopyTable string
	// HeldCursor is the name, as written, of a WITH HOLD cursor whose declaration was rewritten.
	HeldCursor string
	// Definition is what follows the name in PREPARE, if it may have parameters.
	Definition string
	// Assignments lists the settings that the statement visibly changes.
	Assignments []Assignment

	// Chain is set by AND CHAIN.
	Chain bool
	// Modes are those of Begin or SetTransactionMode.
	Modes
	// Name is the snapshot of ImportSnapshot, the prepared statement of PREPARE, EXECUTE or DEALLOCATE,
	// or the cursor of DECLARE, FETCH or MOVE. It is empty if unknown.
	Name           string
	DeallocatesAll bool

	// RefusalCode and RefusalMessage are the SQLSTATE and message of a Refused statement.
	RefusalCode, RefusalMessage string
	// ModifiesRows is set for INSERT, UPDATE, DELETE and MERGE, which can have parameters and result columns.
	ModifiesRows bool
}

// Scanner returns the statements of a query string in order.
type Scanner struct {
	lexer
	// settingName is the name in the latest SET, RESET or SHOW, and its offsets.
	settingName struct {
		value      string
		start, end int
	}
}

// Dialect describes the session in which the statements run.
type Dialect struct {
	// BackslashEscapes is set when standard_conforming_strings is off.
	BackslashEscapes bool
	Encoding         Encoding
	// ListsReferences makes a Scanner set Statement.References.
	ListsReferences bool
}

// NewScanner returns a Scanner for sql.
func NewScanner(sql string, dialect Dialect) Scanner {
	scanner := Scanner{lexer: lexer{input: sql, masked: dialect.Encoding.maskTrailBytes(sql), dialect: dialect}}
	scanner.advance()
	return scanner
}

// HasNext reports whether a non-empty statement remains.
func (s *Scanner) HasNext() bool {
	for s.current.isSymbol(';') {
		s.advance()
	}
	return s.current.kind != tokenEnd
}

// Next returns the next statement, or one of kind Empty if none remains.
func (s *Scanner) Next() Statement {
	if !s.HasNext() {
		return Statement{Kind: Empty}
	}
	offset := s.current.offset
	if s.previousEnd == 0 {
		offset = 0 // Leading comments stay visible in pg_stat_activity.
	}
	statement := s.classify()
	s.skipStatement()
	statement.Offset = offset
	if !statement.IsRewritten {
		statement.Text = s.input[offset:s.current.offset]
	}
	if statement.TakesNoSnapshot {
		s.renameSetting(&statement, offset)
	}
	if s.dialect.ListsReferences && statement.Kind.IsForwarded() {
		statement.References = ListReferences(s.input[offset:s.current.offset], TextStatement, s.dialect)
	}
	if statement.Kind == Query {
		text := s.masked[offset:s.current.offset]
		hasClientParameters := statement.Command != CommandPrepare && statement.Command != CommandDo
		statement.Words = CompactWords(appendNameTokens(AppendWords(make([]TokenHash, 0, 16), text), text, hasClientParameters))
		statement.Words = append(statement.Words, ListPrivilegeTokens(text, statement.Words)...)
		if statement.ReadsSystemRelation {
			statement.Words = appendTypeLookupTokens(statement.Words, text)
		}
		if statement.Command == CommandPrepare {
			statement.CodeCommands = s.dialect.FindPreparedCommands(s.input[offset:s.current.offset])
		} else if FindPossibleCommands(statement.Words) != 0 {
			statement.CodeCommands = FindCommands(s.input[offset:s.current.offset], s.dialect)
		}
	}
	return statement
}

// ConvertToQuery makes a statement a Query with effects. A Refused one keeps its RefusalCode.
func (s *Statement) ConvertToQuery() {
	wasQuery := s.Kind == Query
	s.SoleCall, s.SetsOnlySession = 0, false
	if !wasQuery {
		s.Kind, s.Name, s.Words = Query, "", CompactWords(AppendNameTokens(AppendWords(nil, s.Text), s.Text))
		s.CodeCommands = FindPossibleCommands(s.Words)
	}
	s.HasEffects, s.HidesNames, s.TakesNoSnapshot, s.IsRepeatable = true, s.HidesNames || !wasQuery, false, false
}

func (s *Scanner) classify() Statement {
	if s.current.isSymbol('(') {
		return s.scanQuery(Statement{})
	}
	if s.current.kind != tokenWord {
		return s.refuseSyntax()
	}
	if s.current.isWord("select") {
		s.advance()
		if statement, ok := s.classifySettingsSelect(); ok {
			return statement
		}
		return s.scanQuery(Statement{SoleCall: s.findSoleCall()})
	}
	atKeyword := *s
	keyword := LowerASCII(s.current.text)
	s.advance()
	switch keyword {
	case "with", "values", "table":
		return s.scanQuery(Statement{})
	case "declare":
		return s.classifyDeclare()
	case "explain":
		return s.classifyExplain()
	case "execute":
		return s.scanNamedCommand(CommandExecute)
	case "fetch", "move":
		return s.classifyFetch()
	case "do":
		code, _ := s.current.decode()
		return s.scanQuery(Statement{Command: CommandDo, HasEffects: true, SetsOnlySession: SetsOnlySession(code)})
	case "call":
		return s.scanQuery(Statement{HasEffects: true, SoleCall: s.findSoleCall()})
	case "prepare":
		if lookahead := *s; lookahead.acceptWords("transaction") && !lookahead.current.isWord("as") && !lookahead.current.isSymbol('(') {
			return refuseWrite("PREPARE TRANSACTION")
		}
		return s.classifyPrepare()
	case "copy":
		return s.classifyCopy()
	case "lock":
		return s.classifyLock()
	case "set":
		return s.classifySet()
	case "reset":
		return s.classifyReset()
	case "show":
		return s.classifyShow()
	case "close", "unlisten":
		return Statement{Kind: Session}
	case "deallocate":
		s.acceptWords("prepare")
		name, _ := s.current.decode()
		return Statement{Kind: Session, Name: name, DeallocatesAll: s.current.isWord("all")}
	case "discard":
		if s.acceptWords("all") {
			return s.expectEnd(Statement{Kind: DiscardAll, Tag: "DISCARD ALL"})
		}
		return Statement{Kind: Session}
	case "begin":
		s.skipTransactionKeyword()
		return s.classifyModes(Statement{Kind: Begin, Tag: "BEGIN"})
	case "start":
		if !s.acceptWords("transaction") {
			return s.refuseSyntax()
		}
		return s.classifyModes(Statement{Kind: Begin, Tag: "START TRANSACTION"})
	case "commit", "end":
		return s.classifyEnd(Statement{Kind: Commit, Tag: "COMMIT"})
	case "rollback", "abort":
		return s.classifyEnd(Statement{Kind: Rollback, Tag: "ROLLBACK"})
	case "savepoint", "release":
		return Statement{Kind: Savepoint, Tag: strings.ToUpper(keyword)}
	case "insert", "update", "delete", "merge":
		refused := refuseWrite(strings.ToUpper(keyword))
		refused.ModifiesRows = true
		return refused
	case "truncate", "create", "alter", "drop", "grant", "revoke", "comment",
		"security", "import", "reassign", "refresh", "reindex", "cluster", "repack", "vacuum", "analyze", "analyse",
		"checkpoint", "listen", "notify", "load":
		return refuseWrite(strings.ToUpper(keyword))
	default:
		return atKeyword.refuseSyntax()
	}
}

// scanNamedCommand reads the rest of a command, which starts with the name of its prepared statement or cursor.
func (s *Scanner) scanNamedCommand(command Command) Statement {
	name, _ := s.current.decode()
	if lookahead := *s; lookahead.acceptWords("u") && lookahead.current.isSymbol('&') {
		name = ""
	}
	return s.scanQuery(Statement{Command: command, HasEffects: true, Name: name})
}

// classifyPrepare reads what follows PREPARE.
func (s *Scanner) classifyPrepare() Statement {
	afterName := *s
	afterName.advance()
	statement := s.scanNamedCommand(CommandPrepare)
	s.skipStatement()
	if definition := s.input[min(afterName.current.offset, s.current.offset):s.current.offset]; strings.Contains(definition, "$") {
		statement.Definition = strings.Clone(definition)
	}
	return statement
}

// classifyExplain reads what follows EXPLAIN.
func (s *Scanner) classifyExplain() Statement {
	lookahead := *s
	if lookahead.current.isSymbol('(') {
		lookahead.scanTokens(Statement{}, true)
	}
	_ = lookahead.acceptWords("analyze") || lookahead.acceptWords("analyse")
	if lookahead.acceptWords("verbose"); lookahead.acceptWords("execute") {
		*s = lookahead
		return s.scanNamedCommand(CommandExecute)
	}
	return s.scanQuery(Statement{HasEffects: true})
}

const writeRefusalCode = "25006"

func refuseWrite(command string) Statement {
	return Statement{Kind: Refused, RefusalCode: writeRefusalCode, RefusalMessage: "cannot execute " + command + " in a read-only transaction on a replica"}
}

func (s *Scanner) refuseSyntax() Statement {
	message := "syntax error at end of input"
	if !s.current.endsStatement() {
		message = fmt.Sprintf(`syntax error at or near "%.64s"`, s.current.text)
	}
	return Statement{Kind: Refused, RefusalCode: "42601", RefusalMessage: message}
}

func (s *Scanner) expectEnd(statement Statement) Statement {
	if !s.current.endsStatement() {
		return s.refuseSyntax()
	}
	return statement
}

func (s *Scanner) skipTransactionKeyword() {
	_ = s.acceptWords("work") || s.acceptWords("transaction")
}

// classifyModes reads a list of transaction modes.
func (s *Scanner) classifyModes(statement Statement) Statement {
	for needsMode := false; needsMode || !s.current.endsStatement(); needsMode = s.acceptSymbol(',') {
		switch {
		case s.acceptWords("isolation", "level", "serializable"):
			statement.HasIsolationLevel, statement.Serializable = true, true
		case s.acceptWords("isolation", "level", "repeatable", "read"),
			s.acceptWords("isolation", "level", "read", "committed"),
			s.acceptWords("isolation", "level", "read", "uncommitted"):
			statement.HasIsolationLevel, statement.Serializable = true, false
		case s.acceptWords("read", "only"):
			statement.IsReadOnly, statement.IsReadWrite = true, false
		case s.acceptWords("read", "write"):
			statement.IsReadOnly, statement.IsReadWrite = false, true
		case s.acceptWords("deferrable"), s.acceptWords("not", "deferrable"):
		default:
			return s.refuseSyntax()
		}
	}
	return statement
}

// classifyEnd reads what follows COMMIT or ROLLBACK.
func (s *Scanner) classifyEnd(statement Statement) Statement {
	if s.current.isWord("prepared") {
		return refuseWrite(statement.Tag + " PREPARED")
	}
	s.skipTransactionKeyword()
	if statement.Kind == Rollback && s.current.isWord("to") {
		return Statement{Kind: RollbackToSavepoint, Tag: statement.Tag}
	}
	if !s.acceptWords("and", "no", "chain") {
		statement.Chain = s.acceptWords("and", "chain")
	}
	return s.expectEnd(statement)
}

// classifyLock accepts only the mode that every query takes anyway.
func (s *Scanner) classifyLock() Statement {
	for ; !s.current.endsStatement(); s.advance() {
		if s.acceptWords("in", "access", "share", "mode") {
			s.acceptWords("nowait")
			return s.expectEnd(Statement{Kind: Query, HasEffects: true})
		}
	}
	return refuseWrite("LOCK TABLE in a mode other than ACCESS SHARE")
}

// classifyCopy accepts only COPY ... TO STDOUT.
func (s *Scanner) classifyCopy() Statement {
	var statement Statement
	if !s.current.isSymbol('(') {
		s.acceptWords("binary")
		start := s.current.offset
		if s.acceptName() == "" {
			return s.refuseSyntax()
		}
		statement.CopyTable = strings.Clone(s.input[start:s.previousEnd])
	}
	if s.current.isSymbol('(') {
		statement = s.scanTokens(statement, true)
	}
	switch {
	case s.current.isWord("from"):
		return refuseWrite("COPY FROM")
	case !s.acceptWords("to"):
		return s.refuseSyntax()
	case !s.current.isWord("stdout"):
		return refuseWrite("COPY TO a file or program")
	}
	return statement
}
