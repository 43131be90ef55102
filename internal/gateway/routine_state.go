package gateway

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/gateway/statement"
)

// stateEffects is the set of things that a definition can leave in a backend, which matter when a router passes that to another session.
type stateEffects uint16

const (
	seedsGenerator stateEffects = 1 << iota
	// runsNativeCode is set by a volatile function in C, which can assign a parameter without a report, or keep anything in its library.
	runsNativeCode
	// callsImmutableFunction is set by a function that is not built in, and whose result a plan can keep.
	callsImmutableFunction
	// assignsPlanSetting stands for a built-in parameter of the class settingInPlans, or one whose name is computed.
	assignsPlanSetting
	assignsRole
	// changesSchemas is set if it may run other code under another search path or role.
	changesSchemas
	// assignsUnusualName is set by statement.HiddenUnusualName.
	assignsUnusualName
	// declaresUserType is set by a variable whose type is not built in. declaresAmbiguousType is set if several schemas have its name.
	declaresUserType
	declaresAmbiguousType
	// hasBackslash is set by a source that standard_conforming_strings can give another meaning.
	hasBackslash
)

// definitionState is what one definition's own code can leave in a backend.
type definitionState struct {
	effects stateEffects
	// customNames are the custom parameters that it assigns.
	customNames   []string
	declaredTypes []statement.DeclaredType
}

// These are the words that describeDefinitionsSQL gives a volatile function in C, and a SECURITY DEFINER function.
const (
	nativeCodeWord = "slipstream_native_code"
	definerWord    = "slipstream_definer"
)

var setConfigWord = getNameWord("set_config")

// inspectState takes the source and the SET clauses of a definition. Slipstream's own functions leave nothing, but a login trigger's copy can.
func (b *definitionBody) inspectState(name, source string, clauses [][]byte) {
	if b.isOwn && !strings.Contains(name, "login_trigger") {
		return
	}
	var code statement.SessionEffects
	code.AddCode(source)
	state := &definitionState{declaredTypes: statement.FindDeclaredTypes(source)}
	for _, clause := range clauses {
		assigned, value, _ := bytes.Cut(clause, []byte("="))
		code.AddAssignment(statement.Assignment{Name: statement.Operand{Value: string(assigned), IsKnown: true}, IsLocal: true})
		if string(assigned) == "search_path" && !bytes.Contains(value, []byte("$user")) {
			for index := range state.declaredTypes {
				state.declaredTypes[index].IsFirstPart = false
			}
		}
	}
	changesLookup := code.ComputesName || slices.Contains(b.words, getNameWord(definerWord))
	for assigned := range code.AssignedNames {
		changesLookup = changesLookup || affectsSchemas(assigned)
		switch {
		case statement.IsCustomSettingName(assigned):
			state.customNames = append(state.customNames, assigned)
		case classifyBuiltInSetting(assigned) == settingInPlans:
			state.effects |= assignsPlanSetting
		case classifyBuiltInSetting(assigned) == settingInImmutableCalls:
			state.effects |= assignsRole
		}
	}
	hasStoredCall := slices.Contains(b.words, setConfigWord) && !code.Calls["set_config"] // The source of a tree has no arguments.
	for effect, isPresent := range map[stateEffects]bool{
		assignsPlanSetting:     code.ComputesName || hasStoredCall,
		changesSchemas:         changesLookup || hasStoredCall,
		seedsGenerator:         code.HiddenState&statement.HiddenSeed != 0 || slices.Contains(b.words, setSeedWord),
		assignsUnusualName:     code.HiddenState&statement.HiddenUnusualName != 0,
		runsNativeCode:         slices.Contains(b.words, getNameWord(nativeCodeWord)),
		callsImmutableFunction: b.isImmutable,
		hasBackslash:           strings.Contains(source, `\`),
	} {
		if isPresent {
			state.effects |= effect
		}
	}
	if b.state = state; state.effects&runsNativeCode != 0 {
		b.effects |= changesSettings
	}
}

// reachedState is the union of the definitionState of everything that a name can reach.
type reachedState struct {
	effects stateEffects
	// nameBits has the bit i%64 for each element i of routineIndex.customNames.
	nameBits uint64
}

func (r reachedState) add(other reachedState) reachedState {
	return reachedState{r.effects | other.effects, r.nameBits | other.nameBits}
}

// routineIndex gives the reachedState of a statement's words, and of the objects in its trace.
type routineIndex struct {
	definitions *effectIndex
	// schemaCounts has the number of schemas with a user's type, for each name that a variable's declaration has.
	schemaCounts map[string]int
	customNames  []string
	byWord       map[statement.TokenHash]reachedState
	byOwner      map[uint32]reachedState
}

func (i *routineIndex) getState(words []statement.TokenHash) reachedState {
	found := i.byWord[implicitWord]
	for _, word := range words {
		found = found.add(i.byWord[word])
	}
	return found
}

func buildRoutineIndex(definitions *effectIndex, schemaCounts map[string]int) *routineIndex {
	index := &routineIndex{definitions: definitions, schemaCounts: schemaCounts, byOwner: map[uint32]reachedState{},
		byWord: map[statement.TokenHash]reachedState{setSeedWord: {effects: seedsGenerator}}}
	index.byOwner[statement.SetSeedOID] = index.byWord[setSeedWord]
	for isChanged := true; isChanged; {
		isChanged = false
		for owner, nodes := range definitions.graph.byOwner {
			for _, node := range nodes {
				if node.state == nil {
					continue
				}
				found := index.byOwner[owner].add(index.getOwnState(node))
				for _, word := range node.words {
					found = found.add(index.byWord[word])
				}
				for _, oid := range node.referencedOIDs {
					found = found.add(index.byOwner[oid])
				}
				if byWord := index.byWord[node.nameToken].add(found); found != index.byOwner[owner] || byWord != index.byWord[node.nameToken] {
					index.byOwner[owner], index.byWord[node.nameToken], isChanged = found, byWord, true
				}
			}
		}
	}
	return index
}

// getOwnState also adds the node's parameters to customNames.
func (i *routineIndex) getOwnState(node *definitionNode) reachedState {
	found := reachedState{effects: node.state.effects}
	for _, name := range node.state.customNames {
		if !slices.Contains(i.customNames, name) {
			i.customNames = append(i.customNames, name)
		}
		found.nameBits |= 1 << (slices.Index(i.customNames, name) % 64)
	}
	for _, declared := range node.state.declaredTypes {
		if i.schemaCounts[declared.Name] > 0 {
			found.effects |= declaresUserType
		}
		if i.schemaCounts[declared.Name] > 1 && declared.IsFirstPart {
			found.effects |= declaresAmbiguousType
		}
	}
	return found
}

type revisionedRoutines struct {
	*routineIndex
	catalogRevision uint64
}

type routineCache struct {
	current atomic.Pointer[revisionedRoutines]
	// loading serializes the reads of the catalog.
	loading sync.Mutex
}

// loadRoutines follows loadDefinitionIndex, and returns nil after an error.
func (s *session) loadRoutines() *routineIndex {
	cache, catalogRevision := &s.server.routers.routines, s.server.config.Publisher.CatalogRevision()
	current := cache.current.Load()
	isCurrent := func() bool {
		return current != nil && current.catalogRevision >= catalogRevision && current.definitions == s.definitionIndex
	}
	if isCurrent() {
		return current.routineIndex
	}
	var err error
	s.poller.RunBlocking(func() {
		cache.loading.Lock()
		defer cache.loading.Unlock()
		if current = cache.current.Load(); isCurrent() {
			return
		}
		var schemaCounts map[string]int
		if schemaCounts, err = s.server.catalog.countSchemasOfTypes(s.definitionIndex.graph); err != nil {
			return
		}
		if current != nil && current.definitions == s.definitionIndex && maps.Equal(current.schemaCounts, schemaCounts) {
			current = &revisionedRoutines{current.routineIndex, catalogRevision}
		} else {
			current = &revisionedRoutines{buildRoutineIndex(s.definitionIndex, schemaCounts), catalogRevision}
		}
		cache.current.Store(current)
	})
	if err != nil {
		s.fail(errChangedDefinition)
		s.server.failures.Warn(s.server.config.Logger, "could not read the routines for a router's session", err)
		return nil
	}
	return current.routineIndex
}

// countSchemasSQL returns those of the names $1 that a user's type has.
const countSchemasSQL = `
	SELECT convert_to(typname, getdatabaseencoding()), count(*) FROM pg_type
	WHERE typname = ANY (ARRAY(SELECT convert_from(unnest($1::bytea[]), getdatabaseencoding())::name)) AND oid >= 16384 AND typnamespace <> 'slipstream'::regnamespace
	GROUP BY typname`

// countSchemasOfTypes returns routineIndex.schemaCounts.
func (c *catalog) countSchemasOfTypes(graph definitionGraph) (schemaCounts map[string]int, err error) {
	isDeclared, typeNames := map[string]bool{}, [][]byte{}
	for _, nodes := range graph.byOwner {
		for _, node := range nodes {
			for index := 0; node.state != nil && index < len(node.state.declaredTypes); index++ {
				if name := node.state.declaredTypes[index].Name; !isDeclared[name] {
					isDeclared[name], typeNames = true, append(typeNames, []byte(name))
				}
			}
		}
	}
	if len(typeNames) == 0 {
		return nil, nil
	}
	err = c.run(func(ctx context.Context, conn *pgx.Conn) error {
		schemaCounts = map[string]int{}
		var name []byte
		var schemaCount int
		rows, _ := conn.Query(ctx, countSchemasSQL, typeNames) // ForEachRow returns the error.
		_, err := pgx.ForEachRow(rows, []any{&name, &schemaCount}, func() error {
			schemaCounts[string(name)] = schemaCount
			return nil
		})
		return err
	})
	return schemaCounts, err
}
