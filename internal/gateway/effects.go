package gateway

import (
	"context"
	"slices"

	"slipstream/internal/gateway/statement"
)

// statementEffects is the set of things that a statement may do, by itself or through the definitions that it names.
// They are derived from its words. An effect that the statement does not really have costs only time.
type statementEffects uint64

const (
	// dependsOnTransaction is set if it may read a value that is fixed per transaction, such as now().
	dependsOnTransaction statementEffects = 1 << iota
	changesSettings
	// readsUnreplicatedData is set if it may read a system column, a catalog or a sample that Scanner refuses.
	readsUnreplicatedData
	// readsReplicaState is set if it may call a function that needs queueReplicaState.
	readsReplicaState
	// readsStoreXIDs is set if it may read a transaction ID from a system catalog. Otherwise age(xid) gets one of the primary.
	readsStoreXIDs
	// readsDefinitions is set if it may deparse a definition, which reads the newest catalog.
	readsDefinitions
	// preparesStatement is set if a function or DO block may run PREPARE or DEALLOCATE, and movesCursor if it may run FETCH, MOVE or CLOSE.
	preparesStatement
	movesCursor
	// runsCommandDirectly is set unless all those commands are in string constants, which only computed SQL can run.
	runsCommandDirectly
	// computesSQL is set if it may run SQL whose words are unknown.
	computesSQL
	// hasUnknownPlan is set if the store may have cached a plan that the trace has to show.
	hasUnknownPlan
	// usesNotifications is set if it may run LISTEN or NOTIFY.
	usesNotifications
	namesIsolationLevel
	namesMinLSN
	// hidesTrace is set if it may set client_min_messages.
	hidesTrace
	// hidesCalls is set if the store may not count a call: in a parallel worker, or if a handler catches its error.
	hidesCalls
	// needsCustomPlan is set if it may read a table with an unreadable partition, whose guard every generic plan would evaluate.
	needsCustomPlan
	// callsDeniedFunction is set if it may call a function with deniedFunctionWord, and callsMissingFunction for one of slipstream.list_missing_functions.
	callsDeniedFunction
	callsMissingFunction
	// restoresStaleness and restoresMinLSN are set if it may give that setting its earlier value again, and so erase a SET command.
	restoresStaleness
	restoresMinLSN
	// firstNamedRequirement and the next bits each stand for one element of traitIndex.demands that its words can reach.
	firstNamedRequirement
	// firstCalledRequirement is the same for paths on which a parenthesis follows the name of each function.
	firstCalledRequirement = firstNamedRequirement << maxRequirementCount

	calledRequirements = (1<<maxRequirementCount - 1) * firstCalledRequirement
	requirementEffects = (1<<maxRequirementCount-1)*firstNamedRequirement | calledRequirements | hidesCalls
	// callEffects can cause a refusal, so a function's name has them only before a parenthesis.
	callEffects = calledRequirements | hidesCalls | hidesTrace | callsDeniedFunction | callsMissingFunction | restoresStaleness | restoresMinLSN
)

// maxRequirementCount fits into effects. Further demands are merged into the last.
const maxRequirementCount = 21

// traitIndex holds the effects that a word gives a statement.
type traitIndex struct {
	byWord  map[statement.TokenHash]statementEffects
	byOwner map[uint32]statementEffects
	// global holds the effects of operators, casts and other definitions that a statement can use without a word.
	global statementEffects
	// encoded holds the callEffects of the names whose mark depends on the text's encoding.
	encoded      statementEffects
	requirements []definitionRequirement
	graph        definitionGraph
}

var builtinEffects = makeTraitIndex(map[statementEffects]string{
	// A cast to a date or time type can evaluate 'now'.
	dependsOnTransaction: `now today tomorrow yesterday transaction_timestamp age current_timestamp current_time current_date
		localtime localtimestamp timestamp timestamptz time timetz date tsrange tstzrange daterange tsmultirange tstzmultirange datemultirange`,
	changesSettings:       "set_config",
	namesMinLSN:           "min_lsn",
	readsUnreplicatedData: "xmin xmax cmin cmax pg_largeobject pg_largeobject_metadata repeatable",
	readsStoreXIDs:        "xmin xmax relfrozenxid datfrozenxid relminmxid datminmxid backend_xid backend_xmin catalog_xmin transactionid",
	readsReplicaState:     "pg_last_xact_replay_timestamp pg_last_wal_receive_lsn pg_stat_get_wal_receiver pg_stat_wal_receiver",
	readsDefinitions: `pg_get_viewdef pg_get_ruledef pg_get_functiondef pg_get_function_sqlbody pg_get_function_arguments pg_get_expr
		pg_get_indexdef pg_get_constraintdef pg_get_partkeydef pg_get_partition_constraintdef`,
	computesSQL | changesSettings: `query_to_xml query_to_xmlschema query_to_xml_and_xmlschema table_to_xml table_to_xml_and_xmlschema
		schema_to_xml schema_to_xml_and_xmlschema database_to_xml database_to_xml_and_xmlschema ts_stat ts_rewrite
		crosstab crosstab_hash connectby xpath_table`,
	movesCursor | runsCommandDirectly | changesSettings: "cursor_to_xml",
	// A rollback undoes their effects as little as it does PREPARE.
	preparesStatement | runsCommandDirectly | changesSettings: `dblink dblink_exec dblink_connect dblink_connect_u dblink_disconnect
		dblink_open dblink_fetch dblink_close dblink_send_query dblink_get_result dblink_get_notify`,
	namesIsolationLevel: "transaction_isolation",
	needsCustomPlan:     incompleteTableWord,
	callsDeniedFunction: deniedFunctionWord,
})

func makeTraitIndex(wordLists map[statementEffects]string) *traitIndex {
	index := &traitIndex{byWord: map[statement.TokenHash]statementEffects{}}
	for trait, wordList := range wordLists {
		for _, word := range statement.AppendWords(nil, wordList) {
			index.byWord[word] |= trait
		}
	}
	return index
}

func (i *traitIndex) getEffects(words []statement.TokenHash) statementEffects {
	found := i.global
	for _, word := range words {
		found |= i.byWord[word]
	}
	return found
}

// getRelationEffects returns the callEffects of the relations that computed SQL can read by one of words.
func (i *traitIndex) getRelationEffects(words []statement.TokenHash) (found statementEffects) {
	for _, word := range words {
		found |= i.byWord[word.ToRelation()]
	}
	return found
}

// hasDefinitionWithTrait reports whether words get effect from a definition, and not only as built-in names.
func (i *traitIndex) hasDefinitionWithTrait(words []statement.TokenHash, trait statementEffects) bool {
	return i.global&trait != 0 ||
		slices.ContainsFunc(words, func(word statement.TokenHash) bool { return i.byWord[word]&trait != 0 && i.graph.byWord[word] != nil })
}

func getCommandEffects(commands statement.CodeCommands) (found statementEffects) {
	for command, trait := range commandEffects {
		if commands&command != 0 {
			found |= trait
		}
	}
	return found
}

var commandEffects = map[statement.CodeCommands]statementEffects{
	statement.PreparesStatement: preparesStatement | changesSettings,
	statement.MovesCursor:       movesCursor,
	statement.RunsDirectly:      runsCommandDirectly,
	statement.ExecutesStatement: hasUnknownPlan,
}

// loadDefinitionIndex updates s.definitionIndex. After a schema change it waits for the new definitions.
func (s *session) loadDefinitionIndex() bool {
	definitions, catalogRevision := s.server.definitions, s.server.config.Publisher.CatalogRevision()
	index := definitions.getIndex(catalogRevision)
	if index == nil {
		if err := s.runWait(func(ctx context.Context) (err error) {
			index, err = definitions.loadIndex(ctx, catalogRevision)
			return err
		}); err != nil {
			s.fail(convertError(err))
			return false
		}
	}
	s.definitionIndex = index
	return true
}

// findEffects returns the effects of a query, and updates s.definitionIndex.
func (s *session) findEffects(query *statement.Statement) statementEffects {
	if !s.loadDefinitionIndex() || s.evaluatesNothing(query) {
		return 0
	}
	found := s.definitionIndex.getEffects(query.Words)
	if encoded := s.definitionIndex.encoded; encoded != 0 && slices.Contains(query.Words, statement.NonASCIIToken) && s.hasOtherEncoding() {
		found |= encoded
	}
	if query.HidesNames {
		found |= computesSQL | changesSettings | hasUnknownPlan
	}
	if query.Command == statement.CommandDo || found&computesSQL != 0 {
		found |= sourceEffects.getEffects(query.Words) | getCommandEffects(query.CodeCommands)
	}
	if found&computesSQL != 0 {
		found |= s.definitionIndex.getRelationEffects(query.Words)
	}
	if query.Command == statement.CommandDo {
		found |= restoringEffects.getEffects(query.Words)
	}
	if query.Command == statement.CommandDo || len(query.Assignments) > 0 {
		found |= inlineCodeEffects.getEffects(query.Words)
	}
	if found&computesSQL == 0 {
		found = s.definitionIndex.refineStaticEffects(query, found)
	}
	if found&hidesCalls != 0 && found&callsDeniedFunction != 0 {
		found |= hasUnknownPlan // The trace tells it from its overloads.
	}
	if current := s.block.Load(); query.Command == statement.CommandFetch && current.hasTransactionSnapshot() {
		found |= current.effects // Any earlier query may have opened the cursor.
	} else if found&movesCursor != 0 && current.hasTransactionSnapshot() {
		found |= current.effects & (requirementEffects | changesSettings)
	}
	return found
}

// refineStaticEffects adjusts the effects found of a query that computes no SQL.
func (i *traitIndex) refineStaticEffects(query *statement.Statement, found statementEffects) statementEffects {
	if found &^= hasUnknownPlan; found&runsCommandDirectly == 0 {
		found &^= preparesStatement | movesCursor
	}
	// The store reports the query's own tree before any function runs, except that EXECUTE first evaluates its arguments.
	if found&readsUnreplicatedData != 0 && query.Command != statement.CommandDo && query.Command != statement.CommandExecute &&
		!i.hasDefinitionWithTrait(query.Words, readsUnreplicatedData) {
		found &^= hidesTrace
	}
	return found
}

// evaluatesNothing reports whether a query runs no view or function.
func (s *session) evaluatesNothing(query *statement.Statement) bool {
	return query.Command == statement.CommandPrepare || query.Command == statement.CommandFetch && s.isHeldCursor(query.Name)
}

// prepareForEffects queues what must precede the planning of a query in the current block, once for each statement.
func (s *session) prepareForEffects(found statementEffects) {
	current := s.block.Load()
	added := found &^ current.preparedEffects
	current.preparedEffects |= found
	if found&hidesCalls != 0 && found&callsMissingFunction != 0 { // A failed lookup leaves no trace.
		s.fail(errUnavailableFunction)
		return
	}
	if added&readsReplicaState != 0 {
		s.queueReplicaState()
	}
	if added&readsStoreXIDs != 0 {
		s.backend.queueCommand(command{sql: "SET LOCAL slipstream_gateway.reads_store_xids = on"}, responseDiscard)
	}
	if added&needsCustomPlan != 0 {
		s.backend.queueCommand(command{sql: "SET LOCAL plan_cache_mode = force_custom_plan"}, responseDiscard)
	}
	if added&tracedEffects != 0 {
		s.queuePlanTracing(found)
	}
}
