package router

import (
	"cmp"

	"slipstream/internal/gateway/allowlist"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire/routerlink"
)

// shortcuts is the part of a gateway's allowlist that the router applies itself.
type shortcuts struct {
	// point is where the replica was when it sent them.
	point routerlink.Point
	// writingCalls go to the primary at once, so they need no replica to refuse them, and wait for none.
	writingCalls map[statement.Reference]bool
	// addressReaders has the names that reach inet_client_addr, including its own.
	addressReaders allowlist.Table
}

// noteShortcuts takes those of status, unless a replica that is further ahead has sent its own.
func (p *primaryServer) noteShortcuts(status *routerlink.Status) {
	next := &shortcuts{point: status.Point, writingCalls: map[statement.Reference]bool{}, addressReaders: allowlist.Table{}}
	for reference, needs := range status.Shortcuts {
		if needs&allowlist.MayWrite != 0 && reference.GetUse() == statement.UseCall {
			next.writingCalls[reference] = true
		}
		if needs &= allowlist.ReadsClientAddress | allowlist.HasAddressPolicy; needs != 0 {
			next.addressReaders[reference] = needs
		}
	}
	for {
		present := p.shortcuts.Load()
		isOlder := present != nil &&
			cmp.Or(cmp.Compare(next.point.History.Timeline, present.point.History.Timeline), cmp.Compare(next.point.Position, present.point.Position)) < 0
		if isOlder || p.shortcuts.CompareAndSwap(present, next) {
			return
		}
	}
}
