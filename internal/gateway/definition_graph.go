package gateway

import (
	"slices"
	"strings"

	"slipstream/internal/gateway/statement"
)

// implicitWord stands for the name of a definition that a statement can use without a word.
const implicitWord statement.TokenHash = 0

// getNameWord returns a word that every statement with name has.
func getNameWord(name string) statement.TokenHash {
	if words := statement.AppendWords(nil, name); len(words) > 0 {
		return words[0]
	}
	return implicitWord
}

// commonReservedWords are reserved in every version of PostgreSQL.
var commonReservedWords = strings.Fields("all case check column default desc end from group limit offset order select table to user when where")

// getNameToken is getNameWord, but more selective for a name that needs quotes or has no word.
func getNameToken(name string) statement.TokenHash {
	word := getNameWord(name)
	switch leading, size := statement.HashLeadingRun(name); {
	case size > 0 && (name[0] <= '9' || name != statement.LowerASCII(name) || strings.ContainsAny(name, " -") || slices.Contains(commonReservedWords, name)):
		return leading.ToQuoted()
	case word == implicitWord && name != "" && name[0] >= 0x80:
		return statement.NonASCIIToken
	}
	if syntheticToken, hasSymbol := statement.GetSymbolToken(name); hasSymbol && word == implicitWord {
		return syntheticToken
	}
	return word
}

// definitionGraph holds the store's definitions by their name's word and by their owner's OID.
type definitionGraph struct {
	byWord   map[statement.TokenHash][]*definitionNode
	byOwner  map[uint32][]*definitionNode
	hasToken map[statement.TokenHash]bool
	// checkedDomainWords are those of the domains with a constraint that uses another definition.
	checkedDomainWords []statement.TokenHash
}

type definitionNode struct {
	nameWord, nameToken statement.TokenHash
	definitionBody
}

func buildDefinitionGraph(bodies map[definitionVersion]definitionBody) definitionGraph {
	graph := definitionGraph{byWord: map[statement.TokenHash][]*definitionNode{}, byOwner: map[uint32][]*definitionNode{}, hasToken: map[statement.TokenHash]bool{}}
	for version, body := range bodies {
		node := &definitionNode{getNameWord(version.Name), getNameToken(version.Name), body}
		graph.hasToken[node.nameToken] = true
		graph.byWord[node.nameWord] = append(graph.byWord[node.nameWord], node)
		graph.byOwner[version.OwnerOID] = append(graph.byOwner[version.OwnerOID], node)
		if body.isDomainCheck && slices.ContainsFunc(body.referencedOIDs, func(oid uint32) bool { return oid != version.OwnerOID }) {
			graph.checkedDomainWords = append(graph.checkedDomainWords, node.nameWord)
		}
	}
	return graph
}

// canReach reports whether a statement with words can use a name whose word is in targets.
func (g definitionGraph) canReach(words []statement.TokenHash, targets map[statement.TokenHash]bool) bool {
	pending := []*definitionNode{{definitionBody: definitionBody{words: append([]statement.TokenHash{implicitWord}, words...)}}}
	isVisited := map[*definitionNode]bool{}
	for len(pending) > 0 && len(targets) > 0 {
		node := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; isVisited[node] {
			continue
		}
		if isVisited[node] = true; targets[node.nameWord] {
			return true
		}
		for _, word := range node.words {
			if targets[word] {
				return true
			}
			pending = append(pending, g.byWord[word]...)
		}
		for _, oid := range node.referencedOIDs {
			if slices.ContainsFunc(g.byOwner[oid], func(referenced *definitionNode) bool {
				return targets[referenced.nameToken] && referenced.nameToken != node.nameToken // A view depends on itself.
			}) {
				return true
			}
			pending = append(pending, g.byOwner[oid]...)
		}
	}
	return false
}

// canReachText reports whether text has words, and a statement with words can reach each of them.
// With needsConstant, only those in string constants count.
func (g definitionGraph) canReachText(words []statement.TokenHash, text string, needsConstant bool) bool {
	required := statement.AppendWords(nil, text)
	for index := 0; needsConstant && index < len(required); index++ {
		required[index] = required[index].ToConstant()
	}
	return len(required) > 0 && !slices.ContainsFunc(required, func(word statement.TokenHash) bool {
		return !g.canReach(words, map[statement.TokenHash]bool{word: true})
	})
}
