package pgoutput

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/primary"
	"slipstream/internal/schema/description"
	"slipstream/internal/source"
)

// duplicateFilePattern matches the error of PostgreSQL's bug 19555. The server does not translate it.
var duplicateFilePattern = regexp.MustCompile(`^unexpected duplicate for tablespace \d+, relfile\w+ (\d+)$`)

// replaceUndecodableTransaction returns errEndReached after it has delivered a source.Summary in place of
// the transaction at which a walsender without streaming has failed with cause. For other errors it returns cause.
func (s *logicalSource) replaceUndecodableTransaction(ctx context.Context, d *decoder, history change.History, cause error) error {
	target := d.identifyFailedTransaction(cause)
	if s.config.Summarize == nil || target == (source.SummaryTarget{}) {
		return cause
	}
	summary, err := s.config.Summarize(ctx, s.config, d.position, target)
	if primary.IsUnavailable(err) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w; cannot read that transaction from the WAL instead: %s", cause, err.Error())
	}
	s.config.Logger.Warn("pgoutput cannot decode a transaction, so replicas copy the tables that it has written", "position", summary.Position, "reason", cause)
	if err := d.commitSummary(history, summary); err != nil {
		return err
	}
	s.summarized = progress{history, summary.Position}
	return errEndReached
}

// identifyFailedTransaction returns the zero value unless cause says that the walsender cannot send one transaction.
func (d *decoder) identifyFailedTransaction(cause error) (target source.SummaryTarget) {
	if serverErr, isServerErr := errors.AsType[*pgconn.PgError](cause); isServerErr && duplicateFilePattern.MatchString(serverErr.Message) {
		if fileNumber, err := strconv.ParseUint(duplicateFilePattern.FindStringSubmatch(serverErr.Message)[1], 10, 32); err == nil {
			target.FileNumber = uint32(fileNumber)
		}
	} else if d.state == stateInTransaction && (pgclient.IsOversizedRow(cause) || primary.HasErrorCode(cause, internalErrorCode)) {
		target.XID = d.top
	} else if isServerErr && serverErr.Message == "invalid ordering of speculative insertion changes" {
		target.HasUnmatchedConfirmation = true
	}
	return target
}

// commitSummary discards what the walsender has sent of the transaction.
func (d *decoder) commitSummary(history change.History, summary source.Summary) error {
	if err := d.assembler.Reset(history); err != nil {
		return err
	}
	d.top, d.impacts = summary.XID, nil
	for _, payload := range summary.Payloads {
		if err := d.addCatalogChange(d.top, &change.Change{Op: change.OpSchema, Payload: payload}, description.FindImpact(payload)); err != nil {
			return err
		}
	}
	if err := d.commit(d.top, summary.CommitLSN, summary.Position, summary.Time); err != nil {
		return err
	}
	return d.assembler.Flush()
}
