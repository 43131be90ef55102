// Package changetest holds test doubles for the consumers of change records.
package changetest

import (
	"context"

	"slipstream/internal/change"
)

// ChannelLog is a log that delivers the records that a test sends.
type ChannelLog chan []change.Record

// Next returns the next batch that the test sends.
func (l ChannelLog) Next(ctx context.Context) ([]change.Record, error) {
	select {
	case records := <-l:
		return records, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
