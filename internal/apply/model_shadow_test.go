package apply

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
)

// The rows of a shadow table have its name before their keys. A table that apply skips has an object that gives the reason.
// Both kinds of key begin with hiddenPrefix.
const (
	hiddenPrefix     = "hidden "
	unloggedRows     = "unlogged rows"
	omittedRows      = "omitted rows"
	catchingUpPrefix = "catching up from "
)

func formatReasonKey(id change.TableID) string { return fmt.Sprint(hiddenPrefix, "reason", id) }

// selectReadable returns the part of state that readers of a store with the state stored can see.
func selectReadable(state, stored modelState) modelState {
	readable := maps.Clone(state)
	maps.DeleteFunc(readable, func(key string, _ modelRow) bool {
		return strings.HasPrefix(key, hiddenPrefix) || stored[formatReasonKey(findModelTable(key))].value != ""
	})
	return readable
}

func newModelTable(id change.TableID, name, version string) *rowset.Table {
	return &rowset.Table{ID: id, Name: name, Revision: int64(crc32.ChecksumIEEE([]byte(version))), ColumnCount: 3, Key: []rowset.KeyColumn{{Hashing: rowset.HashBytes}}, Definition: version}
}

// addLoad replaces the rows of a table. The source does not always confirm that.
func (p *modelPrimary) addLoad(transaction *modelTransaction, id change.TableID) {
	p.addSchemaChange(transaction, beginLoad, id)
	for index := range p.random.IntN(min(p.keyCount, 10)) {
		if transaction.addInsert(formatModelKey(id, index), p.newRow()); transaction.id != 0 && p.random.IntN(2) == 0 {
			p.emitChunk(transaction)
		}
	}
	if kind := []string{endLoad, endLoad, endKeylessLoad, ""}[p.random.IntN(4)]; kind != "" {
		p.addSchemaChange(transaction, kind, id)
	}
}

func (m *modelStore) IsLoadEnd(payload []byte) bool {
	return strings.HasPrefix(string(payload), endLoad)
}

func (s *modelSession) PreviewSchemaChange(_ context.Context, _ stream.Preview, payload []byte) (stream.Preview, []change.TableEffect, error) {
	kind, id, _ := parseModelPayload(payload)
	return nil, map[string][]change.TableEffect{
		redefineTable: {{Kind: change.TableRedefined, Table: id}}, beginLoad: {{Kind: change.LoadBegun, Table: id}},
		endLoad: {{Kind: change.LoadEnded, Table: id, Key: []int{0}}}, endKeylessLoad: {{Kind: change.LoadEnded, Table: id}},
	}[kind], s.runCall(false, func() error { return nil })
}

func (s *modelSession) CreateShadow(_ context.Context, request stream.ShadowRequest) (shadow *rowset.Table, _ error) {
	err := s.runCall(false, func() error {
		if m := s.store; m.random.IntN(5) > 0 {
			shadow = newModelTable(request.ShadowID, fmt.Sprint(hiddenPrefix, m.random.Uint64(), "/"), "")
			m.shadows = append(m.shadows, shadow.Name)
		}
		return nil
	})
	if err == nil && shadow == nil {
		err = stream.ErrNoShadow
	}
	return shadow, err
}

func (s *modelSession) ListShadows(context.Context) (names []string, _ error) {
	err := s.runCall(false, func() error { names = slices.Clone(s.store.shadows); return nil })
	return names, err
}

func (m *modelStore) DropShadows(_ context.Context, names []string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delay()
	m.shadows = slices.DeleteFunc(m.shadows, func(name string) bool { return slices.Contains(names, name) })
	for _, name := range names {
		maps.DeleteFunc(m.committed, func(key string, _ modelRow) bool { return strings.HasPrefix(key, name) })
	}
	return nil
}

func (s *modelSession) ApplyTableAction(_ context.Context, action change.TableAction, _ change.Barrier) error {
	return s.runCall(false, func() error {
		reasonKey := formatReasonKey(action.Table)
		if reason := s.readRow(reasonKey); reason != nil {
			if !action.ReplacesRows || reason.value != omittedRows && (reason.value != unloggedRows || !action.IsLoad) {
				return nil
			}
			s.addWrite(reasonKey, nil)
			if err := s.lockTable(action.Table, true); err != nil {
				return err
			}
		}
		if action.LacksRows && action.CatchUpFrom != 0 {
			s.addWrite(reasonKey, &modelRow{value: catchingUpPrefix + action.CatchUpFrom.String()})
		} else if action.LacksRows {
			s.addWrite(reasonKey, &modelRow{value: omittedRows})
		}
		if action.Shadow == "" {
			return nil
		}
		return s.insertShadowRows(action.Shadow)
	})
}

func (s *modelSession) insertShadowRows(name string) error {
	if !slices.Contains(s.store.shadows, name) {
		return fmt.Errorf("the shadow table %s has been dropped before its installation", name)
	}
	visible := maps.Clone(s.store.committed)
	visible.applyWrites(s.writes)
	for _, shadowKey := range slices.Sorted(maps.Keys(visible)) {
		if key, isOwn := strings.CutPrefix(shadowKey, name); isOwn {
			if err := s.writeRow(key, false, func(*modelRow) *modelRow { return new(visible[shadowKey]) }); err != nil {
				return err
			}
			s.store.installedRowCount++
		}
	}
	return nil
}

// copyTables gives the tables that apply skips their rows of source.
func (m *modelStore) copyTables(source modelState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id := change.TableID(1); id <= modelTableCount; id++ {
		if m.committed[formatReasonKey(id)].value == "" {
			continue
		}
		maps.DeleteFunc(m.committed, func(key string, _ modelRow) bool { return findModelTable(key) == id || key == formatReasonKey(id) })
		for key, row := range source {
			if findModelTable(key) == id {
				m.committed[key] = row
			}
		}
	}
}

func (m *modelStore) hasSkippedTable() bool {
	committed := m.copyCommitted()
	return slices.ContainsFunc(slices.Collect(maps.Keys(committed)), func(key string) bool { return strings.HasPrefix(key, hiddenPrefix+"reason") })
}
