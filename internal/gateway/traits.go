package gateway

import (
	"context"
	"slices"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/snapshot"
)

// traits is the set of things that a statement may do, by itself or through the definitions that it names.
// They are derived from its words. A trait that the statement does not really have costs only time.
type traits uint32

const (
	// dependsOnTransaction is set if it may read a value that is fixed per transaction, such as now().
	dependsOnTransaction traits = 1 << iota
	changesSettings
	// readsUnreplicatedData is set if it may read a system column, a catalog or a sample that planScanner refuses.
	readsUnreplicatedData
	// readsReplicaState is set if it may call a function that needs queueReplicaState.
	readsReplicaState
	// readsStoreXIDs is set if it may read a transaction ID from a system catalog. Otherwise age(xid) gets one of the primary.
	readsStoreXIDs
	// readsDefinitions is set if it may deparse a definition, which reads the newest catalog.
	readsDefinitions
	preparesStatement
	executesStatement
	// firstClauseDemand and each higher bit stand for one element of traitIndex.clauseDemands.
	firstClauseDemand
)

// maxClauseDemandCount fits into traits. Further demands are merged into the last.
const maxClauseDemandCount = 24

// maxPreparedWordCount bounds session.preparedWords.
const maxPreparedWordCount = 1 << 18

// traitIndex holds the traits that a word gives a statement.
type traitIndex struct {
	byWord map[statement.Word]traits
	// global holds the traits of operators, casts and other definitions that a statement can use without a word.
	global traits
	// clauseDemands holds the distinct demands in the SET clauses of functions.
	clauseDemands []snapshot.Demand
	graph         definitionGraph
}

var builtinTraits = makeTraitIndex(map[traits]string{
	// A cast to a date or time type can evaluate 'now'.
	dependsOnTransaction: `now today tomorrow yesterday transaction_timestamp age current_timestamp current_time current_date
		localtime localtimestamp timestamp timestamptz time timetz date tsrange tstzrange daterange tsmultirange tstzmultirange datemultirange`,
	changesSettings:       "set_config",
	readsUnreplicatedData: "xmin xmax cmin cmax pg_largeobject pg_largeobject_metadata repeatable",
	readsStoreXIDs:        "xmin xmax relfrozenxid datfrozenxid relminmxid datminmxid backend_xid backend_xmin catalog_xmin transactionid",
	readsReplicaState:     "pg_last_xact_replay_timestamp pg_last_wal_receive_lsn pg_stat_get_wal_receiver pg_stat_wal_receiver",
	readsDefinitions: `pg_get_viewdef pg_get_ruledef pg_get_functiondef pg_get_function_sqlbody pg_get_function_arguments pg_get_expr
		pg_get_indexdef pg_get_constraintdef pg_get_partkeydef pg_get_partition_constraintdef`,
	preparesStatement: "prepare",
	executesStatement: "execute",
})

func makeTraitIndex(wordLists map[traits]string) *traitIndex {
	index := &traitIndex{byWord: map[statement.Word]traits{}}
	for trait, wordList := range wordLists {
		for _, word := range statement.AppendWords(nil, wordList) {
			index.byWord[word] |= trait
		}
	}
	return index
}

func (i *traitIndex) getTraits(words []statement.Word) traits {
	found := i.global
	for _, word := range words {
		found |= i.byWord[word]
	}
	return found
}

// addClauseDemand returns the traits of a function whose SET clauses state demand.
func (i *traitIndex) addClauseDemand(demand snapshot.Demand) traits {
	demandIndex := slices.Index(i.clauseDemands, demand)
	if demandIndex < 0 {
		if len(i.clauseDemands) < maxClauseDemandCount {
			i.clauseDemands = append(i.clauseDemands, demand)
		}
		demandIndex = len(i.clauseDemands) - 1
		i.clauseDemands[demandIndex].Raise(demand)
	}
	return changesSettings | firstClauseDemand<<demandIndex
}

// findTraits returns the traits of a query, and raises the transaction's clauseDemand.
// After a schema change it waits for the new definitions.
func (s *session) findTraits(query *statement.Statement) traits {
	definitions, catalogRevision := s.server.definitions, s.server.config.Publisher.CatalogRevision()
	index := definitions.getIndex(catalogRevision)
	if index == nil {
		if err := s.runWait(func(context.Context) (err error) {
			index, err = definitions.loadIndex(catalogRevision)
			return err
		}); err != nil {
			s.fail(convertError(err))
			return 0
		}
	}
	found := index.getTraits(query.Words)
	if found&executesStatement != 0 {
		found |= index.getTraits(s.preparedWords) &^ preparesStatement
	}
	for demandIndex, demand := range index.clauseDemands {
		if t := &s.transaction; found&(firstClauseDemand<<demandIndex) != 0 {
			if t.clauseDemand != nil {
				demand.Raise(*t.clauseDemand)
			}
			t.clauseDemand, t.changedSettings = new(demand), true
		}
	}
	return found
}

// prepareForTraits queues what must precede the planning of a query in the current block.
func (s *session) prepareForTraits(query *statement.Statement, found traits) {
	if found&readsReplicaState != 0 {
		s.queueReplicaState()
	}
	if found&readsStoreXIDs != 0 {
		s.backend.queueCommand(command{sql: "SET LOCAL slipstream_gateway.reads_store_xids = on"}, responseDiscard)
	}
	if found&readsUnreplicatedData != 0 {
		s.queuePlanTracing()
	}
	if found&preparesStatement != 0 && query.HasEffects {
		words := statement.CompactWords(append(query.Words[:len(query.Words):len(query.Words)], s.preparedWords...))
		if len(words) > maxPreparedWordCount {
			s.fail(newError(codeProgramLimitExceeded, "the session's PREPARE statements exceed %d distinct words; run DEALLOCATE ALL", maxPreparedWordCount))
			return
		}
		s.preparedWords = words
	}
}
