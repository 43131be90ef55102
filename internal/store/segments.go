package store

import (
	"context"
	"fmt"
	"strings"

	"slipstream/internal/apply"
)

// segmentSeparator separates the incarnation and the decided segments in the column incarnation of slipstream.progress.
const segmentSeparator = " "

// formatIncarnation returns the value of that column.
func formatIncarnation(incarnation string, segments []apply.SegmentID) string {
	fields := []string{incarnation}
	for _, id := range segments {
		fields = append(fields, string(id))
	}
	return strings.Join(fields, segmentSeparator)
}

// ListKeptSegments implements apply.Store.
func (s *Store) ListKeptSegments() []apply.SegmentID { return s.keptSegments }

func (s *session) PrepareSegment(ctx context.Context) (apply.SegmentID, error) {
	id := fmt.Sprintf("%s:%s:segment:%d", s.store.name, s.store.incarnation, s.store.segmentCount.Add(1))
	return apply.SegmentID(id), s.prepareTransaction(ctx, id)
}

func (s *session) CommitSegment(ctx context.Context, id apply.SegmentID) error {
	return s.runCommand(ctx, "COMMIT PREPARED "+quoteLiteral(string(id)))
}

func (s *session) RollBackSegment(ctx context.Context, id apply.SegmentID) error {
	return s.runCommand(ctx, "ROLLBACK PREPARED "+quoteLiteral(string(id)))
}
