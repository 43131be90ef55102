package description

import (
	"bytes"
	"errors"
	"slices"

	"slipstream/internal/change"
)

var loadBeginPrefix, _, _ = bytes.Cut(EncodeLoadBegin(0, nil), []byte(`"oid"`))

var errIrregularLoad = errors.New("a load is not only inserts that its end follows")

// loadUnfolder holds back the rows of each load until the schema changes that describe them have passed.
type loadUnfolder struct {
	unfolded []byte
	// open has the loads that have begun, and ended those whose ends are the latest changes.
	open  map[change.TableID]*heldLoad
	ended []*heldLoad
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
		if next.Op != change.OpInsert {
			return errIrregularLoad
		}
		load.rows = next.AppendTo(load.rows)
		return nil
	}
	if !isEnd {
		u.unfolded = next.AppendTo(u.unfolded)
	}
	if isEnd || next.Op == change.OpSchema && bytes.HasPrefix(next.Payload, loadBeginPrefix) {
		return u.addEvents(next.Payload)
	}
	return nil
}

// addEvents takes a result of EncodeLoadBegin or EncodeLoadEnd.
func (u *loadUnfolder) addEvents(encoded []byte) error {
	parsed, err := ParsePayload(encoded)
	if err != nil {
		return err
	}
	for _, e := range parsed.Entries {
		id := change.TableID(e.OID)
		switch load := u.open[id]; {
		case e.Class == ClassLoaded && load != nil:
			delete(u.open, id)
			u.ended = append(u.ended, load)
		case e.Class == ClassLoad && load == nil:
			described, err := e.Definition.Decode()
			if err != nil {
				return err
			}
			u.open[id] = &heldLoad{action: change.TableAction{Table: id, ReplacesRows: true, IsLoad: true, PrecedesLoadedRows: true,
				HasCheckedRowTypes: slices.ContainsFunc(described.LoadColumns, func(column LoadColumn) bool { return column.RowTypeDigest != 0 })}}
		default:
			return errIrregularLoad
		}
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
