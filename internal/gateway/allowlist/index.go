// Package allowlist decides whether a replica gives a statement the same result as the primary.
//
// It lists what is safe. A statement has no Needs only if everything that it can reach, through views, policies, routines,
// operators, casts and domains, and in any branch, is one of these:
//
//   - a relation or type that is not built in, without its system columns;
//   - a built-in function that is IMMUTABLE and has no reg* type, or is in portableFunctions;
//   - a function in C that is not VOLATILE;
//   - a routine in SQL or PL/pgSQL that has only queries.
//
// A stored query tree has OIDs. A name in a text stands for all objects that have it, so an error is on the side of the primary.
package allowlist

import (
	"slipstream/internal/gateway/statement"
)

// Needs is a set of reasons why the result of a statement depends on its server.
type Needs uint8

// The reasons. A router receives their values, so they must not change.
const (
	// MayWrite is also set for anything volatile or unknown.
	MayWrite Needs = 1 << iota
	// DescribesServer is set by catalogs, OIDs and the server's parameters, for which a replica has answers of its own.
	DescribesServer
	// ReadsRowLocation is set by ctid.
	ReadsRowLocation
	// ReadsPosition is set by slipstream.position, which only a replica has.
	ReadsPosition
	// ReadsClientAddress is set by inet_client_addr, and HasAddressPolicy instead if a policy calls that.
	ReadsClientAddress
	HasAddressPolicy
	// FailsInRecovery is set by a function that the primary allows in a READ ONLY transaction, but a standby does not.
	FailsInRecovery
)

// Table has the Needs of the references that have any.
type Table map[statement.Reference]Needs

// GetNeeds returns the union of the Needs of references.
func (t Table) GetNeeds(references []statement.Reference) (needs Needs) {
	for _, reference := range references {
		needs |= t[reference]
	}
	return needs
}

// Index is the allowlist for one revision of a store's catalogs.
type Index struct {
	CatalogRevision uint64
	// Shortcuts is the part of table that a router needs: the calls that may write, and the readers of the client's address.
	Shortcuts Table
	table     Table
	builtins  *builtins
	// nonASCIINeeds is the union for the names whose hash depends on the encoding.
	nonASCIINeeds Needs
}

// GetNeeds takes the references of a statement. isConverted is set if the client's encoding is not the database's.
func (i *Index) GetNeeds(references []statement.Reference, isConverted bool) (needs Needs) {
	for _, reference := range references {
		needs |= i.table[reference] | i.builtins.getSettingNeeds(reference)
		if isConverted && reference == statement.MarkNonASCII {
			needs |= i.nonASCIINeeds
		}
	}
	return needs
}

// GetInformationSchemaNeeds returns the further Needs of references if information_schema is in the search path.
func (i *Index) GetInformationSchemaNeeds(references []statement.Reference) Needs {
	return i.builtins.informationSchema.GetNeeds(references)
}

// edgeKind says which Needs of a used object its user gets.
type edgeKind uint8

const (
	edgePlain edgeKind = iota
	edgeReadPolicy
	// edgeWritePolicy is a policy that no SELECT evaluates.
	edgeWritePolicy
)

func (k edgeKind) convertNeeds(needs Needs) Needs {
	if k != edgePlain && needs&ReadsClientAddress != 0 {
		needs = needs&^ReadsClientAddress | HasAddressPolicy
	}
	if k == edgeWritePolicy {
		return needs & HasAddressPolicy
	}
	return needs
}

type edge struct {
	user statement.Reference
	kind edgeKind
}

// graph keeps table closed under its edges: a user has the Needs of everything that it uses.
type graph struct {
	table    Table
	users    map[statement.Reference][]edge
	builtins *builtins
	// nonASCIINames are those of addName.
	nonASCIINames []statement.Reference
}

func (g *graph) addNeeds(reference statement.Reference, needs Needs) {
	if needs&^g.table[reference] == 0 {
		return
	}
	g.table[reference] |= needs
	for pending := []statement.Reference{reference}; len(pending) > 0; pending = pending[1:] {
		for _, next := range g.users[pending[0]] {
			if added := next.kind.convertNeeds(g.table[pending[0]]); added&^g.table[next.user] != 0 {
				g.table[next.user] |= added
				pending = append(pending, next.user)
			}
		}
	}
}

func (g *graph) addEdge(user, used statement.Reference, kind edgeKind) {
	g.users[used] = append(g.users[used], edge{user, kind})
	g.addNeeds(user, kind.convertNeeds(g.table[used]|g.builtins.getSettingNeeds(used)))
}

// addName lets a text reach the object with oid by a use of name.
func (g *graph) addName(use statement.Use, name string, oid uint32) {
	reference := statement.MakeReference(use, name)
	if statement.HasNonASCII(name) {
		g.nonASCIINames = append(g.nonASCIINames, reference)
	}
	g.addEdge(reference, statement.MakeOIDReference(oid), edgePlain)
}

func (g *graph) buildIndex(catalogRevision uint64) *Index {
	index := &Index{CatalogRevision: catalogRevision, Shortcuts: Table{}, table: Table{}, builtins: g.builtins,
		nonASCIINeeds: g.table.GetNeeds(g.nonASCIINames)}
	for reference, needs := range g.table {
		if reference.GetUse() == statement.UseOID {
			continue
		}
		index.table[reference] = needs
		if reference.GetUse() == statement.UseCall && needs&MayWrite != 0 || needs&(ReadsClientAddress|HasAddressPolicy) != 0 {
			index.Shortcuts[reference] = needs
		}
	}
	return index
}
