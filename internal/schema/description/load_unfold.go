package description

import (
	"bytes"
	"errors"
	"slices"

	"slipstream/internal/change"
)

var loadBeginPrefix, _, _ = bytes.Cut(EncodeLoadBegin(0, nil), []byte(`"oid"`))

var errIrregularLoad = errors.New("a load is not only inserts of one layout that its end follows")

// loadUnfolder holds back the rows of each load until the schema changes that describe them have passed.
type loadUnfolder struct {
	unfolded []byte
	// open has the loads that have begun, and ended those whose ends are the latest changes.
	open  map[change.TableID]*heldLoad
	ended []*heldLoad
	// previousPayload is that of the latest change that is no row of a load.
	previousPayload []byte
}

type heldLoad struct {
	action change.TableAction
	rows   []byte
}

// UnfoldLoads returns the changes of a transaction in a form that one session can apply in order, without shadow tables. The rows
// of each load follow its end, and a change.TableAction that makes their table ready and empty. That is not possible for an irregular load.
func UnfoldLoads(changes []byte) (unfolded []byte, isPossible bool) {
	if !bytes.Contains(changes, loadBeginPrefix) {
		return changes, true
	}
	u := loadUnfolder{unfolded: make([]byte, 0, len(changes)), open: map[change.TableID]*heldLoad{}}
	err := change.VisitChanges(changes, u.addChange)
	u.releaseEndedLoads()
	return u.unfolded, err == nil && len(u.open) == 0
}

func (u *loadUnfolder) addChange(next *change.Change) error {
	isEnd := next.Op == change.OpSchema && IsLoadEnd(next.Payload)
	if !isEnd {
		u.releaseEndedLoads()
	}
	if load := u.open[next.Table]; next.Op != change.OpSchema && load != nil {
		if load.action.LoadedLayout == nil {
			load.action.LoadedLayout = new(next.Layout)
		}
		if next.Op != change.OpInsert || next.Layout != *load.action.LoadedLayout {
			return errIrregularLoad
		}
		load.rows = next.AppendTo(load.rows)
		return nil
	}
	previousPayload := u.previousPayload
	if u.previousPayload = next.Payload; !isEnd && (next.Op != change.OpSchema || !bytes.HasPrefix(next.Payload, loadBeginPrefix)) {
		u.unfolded = next.AppendTo(u.unfolded)
		return nil
	}
	event := parseOnlyEntry(next.Payload)
	if event == nil || isEnd != (u.open[change.TableID(event.OID)] != nil) {
		return errIrregularLoad
	}
	id := change.TableID(event.OID)
	if isEnd {
		u.ended = append(u.ended, u.open[id])
		delete(u.open, id)
		return nil
	}
	// The beginning of a load has the effect of a rewrite. Without it, the rewrites of consecutive partitions are reconciled together.
	if previous := parseOnlyEntry(previousPayload); previous == nil || previous.Class != ClassRewrite || previous.OID != event.OID {
		u.unfolded = next.AppendTo(u.unfolded)
	}
	described, err := event.Definition.Decode()
	u.open[id] = &heldLoad{action: change.TableAction{Table: id, ReplacesRows: true, IsLoad: true,
		HasCheckedRowTypes: slices.ContainsFunc(described.LoadColumns, func(column LoadColumn) bool { return column.RowTypeDigest != 0 })}}
	return err
}

// parseOnlyEntry returns nil unless encoded is a payload with one entry.
func parseOnlyEntry(encoded []byte) *Entry {
	if parsed, err := ParsePayload(encoded); err == nil && len(parsed.Entries) == 1 {
		return &parsed.Entries[0]
	}
	return nil
}

// releaseEndedLoads puts all actions first, so that their tables' definitions are loaded together.
func (u *loadUnfolder) releaseEndedLoads() {
	for _, load := range u.ended {
		u.unfolded = append(u.unfolded, load.action.Encode()...)
	}
	for _, load := range u.ended {
		u.unfolded = append(u.unfolded, load.rows...)
	}
	u.ended = nil
}
