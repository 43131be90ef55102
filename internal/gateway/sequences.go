package gateway

import (
	"context"
	"encoding/json"
	"math"
	"slices"
	"time"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/sqltext"
)

// A statement that may read a sequence has the values copied from the primary. Without that, the store refuses the read.

// definitionsSQL gives each sequence one of these words as its source.
const (
	// distinctSequenceWord is for a name that a statement has only if it uses the sequence.
	distinctSequenceWord  = "slipstream_distinct_sequence"
	ambiguousSequenceWord = "slipstream_ambiguous_sequence"
)

// blockPlanEpoch is the epoch of no snapshot. A plan that has passed a sequence's guard is valid only in the block of the copy.
const blockPlanEpoch = math.MaxUint64

// sequenceReuseTime is how long the later statements of an explicit transaction use a copy. pg_dump has one for each sequence.
const sequenceReuseTime = time.Second

// sequenceCopy is the latest result of PrimaryReader.CopySequences for a session.
type sequenceCopy struct {
	block      *block
	finishedAt time.Time
	// reasons is the value of slipstream_store.unread_sequences.
	reasons string
}

func mayReadSequence(found statementEffects) bool {
	return found&readsSequence != 0 || found&namesSequenceColumn != 0 && found&(namesSequence|computesSQL) != 0
}

func (i *effectIndex) selectsWholeSequence(words []statement.TokenHash) bool {
	return slices.ContainsFunc(words, func(mark statement.TokenHash) bool { return i.byWord[mark.ToWholeSequence()]&namesSequence != 0 })
}

// copySequences follows the choice of the current block's snapshot. It leaves a failure of the copy to the store,
// because the statement may read no sequence after all.
func (s *session) copySequences() bool {
	var reasons map[uint32]string
	if err := s.runWait(func(ctx context.Context) (err error) {
		if reasons, err = s.server.config.Primary.CopySequences(ctx); err != nil {
			reasons = map[uint32]string{0: "the primary does not answer, or the replica is too far behind it; the replica's log has the error"}
		}
		return context.Cause(ctx)
	}); err != nil {
		return s.check(convertError(err))
	}
	encoded, _ := json.Marshal(reasons) // It cannot fail for this type.
	s.sequences = sequenceCopy{s.block.Load(), time.Now(), string(encoded)}
	s.backend.planEpoch = blockPlanEpoch
	return true
}

// repeatSequenceCopy precedes the repetition of an attempt that has a copy for the block previous. The new snapshot can have rows
// above those values. The recorded requests have the earlier reasons, so other ones fail the group.
func (s *session) repeatSequenceCopy(previous *block) bool {
	earlier := s.sequences
	if earlier.block != previous {
		return true
	}
	if s.copySequences() && s.sequences.reasons != earlier.reasons {
		s.fail(errChangedDefinition)
	}
	return !s.hasError
}

func (s *session) queueSequenceValues() {
	isReusable := s.sequences.block == s.block.Load() && s.transaction.isExplicit && time.Since(s.sequences.finishedAt) <= sequenceReuseTime
	if !isReusable && !s.copySequences() {
		return
	}
	s.backend.queueCommand(command{sql: "DISCARD PLANS"}, responseDiscard) // Only planning evaluates a sequence's guard.
	s.backend.queueCommand(command{sql: "SET LOCAL slipstream_store.unread_sequences = " + sqltext.QuoteLiteral(s.sequences.reasons)}, responseDiscard)
}
