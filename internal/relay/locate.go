package relay

import (
	"context"
	"errors"

	"slipstream/internal/change"
	"slipstream/internal/relay/wire"
)

// LocateSnapshot returns the position whose state an ordinary snapshot of the primary shows, or 0 if it shows no
// prefix of the commit order. It fails unless a relay that reads the primary, to which a following relay forwards the request, is current.
func (c ClientConfig) LocateSnapshot(ctx context.Context, history change.History, snapshot *change.Snapshot) (change.Position, error) {
	conn, errs := c.connectToAny(ctx, c.Addresses, wire.Hello{Purpose: wire.PurposeLocate, History: history, Snapshot: snapshot})
	if conn == nil {
		return 0, errors.Join(append(errs, ctx.Err(), c.Validate())...)
	}
	conn.close()
	return conn.reply.Position, nil
}
