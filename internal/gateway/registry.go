package gateway

import (
	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

const (
	// maxRegistrySize bounds what the gateway remembers of one session's statements, and of its portals.
	maxRegistrySize = 8<<20 + maxAnalysisTextSize
	// entrySize approximates the memory of an entry apart from its text.
	entrySize = 300
)

// preparedStatement is what the gateway remembers of a client's Parse or PREPARE.
type preparedStatement struct {
	statement.Statement
	// parameterTypes is the end of the Parse message, if Text is kept.
	parameterTypes string
	analysis       analysis
	// analysisRequirements is nil unless the statement was analyzed separately from its execution.
	analysisRequirements *queryRequirements
	// isFromSQL is set if PREPARE created the statement. Text, if it is kept, is then what follows the name.
	isFromSQL bool
	// source is the Parse or Query message that created the statement, if the client is a router.
	source    string
	signature routerlink.Signature
	settings  routerlink.Settings
}

func (p *preparedStatement) getSize() int {
	return entrySize + len(p.Text) + 4*len(p.Words) + 8*len(p.References) + len(p.Name) + len(p.CopyTable) + len(p.Definition) + len(p.parameterTypes) + measureAssignments(p.Assignments)
}

// portal is what the gateway remembers of a client's Bind.
type portal struct {
	prepared    *preparedStatement
	assignments []statement.Assignment
	// arguments is the end of the Bind message of a Setting or Session.
	arguments string
	// block is where the store has the portal of such a statement, and fetchedRowCount is the sum of its row limits.
	block           *block
	fetchedRowCount int
}

func (p portal) getSize() int {
	return p.prepared.getSize() + len(p.arguments) + measureAssignments(p.assignments)
}

func measureAssignments(assignments []statement.Assignment) (size int) {
	for _, assignment := range assignments {
		size += entrySize + len(assignment.Name.Value) + len(assignment.Value.Value)
	}
	return size
}

// unknownStatement stands for a statement that the registry lacks.
var unknownStatement = makeSQLStatement(nil, 0, true)

func truncateName(name string) string { return name[:min(len(name), pgwire.MaxNameSize)] }

func (s *session) findStatement(name []byte) *preparedStatement {
	if prepared, ok := s.statements.entries[string(name)]; ok {
		return prepared
	}
	return unknownStatement
}

// findPortal takes an unknown portal for a cursor.
func (s *session) findPortal(name []byte) portal {
	if found, ok := s.portals.entries[string(name)]; ok {
		return found
	}
	fetch := statement.Statement{Kind: statement.Query, Command: statement.CommandFetch, HasEffects: true, Name: string(name)}
	return portal{prepared: &preparedStatement{Statement: fetch}}
}

// setStatement removes the statement if prepared is nil.
func (s *session) setStatement(name string, prepared *preparedStatement) {
	if prepared == nil {
		s.statements.remove(name)
	} else {
		s.statements.set(name, prepared)
	}
}

// registry holds a session's statements or portals by name, and their total size.
type registry[Entry interface{ getSize() int }] struct {
	entries map[string]Entry
	size    int
	// changedNames, unless it is nil, collects the names that have been set or removed, except the empty one.
	changedNames map[string]bool
}

func (r *registry[Entry]) checkCapacity(added Entry) *pgwire.Error {
	if r.size+added.getSize() > maxRegistrySize {
		return pgwire.NewError(pgerrcode.ProgramLimitExceeded, "the session's prepared statements or portals exceed %d bytes in the gateway", maxRegistrySize)
	}
	return nil
}

func (r *registry[Entry]) set(name string, entry Entry) {
	if previous, ok := r.entries[name]; ok {
		r.size -= previous.getSize()
	} else if r.entries == nil {
		r.entries = make(map[string]Entry)
	}
	r.entries[name] = entry
	r.noteChange(name)
	r.size += entry.getSize()
}

func (r *registry[Entry]) remove(name string) {
	if previous, ok := r.entries[name]; ok {
		r.size -= previous.getSize()
		delete(r.entries, name)
		r.noteChange(name)
	}
}

func (r *registry[Entry]) noteChange(name string) {
	if r.changedNames != nil && name != "" {
		r.changedNames[name] = true
	}
}

func (r *registry[Entry]) removeAll() {
	if r.changedNames != nil {
		for name := range r.entries {
			r.noteChange(name)
		}
	}
	clear(r.entries)
	r.size = 0
}
