package gateway

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
)

// maxSchemaWordCount bounds sessionResolution.schemaWords.
const maxSchemaWordCount = 4096

// escapedValuePattern matches a SET whose words may differ from those of its value: it has an escape or a continued string.
var escapedValuePattern = regexp.MustCompile(`[\\&]|'\s+'|'\s*--`)

// sessionResolution is what a session has ever done to its search path and its role.
type sessionResolution struct {
	// schemaWords holds the words of the assigned values, unless hasUnknownSchemas is set. A role's name is the schema $user.
	schemaWords                   map[statement.TokenHash]bool
	hasUnknownSchemas, hasSetRole bool
	// roleOID is the result of the latest queueRoleLookup, or 0 if the role may have changed since. roleVersion counts those changes.
	roleOID     uint32
	roleVersion uint64
}

func (r *sessionResolution) invalidateRole() { r.roleOID, r.roleVersion = 0, r.roleVersion+1 }

// roleUsage holds the roles with which a block's queries have started.
type roleUsage struct {
	roleOIDs map[uint32]bool
	// hasLoginRole is set if a query has preceded the session's first assignment of the role, and hasUnknownRole if a query may have assigned it.
	hasLoginRole, hasUnknownRole bool
}

// queueRoleLookup precedes a query in the current block, and records the role with which it starts.
func (s *session) queueRoleLookup() {
	r := &s.login.resolution
	addRole := func(oid uint32) {
		current := s.block.Load()
		addToSet(&current.roleOIDs, oid)
		current.areNamesChecked = false
	}
	if version := r.roleVersion; r.roleOID != 0 {
		addRole(r.roleOID)
	} else if !r.hasSetRole {
		s.block.Load().hasLoginRole = true
	} else if !s.block.Load().hasUnknownRole {
		s.backend.queueRowQuery("SELECT slipstream.get_role_oid(current_user)", func(values []string) {
			oid, _ := strconv.ParseUint(values[0], 10, 32)
			if addRole(uint32(oid)); version == r.roleVersion {
				r.roleOID = uint32(oid)
			}
		})
	}
}

// usesAnyRole reports whether a query has started with one of the roles, which are in ascending order.
func (u *roleUsage) usesAnyRole(roleOIDs []uint32) bool {
	for oid := range u.roleOIDs {
		if _, isListed := slices.BinarySearch(roleOIDs, oid); isListed {
			return true
		}
	}
	return false
}

// laterChanges is what a block knows of the additions since its snapshot.
type laterChanges struct {
	// additions are those that its queries could not use so far.
	additions []change.VisibilityChange
	// hasBarrier is set if there are other changes too.
	hasBarrier bool
	// hasImplicitChange is set if an addition has IsImplicit.
	hasImplicitChange bool
	// tracedOIDs holds the relations and functions that its computed SQL has used, and addedOIDs the ObjectOIDs of the additions that apply to it.
	tracedOIDs, addedOIDs map[uint32]bool
}

func addToSet[Element comparable](set *map[Element]bool, element Element) {
	addToMap(set, element, true)
}

func addToMap[Key comparable, Value any](entries *map[Key]Value, key Key, value Value) {
	if *entries == nil {
		*entries = map[Key]Value{}
	}
	(*entries)[key] = value
}

// noteTracedObject records a relation or function of a query tree in the current block.
func (s *session) noteTracedObject(oid uint32) {
	current := s.block.Load()
	if current.effects&computesSQL == 0 {
		return
	}
	if addToSet(&current.tracedOIDs, oid); current.addedOIDs[oid] {
		current.addChangedName("")
	}
	if nodes := s.definitionIndex.graph.byOwner[oid]; len(nodes) > 0 {
		current.addEarlierWord(nodes[0].nameToken)
	}
}

// applyAddition makes the block conflict with each use of added.
func (b *block) applyAddition(added change.VisibilityChange) {
	for _, name := range added.Names {
		syntheticToken := getNameToken(name)
		if word, size := statement.HashLeadingRun(name); added.IsRowType && size == len(name) {
			syntheticToken = word.ToType()
		} else if added.IsEnum && size == len(name) {
			syntheticToken = word.ToComputedType()
		}
		addToSet(&b.changedWords, syntheticToken)
	}
	for _, oid := range added.ObjectOIDs {
		if addToSet(&b.addedOIDs, oid); b.tracedOIDs[oid] {
			b.addChangedName("")
		}
	}
}

// noteResolutionChanges records a statement that is about to run with assignments.
func (s *session) noteResolutionChanges(next *statement.Statement, assignments []statement.Assignment) {
	r := &s.login.resolution
	if next.Kind == statement.Query && s.block.Load().latestEffects&changesSettings != 0 && (len(assignments) == 0 || s.hidesAssignments(next)) {
		r.hasUnknownSchemas = true
		s.noteRoleChange(next)
	}
	for _, assignment := range assignments {
		name := statement.LowerASCII(assignment.Name.Value)
		setsRole := !assignment.Name.IsKnown || slices.Contains([]string{"role", "session", "authorization", "session_authorization"}, name)
		if setsRole {
			s.noteRoleChange(next)
		}
		if !setsRole && name != "search_path" && name != "schema" || r.hasUnknownSchemas {
			continue
		}
		if r.schemaWords == nil {
			r.schemaWords = map[statement.TokenHash]bool{}
		}
		words := statement.AppendWords(statement.AppendWords(nil, next.Text), assignment.Value.Value)
		hasUnknownValue := !assignment.Value.IsKnown && (next.Kind == statement.Query || escapedValuePattern.MatchString(next.Text))
		r.hasUnknownSchemas = hasUnknownValue || len(r.schemaWords)+len(words) > maxSchemaWordCount
		for _, word := range words[:min(len(words), maxSchemaWordCount)] {
			r.schemaWords[word] = true
		}
	}
}

// noteRoleChange records a statement that may assign or reset the role.
func (s *session) noteRoleChange(next *statement.Statement) {
	s.login.resolution.hasSetRole = true
	s.login.resolution.invalidateRole()
	if current := s.block.Load(); next.Kind == statement.Query {
		current.hasUnknownRole = true
		s.noteRoleAssignment(current.catalogRevision)
	}
}

// hidesAssignments reports whether query can change a setting by other means than its own calls of set_config.
func (s *session) hidesAssignments(query *statement.Statement) bool {
	setConfig := getNameWord("set_config")
	otherWords := slices.DeleteFunc(slices.Clone(query.Words), func(word statement.TokenHash) bool { return word == setConfig })
	return query.Command == statement.CommandDo || query.HidesNames || s.definitionIndex.getEffects(otherWords)&changesSettings != 0
}

// canUseSchema reports whether a statement with words can use the names of a change.VisibilityChange with this Schema.
func (s *session) canUseSchema(schema string, graph definitionGraph, words []statement.TokenHash) bool {
	r, word := &s.login.resolution, getNameWord(schema)
	if schema == "" || r.hasUnknownSchemas || r.schemaWords[word] {
		return true
	}
	for _, value := range s.login.parameters {
		if slices.Contains(statement.AppendWords(nil, value), word) {
			return true
		}
	}
	return graph.canReach(words, map[statement.TokenHash]bool{word: true})
}

// addReachableAdditions adds to the block's changed names those of the additions that apply to the session and to queries with words.
func (s *session) addReachableAdditions(current *block, graph definitionGraph, words []statement.TokenHash) {
	if len(current.additions) == 0 {
		return
	}
	canUseSchema := map[string]bool{}
	wordsWithCursors := slices.AppendSeq(slices.Clone(words), maps.Keys(current.cursorWords))
	hasPrivilegeCall := sync.OnceValue(func() bool {
		return graph.canReach(wordsWithCursors, map[statement.TokenHash]bool{statement.PrivilegeCallToken: true})
	})
	current.additions = slices.DeleteFunc(current.additions, func(added change.VisibilityChange) bool {
		if added.PrivilegeChange != nil {
			if !hasPrivilegeCall() {
				return false
			} else if hasOwnRole, hasOtherRole := graph.findPrivilegeCalls(wordsWithCursors, added.PrivilegeChange); hasOtherRole ||
				hasOwnRole && slices.Contains(added.Roles, s.login.roleOID) && graph.canReach(wordsWithCursors, map[statement.TokenHash]bool{statement.SessionUserCallToken: true}) {
				current.addChangedName("")
				return true
			} else if !hasOwnRole {
				return false
			}
		}
		if added.Label != "" && !graph.canUseLabel(words, added.Label, current.latestEffects) {
			return false
		}
		_, hasRole := slices.BinarySearch(added.Roles, s.login.roleOID)
		_, isMember := slices.BinarySearch(added.MemberRoles, s.login.roleOID)
		hasRole = hasRole && (current.hasLoginRole || added.MemberRoles == nil) // A change of the login role also decides what SET ROLE accepts.
		if isAffected := added.Roles == nil || hasRole || current.usesAnyRole(added.Roles) || current.hasUnknownRole && (isMember || s.login.policy.IsSuperuser); !isAffected {
			var definerWords map[statement.TokenHash]bool
			for _, name := range added.DefinerNames {
				addToSet(&definerWords, getNameWord(name))
			}
			if !graph.canReach(words, definerWords) {
				return !s.login.policy.IsSuperuser && !isMember && definerWords == nil
			}
		}
		if _, isKnown := canUseSchema[added.Schema]; !isKnown {
			canUseSchema[added.Schema] = current.latestEffects&computesSQL != 0 || s.canUseSchema(added.Schema, graph, words)
		}
		if !canUseSchema[added.Schema] {
			return false
		}
		current.applyAddition(added)
		return true
	})
}
