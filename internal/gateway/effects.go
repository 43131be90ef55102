package gateway

import (
	"context"
	"maps"
	"slices"
	"strings"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
)

// statementEffects is the set of things that a statement may do, by itself or through the definitions that it names.
// They are derived from its words. An effect that the statement does not really have costs only time.
type statementEffects uint64

const (
	// dependsOnTransaction is set if it may read a value that is fixed per transaction, such as now().
	dependsOnTransaction statementEffects = 1 << iota
	changesSettings
	// readsUnreplicatedData is set if it may read a system column, a catalog or a sample that plantrace refuses.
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
	// hasExternalEffects is set if it may call a function of kindExternal.
	hasExternalEffects
	// computesSQL is set if it may run SQL whose words are unknown.
	computesSQL
	// locksTable is set if a function may run LOCK.
	locksTable
	namesIsolationLevel
	// namesRequirement is set if it has the name of a freshness requirement's setting.
	namesRequirement
	// needsCustomPlan is set if it may read a table with an unreadable partition, whose guard every generic plan would evaluate.
	needsCustomPlan
	// These decide mayReadSequence.
	readsSequence
	namesSequence
	namesSequenceColumn
	// setsUnknownSetting is set if it may run SET or RESET on a misspelled name of the gateway's settings.
	setsUnknownSetting
	// hasSettingClause is set if it may call a function of kindSettingClause.
	hasSettingClause
	// needsTrace is set by findEffects for the queries that need queueTrace.
	needsTrace

	// catchesErrors is set if it may run an exception handler.
	catchesErrors
	// usesMissingName and the next three stand for the kinds of unavailableObject.
	usesMissingName
	callsDeniedFunction
	needsSuperuser
	namesSuperuserParameter
	// runsAsSuperuser is set if it may call a SECURITY DEFINER function of a superuser of the primary.
	runsAsSuperuser
	// altersTrace is set if it names a parameter of traceDefaults, and lowersMessageLevel if a function sends the trace to the client.
	altersTrace
	lowersMessageLevel
	// namesMissingLocale is set if it has the name of a kindLocale, and looksUpCollation if it has COLLATE while one exists.
	namesMissingLocale
	looksUpCollation

	// readsSessionValue is set if it may read a setting, the role or the client's address.
	// plansSessionValue is set if an immutable function may do so, whose result can stay in a cached plan.
	readsSessionValue
	plansSessionValue

	// handlerEffects matter only through checkHandlers and the trace.
	handlerEffects = catchesErrors | usesMissingName | callsDeniedFunction | needsSuperuser | namesSuperuserParameter |
		runsAsSuperuser | altersTrace | lowersMessageLevel | localeEffects
	localeEffects = namesMissingLocale | looksUpCollation
)

// effectIndex holds the effects that a word gives a statement.
type effectIndex struct {
	byWord  map[statement.TokenHash]statementEffects
	byOwner map[uint32]statementEffects
	// global holds the effects of operators, casts and other definitions that a statement can use without a word.
	global statementEffects
	// byCall holds the errors that a call of a function can raise without a further query tree.
	byCall         map[uint32]statementEffects
	hasMissingName bool
	// missingLocaleError is nil unless the store lacks a locale that the primary has.
	missingLocaleError *pgwire.Error
	graph              definitionGraph
}

var builtinEffects = makeEffectIndex(map[statementEffects]string{
	// A cast to a date or time type can evaluate 'now'.
	dependsOnTransaction: `now today tomorrow yesterday transaction_timestamp age current_timestamp current_time current_date
		localtime localtimestamp timestamp timestamptz time timetz date tsrange tstzrange daterange tsmultirange tstzmultirange datemultirange`,
	changesSettings:       "set_config",
	namesRequirement:      "max_staleness min_lsn",
	readsUnreplicatedData: "xmin xmax cmin cmax pg_largeobject pg_largeobject_metadata repeatable pg_authid",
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
	readsSessionValue: `current_setting show pg_settings current_user current_role session_user user pg_has_role
		pg_stat_activity pg_stat_get_activity ` + sessionValueWord,
	namesIsolationLevel: "transaction_isolation",
	needsCustomPlan:     incompleteTableWord,
	readsSequence:       "pg_sequences pg_sequence_last_value pg_get_sequence_data " + distinctSequenceWord,
	namesSequence:       ambiguousSequenceWord,
	namesSequenceColumn: "last_value is_called log_cnt",
	runsAsSuperuser:     superuserWord,
	altersTrace:         strings.Join(slices.Collect(maps.Keys(traceDefaults)), " "),
})

func makeEffectIndex(wordLists map[statementEffects]string) *effectIndex {
	index := &effectIndex{byWord: map[statement.TokenHash]statementEffects{}}
	for effect, wordList := range wordLists {
		index.addWords(wordList, effect)
	}
	return index
}

func (i *effectIndex) addWords(wordList string, effect statementEffects) {
	for _, word := range statement.AppendWords(nil, wordList) {
		i.byWord[word] |= effect
	}
}

func (i *effectIndex) getEffects(words []statement.TokenHash) statementEffects {
	found := i.global
	for _, word := range words {
		found |= i.byWord[word]
	}
	return found
}

// effectCache holds a session's latest result of effectIndex.getEffects. Each query needs it several times, and queries repeat.
type effectCache struct {
	index *effectIndex
	words []statement.TokenHash
	found statementEffects
}

func (c *effectCache) getEffects(index *effectIndex, words []statement.TokenHash) statementEffects {
	const maxWordCount = 256
	if len(words) > maxWordCount {
		return index.getEffects(words)
	}
	if index != c.index || !slices.Equal(words, c.words) {
		c.index, c.words, c.found = index, append(c.words[:0], words...), index.getEffects(words)
	}
	return c.found
}

// hasDefinitionWithEffect reports whether words get effect from a definition, and not only as built-in names.
func (i *effectIndex) hasDefinitionWithEffect(words []statement.TokenHash, effect statementEffects) bool {
	return i.global&effect != 0 ||
		slices.ContainsFunc(words, func(word statement.TokenHash) bool { return i.byWord[word]&effect != 0 && i.graph.byWord[word] != nil })
}

func getCommandEffects(commands statement.CodeCommands) (found statementEffects) {
	for command, effect := range commandEffects {
		if commands&command != 0 {
			found |= effect
		}
	}
	return found
}

var commandEffects = map[statement.CodeCommands]statementEffects{
	statement.PreparesStatement: preparesStatement | changesSettings,
	statement.MovesCursor:       movesCursor,
	statement.RunsDirectly:      runsCommandDirectly,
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
	found := s.effectCache.getEffects(s.definitionIndex, query.Words)
	if found&namesSequence != 0 && s.definitionIndex.selectsWholeSequence(query.Words) {
		found |= readsSequence
	}
	if query.HidesNames {
		found |= computesSQL | changesSettings
	}
	if query.Command == statement.CommandDo || found&computesSQL != 0 {
		found |= sourceEffects.getEffects(query.Words) | getCommandEffects(query.CodeCommands)
	}
	if query.Command == statement.CommandDo {
		found |= inlineCodeEffects.getEffects(query.Words)
	}
	if found&(computesSQL|runsCommandDirectly) == 0 {
		found &^= preparesStatement | movesCursor
	}
	if current := s.block.Load(); query.Command == statement.CommandFetch && current.hasTransactionSnapshot() {
		found |= current.effects // Any earlier query may have opened the cursor.
	} else if found&movesCursor != 0 && current.hasTransactionSnapshot() {
		found |= current.effects & (handlerEffects | namesRequirement | changesSettings)
	}
	// Only the words of a DO block are kept, so the trace shows its commands.
	if found&(readsUnreplicatedData|computesSQL) != 0 || query.Command == statement.CommandDo || s.checkHandlers(found) != nil {
		found |= needsTrace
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
	withHandlers := found | current.effects&catchesErrors // A mark also follows a statement with a handler.
	added := withHandlers &^ current.preparedEffects
	current.preparedEffects |= withHandlers
	if mayReadSequence(found) && !mayReadSequence(found&^added) {
		s.queueSequenceValues()
	}
	s.notePlannedEffects(found)
	s.router.hasPlannedSessionValue = s.router.hasPlannedSessionValue || found&plansSessionValue != 0
	if added&readsReplicaState != 0 {
		s.queueReplicaState()
	}
	if added&readsStoreXIDs != 0 {
		s.backend.queueCommand(command{sql: "SET LOCAL slipstream_gateway.reads_store_xids = on"}, responseDiscard)
	}
	if added&needsCustomPlan != 0 {
		s.backend.queueCommand(command{sql: "SET LOCAL plan_cache_mode = force_custom_plan"}, responseDiscard)
	}
	if added&needsTrace != 0 {
		s.queueTrace(found)
	} else if added&(changesSettings|catchesErrors) != 0 && slices.ContainsFunc(s.backend.requests, request.isClientExecution) {
		s.queueMark(endTraceSQL, 0, 0)
	}
}
