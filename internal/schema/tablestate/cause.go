package tablestate

import "strings"

// Cause is the stored code of why a table is not ready. A released code must keep its meaning.
// To add one, declare it here and give it a row in causes.
type Cause string

// The causes of a copy.
const (
	CauseUnloggedRows      Cause = "unlogged_rows"
	CauseRepublished       Cause = "republished"
	CauseRefreshed         Cause = "refreshed"
	CauseRewritten         Cause = "rewritten"
	CauseOmittedRows       Cause = "omitted_rows"
	CauseTruncated         Cause = "truncated"
	CauseUnreliableLog     Cause = "unreliable_log"
	CauseOutdatedValues    Cause = "outdated_values"
	CauseSlowRows          Cause = "slow_rows"
	CauseRejectedRow       Cause = "rejected_row"
	CauseShadowFailure     Cause = "shadow_failure"
	CauseAbsentOnPeer      Cause = "absent_on_peer"
	CauseChangedDuringSeed Cause = "changed_during_seed"
	CauseReplicableAtStart Cause = "replicable_at_start"
	CauseExtensionScript   Cause = "extension_script"
	CauseResync            Cause = "resync"
	CauseRenumberedTypes   Cause = "renumbered_types"
	CauseZeroPages         Cause = "zero_pages"
	// CauseRefreshedConcurrently leaves the table's old rows to older snapshots.
	CauseRefreshedConcurrently Cause = "refreshed_concurrently"
	// CauseLaterSnapshot needs no copy: seed.JoinTables ends or replaces it.
	CauseLaterSnapshot Cause = "later_snapshot"
)

// The causes of a catch-up, which is a copy that needs no snapshot while its backlog exists.
const (
	CauseLargeTransaction Cause = "large_transaction"
	CauseSlowCatchUp      Cause = "slow_catch_up"
)

// The causes of a refusal.
const (
	CauseSequence    Cause = "sequence"
	CauseExcluded    Cause = "excluded"
	CauseUnpublished Cause = "unpublished"
	// CauseIneligible stands for every cause of capture/sql/eligibility.sql.
	CauseIneligible Cause = "ineligible"
	// CauseDefinition means that the store cannot create the table, a column, its key or a child as described.
	CauseDefinition Cause = "definition"
	// CauseUndecodableType means that the source of the replica's relay cannot deliver the values of a column.
	CauseUndecodableType Cause = "undecodable_type"
	// CauseValue means that the primary cannot send, or the store cannot hold, one of the table's rows.
	CauseValue             Cause = "value"
	CauseGeneratedMismatch Cause = "generated_mismatch"
)

// The causes of a refusal or a copy.
const (
	// CausePartitionViolation also refuses the table's ancestors: see slipstream.list_misrouting_tables.
	CausePartitionViolation Cause = "partition_violation"
	// CauseMigrated is that of a table whose state an earlier release has stored, with a text that implied no special treatment.
	CauseMigrated Cause = "migrated"
)

// completion says which changes of the primary give a table in Copying all its rows, so that it needs no copy.
type completion int

const (
	// byLaterTruncation needs two truncating transactions. The cause can have replaced one with byCopyOnly while the first was open.
	byLaterTruncation completion = iota
	// byCopyOnly means that the log can lack further rows of an open transaction, or that applying them would fail again.
	byCopyOnly
	byTruncation
	// byLoad includes byTruncation.
	byLoad
	// byReplacement is byLaterTruncation, or any shadow table.
	byReplacement
)

// causeTraits are all that the transitions know about a Cause.
type causeTraits struct {
	// text is for people only. %s stands for the event's Detail, or for the position of a catch-up.
	text       string
	completion completion
	// isPersistent causes are kept by a reconciliation that would give the copy another one.
	isPersistent bool
	isCatchUp    bool
	// needsPrimary is set if a peer can have the same wrong rows.
	needsPrimary bool
}

var causes = map[Cause]causeTraits{
	CauseUnloggedRows:          {text: "it was created with rows that were not logged", completion: byLoad},
	CauseRepublished:           {text: "it has just become replicable", completion: byLoad},
	CauseRefreshed:             {text: "it was refreshed", completion: byLoad},
	CauseRefreshedConcurrently: {text: "it was refreshed concurrently", completion: byLoad},
	CauseRewritten:             {text: "the primary rewrote it without logging the new rows", completion: byLoad},
	CauseOmittedRows:           {text: "a transaction wrote many of its rows between two changes of its definition", completion: byReplacement},
	CauseTruncated:             {text: "it was truncated during its copy", completion: byTruncation},
	CauseUnreliableLog: {text: "a type of its columns changed while it was being written, or a row exceeded 1000 MiB",
		completion: byCopyOnly, isPersistent: true},
	CauseOutdatedValues: {text: "a definition that its key or its generated columns depend on has changed",
		completion: byCopyOnly, isPersistent: true},
	CauseSlowRows:          {text: "writing the table's rows exceeded the limit of CPU time inside a commit", completion: byCopyOnly},
	CauseRejectedRow:       {text: "a row could not be applied: %s"},
	CauseShadowFailure:     {text: "its rows could not be applied before their commit: %s"},
	CauseAbsentOnPeer:      {text: "the peer that seeded this replica lacked its rows"},
	CauseChangedDuringSeed: {text: "it was truncated or altered during the seed"},
	CauseReplicableAtStart: {text: "it has become replicable at this replica's start"},
	CauseExtensionScript:   {text: "an extension's script wrote it"},
	CauseRenumberedTypes:   {text: "its values contained the OIDs that an earlier release gave their types"},
	CauseLaterSnapshot:     {text: "the seed has copied it from a later snapshot", completion: byCopyOnly},
	CauseZeroPages:         {text: "its clone had a page of zeros, and no index proved that page to be unused", needsPrimary: true},
	CauseResync:            {text: "an operator ran slipstream resync", needsPrimary: true},

	CauseLargeTransaction: {text: "it is catching up with the large transaction at %s", completion: byCopyOnly, isCatchUp: true},
	CauseSlowCatchUp: {text: "it is catching up with the large transaction at %s, after slow writes to it",
		completion: byCopyOnly, isCatchUp: true},

	CauseSequence:        {text: "sequence values are not replicated"},
	CauseExcluded:        {text: "this replica's table patterns exclude it"},
	CauseUnpublished:     {text: "the primary has not published it"},
	CauseIneligible:      {text: "%s"},
	CauseDefinition:      {text: "%s"},
	CauseUndecodableType: {text: "%s"},
	CauseValue:           {text: "%s"},
	CauseGeneratedMismatch: {text: "the primary's values of its generated columns (%s) are not those that their expressions give now; " +
		"update the columns that they are computed from, and then run slipstream resync"},

	CausePartitionViolation: {text: "this replica assigns a row to another partition, as it can with another version of glibc or ICU: %s",
		completion: byCopyOnly, isPersistent: true, needsPrimary: true},
	CauseMigrated: {text: "%s"},
}

// Describe returns the text of c, for an event with this Detail.
func (c Cause) Describe(detail string) string {
	return strings.Replace(causes[c].text, "%s", detail, 1)
}

// NeedsPrimary reports whether a copy for c must not read a peer.
func (c Cause) NeedsPrimary() bool { return causes[c].needsPrimary }

// KeepsOlderSnapshots reports whether snapshots that precede a copy for c can still read the table. That copy must not truncate it.
func (c Cause) KeepsOlderSnapshots() bool { return c == CauseRefreshedConcurrently }
