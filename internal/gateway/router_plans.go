package gateway

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// A router's sessions take turns on a backend, whose caches no command lists. A session uses another one's cached plan only if that was
// made under the same definitions, and under the values that the session now has of all parameters that a plan can hold.
// The router restores settings with ordinary statements, so the gateway sees each change.

// settingClass says which cached plans can hold a parameter's value.
type settingClass uint8

const (
	// settingInPlans is the class of each parameter that is not listed, because a constant or a function's result can depend on it.
	settingInPlans settingClass = iota
	// settingInImmutableCalls is that of the role and of placeholders. Only a function that is falsely IMMUTABLE can keep those in a plan.
	settingInImmutableCalls
	// settingOutsidePlans includes search_path, for which PostgreSQL itself plans again.
	settingOutsidePlans
)

// classifyBuiltInSetting takes a lower-case name, or the first word of a command such as SET SCHEMA or SET SESSION AUTHORIZATION.
func classifyBuiltInSetting(name string) settingClass {
	switch {
	case name == "role", name == "session_authorization", name == "authorization", name == "session":
		return settingInImmutableCalls
	case name == "search_path", name == "schema", name == "application_name", name == "client_min_messages", strings.HasSuffix(name, "_timeout"),
		statement.IsTransactionMode(name):
		return settingOutsidePlans
	}
	return settingInPlans
}

// cachedPlans describes the plans of a routed session's backend, since their last discard.
type cachedPlans struct {
	// exist is set by an analysis or a query, and areForeign by a later Attach of another session.
	exist, areForeign bool
	// haveImmutableCalls is set by callsImmutableFunction.
	haveImmutableCalls bool
	// haveOtherSettings and haveOtherIdentity are set by an assignment of the class settingInPlans and settingInImmutableCalls.
	// A plan may then have been made under another value than the session's settings show.
	haveOtherSettings, haveOtherIdentity bool
	// catalogRevision is that of the oldest plan. PostgreSQL keeps a plan when a new object hides one that it uses.
	catalogRevision uint64
	// needDiscard is set while the session must not use them. hasQueuedDiscard is set from a discard to the end of its group.
	needDiscard, hasQueuedDiscard bool
}

func (p *cachedPlans) noteAssignment(class settingClass) {
	switch class {
	case settingInPlans:
		p.haveOtherSettings, p.needDiscard = true, p.needDiscard || p.areForeign
	case settingInImmutableCalls:
		p.haveOtherIdentity, p.needDiscard = true, p.needDiscard || p.areForeign && p.haveImmutableCalls
	}
}

// noteDiscard keeps the record of assignments, which may be local to the present transaction.
func (p *cachedPlans) noteDiscard() {
	*p = cachedPlans{haveOtherSettings: p.haveOtherSettings, haveOtherIdentity: p.haveOtherIdentity, hasQueuedDiscard: p.hasQueuedDiscard}
}

// prepareRoutedPlanning precedes an analysis or a query, in a block that may take a snapshot.
func (s *session) prepareRoutedPlanning() {
	if !s.router.isActive() {
		return
	}
	p, catalogRevision := &s.router.plans, s.server.config.Publisher.CatalogRevision()
	if p.needDiscard || p.areForeign && p.catalogRevision != catalogRevision {
		s.backend.queueCommand(command{sql: "DISCARD PLANS"}, responseDiscard)
		p.noteDiscard()
		p.hasQueuedDiscard = true
	}
	if !p.exist {
		p.exist, p.catalogRevision = true, catalogRevision
	}
}

// prepareRoutedQuery precedes the planning of a query with the effects found, and reports whether that may run.
func (s *session) prepareRoutedQuery(query *statement.Statement, found statementEffects) bool {
	r := &s.router
	if r.routines = s.loadRoutines(); r.routines == nil {
		return false
	}
	var reached reachedState
	if !s.evaluatesNothing(query) {
		reached = r.routines.getState(query.Words)
		for _, assignment := range query.Assignments {
			if assignment.Name.IsKnown {
				r.notePlanAssignment(statement.LowerASCII(assignment.Name.Value))
			} else if s.definitionIndex.graph.namesDefinition(query.Words) { // The store's report would follow the use of its plans.
				reached.effects |= assignsPlanSetting | changesSchemas
			}
		}
	}
	if found&computesSQL != 0 || query.Command == statement.CommandDo { // The trace shows its commands only after they have run.
		reached.effects |= assignsPlanSetting | changesSchemas | hasBackslash
	}
	if found&computesSQL != 0 && r.functions.hasUnknownSchemas {
		reached.effects |= declaresAmbiguousType
	}
	if !s.admitCompiledFunctions(reached.effects) {
		return false
	}
	s.noteReachedState(reached)
	s.prepareRoutedPlanning()
	r.plans.haveImmutableCalls = r.plans.haveImmutableCalls || reached.effects&callsImmutableFunction != 0
	return true
}

func (g definitionGraph) namesDefinition(words []statement.TokenHash) bool {
	return slices.ContainsFunc(words, func(word statement.TokenHash) bool {
		return slices.ContainsFunc(g.byWord[word], func(node *definitionNode) bool { return node.state != nil })
	})
}

// noteReachedState records what a query can leave in the backend through definitions.
func (s *session) noteReachedState(reached reachedState) {
	r, effects := &s.router, reached.effects
	for index := 0; reached.nameBits != 0 && index < len(r.routines.customNames); index++ {
		if reached.nameBits&(1<<(index%64)) != 0 {
			s.noteAssignedName(r.routines.customNames[index])
		}
	}
	if effects&assignsPlanSetting != 0 {
		r.plans.noteAssignment(settingInPlans)
	}
	if effects&assignsRole != 0 {
		r.plans.noteAssignment(settingInImmutableCalls)
	}
	r.hasRunNativeCode = r.hasRunNativeCode || effects&runsNativeCode != 0
	r.hasUnknownPlaceholder = r.hasUnknownPlaceholder || effects&assignsUnusualName != 0
	r.isPrivate = r.isPrivate || effects&runsNativeCode != 0
	s.hasRandomSeed = s.hasRandomSeed || effects&seedsGenerator != 0
}

// notePlanAssignment takes a lower-case name. A custom parameter counts as one of a library until an export has found its placeholder.
func (r *routerSession) notePlanAssignment(name string) {
	r.functions.hasUnknownSchemas = r.functions.hasUnknownSchemas || affectsSchemas(name)
	switch {
	case isGatewaySetting(name):
	case r.placeholders[name]:
		r.plans.noteAssignment(settingInImmutableCalls)
	case statement.IsCustomSettingName(name):
		r.plans.noteAssignment(settingInPlans)
	default:
		r.plans.noteAssignment(classifyBuiltInSetting(name))
	}
}

// finishRoutedPlanning ends a group. Outside a transaction the session's settings are the backend's, and so those of any later plan.
func (s *session) finishRoutedPlanning() {
	if r := &s.router; !s.transaction.isExplicit && !r.hasChangedSettings {
		r.functions.hasUnknownSchemas = false
	}
	p := &s.router.plans
	if p.hasQueuedDiscard && s.hasError { // The store may have skipped it.
		p.exist, p.areForeign, p.haveImmutableCalls, p.haveOtherSettings, p.needDiscard = true, true, true, true, true
	}
	if p.hasQueuedDiscard = false; s.transaction.isExplicit || p.needDiscard && !s.discardPlans() {
		return
	}
	p.haveOtherSettings = p.haveOtherSettings && p.exist
	p.haveOtherIdentity = p.haveOtherIdentity && p.haveImmutableCalls
}

// discardPlans runs between two transactions.
func (s *session) discardPlans() bool {
	if !s.runHiddenRequests(func() bool {
		s.backend.queueBoundaryCommand("DISCARD PLANS")
		return s.drain()
	}) {
		return false
	}
	r := &s.router
	r.plans = cachedPlans{}
	r.hasPlannedAddress, r.hasPlannedPort, r.hasPlannedSessionValue = false, false, false
	return true
}

// handOverBackend precedes the first request after attach. If it returns false, the router has to use another connection.
func (s *session) handOverBackend(attach routerlink.Attach) bool {
	// No other session gets a private or pinned connection. A router of release 4bb018a does not set IsSameSession.
	if attach.IsSameSession || s.router.isPrivate || s.isPinned() {
		return true
	}
	p, catalogRevision := &s.router.plans, s.server.config.Publisher.CatalogRevision()
	if !s.router.functions.handOver(catalogRevision) {
		s.abort(errCompiledFunctions)
		return false
	}
	areOutdated := p.haveOtherSettings || p.haveOtherIdentity && p.haveImmutableCalls || p.catalogRevision != catalogRevision
	if (p.exist && areOutdated || s.hasPlansOfOtherClient(attach.Client)) && !s.discardPlans() {
		s.abort(pgwire.NewError(pgerrcode.ConnectionFailure, "could not discard the plans of the connection's previous session"))
		return false
	}
	p.areForeign = p.exist
	return true
}
