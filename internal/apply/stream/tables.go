package stream

import (
	"errors"
	"maps"
	"slices"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/change"
)

const (
	// Shadow tables have the IDs from firstShadowID on, which no replicated table has.
	firstShadowID  change.TableID = 1000
	maxShadowCount                = int(change.FirstUserOID - firstShadowID)
	// A guessed key has at most these many columns and bytes.
	maxGuessedKeyColumns, maxGuessedKeyBytes = 3, 100
)

// Preview is the store's summary of a stream's schema changes so far. It is immutable, and nil before the first one.
type Preview any

// ShadowRequest asks for a shadow table with ShadowID that can take the rows of Table.
type ShadowRequest struct {
	Preview         Preview
	Table, ShadowID change.TableID
	// IsLoad is set for the rows after change.LoadBegun. DistinctColumnCount is then zero, or the number of leading columns that tell the first ones apart.
	IsLoad              bool
	DistinctColumnCount int
}

// ErrNoShadow is wrapped by an error of Planner.CreateShadow that leaves the session usable.
var ErrNoShadow = errors.New("the table cannot have a shadow table")

// Planner is the part of a session that routing needs. Its calls leave no transaction.
type Planner interface {
	// PreviewSchemaChange returns the effects of a schema change that follows those in earlier. It takes no lock.
	PreviewSchemaChange(earlier Preview, payload []byte) (Preview, []change.TableEffect, error)
	// CreateShadow commits an empty table that readers do not see.
	CreateShadow(request ShadowRequest) (*rowset.Table, error)
}

// tableMode says where the rows of a table go.
type tableMode uint8

const (
	// unaltered tables are written by the workers.
	unaltered tableMode = iota
	// redefined tables have their rows pending.
	redefined
	// emptied tables become shadowed with their next row.
	emptied
	// shadowed tables have all their rows in a shadow table, or in an overflow.
	shadowed
)

// tableState is what a stream has done to a table, up to and including a chunk.
type tableState struct {
	sequence int
	mode     tableMode
	rowRun
	// firstIndex is that of the change with which the version has begun.
	firstIndex uint64
	// shadow can be nil for a load, all of whose rows then overflow.
	shadow *rowset.Table
	// isLoad is set from change.LoadBegun on, and isLoading until change.LoadEnded.
	isLoad, isLoading  bool
	hasCheckedRowTypes bool
	// An overflow is the pending rows of a shadowed table, which the commit always omits. overflows is set if every further row joins it.
	overflows, hasOverflow bool
	// hasLoadedRows is set if a row has preceded change.LoadEnded. The table is then not ready until an installation.
	hasLoadedRows bool
	// emptiedVersion is the first version that has begun without rows, and truncatedVersion that of the latest change.TableEmptied. Both can be zero.
	emptiedVersion, truncatedVersion int
	isDropped                        bool
}

// rowRun identifies the rows of a table between two changes of its definition or storage.
type rowRun struct {
	// version counts those changes, and generation the times that the table has become shadowed.
	version, generation int
}

func (t *tableState) getInstallation(id change.TableID) (action change.TableAction, isNeeded bool) {
	action = change.TableAction{Table: id, ReplacesRows: true, IsLoad: t.isLoad, HasCheckedRowTypes: t.hasCheckedRowTypes}
	if t.shadow != nil {
		action.Shadow = t.shadow.Name
	}
	return action, t.mode == shadowed && !t.isLoading
}

func (r *router) getTable(id change.TableID) tableState {
	if history := r.tables[id]; len(history) > 0 {
		return history[len(history)-1]
	}
	return tableState{mode: unaltered}
}

// editTable returns the state for the present chunk.
func (c *chunkRouter) editTable(id change.TableID) *tableState {
	if state := c.getTable(id); len(c.tables[id]) == 0 || state.sequence < c.sequence {
		state.sequence = c.sequence
		c.tables[id] = append(c.tables[id], state)
	}
	return &c.tables[id][len(c.tables[id])-1]
}

// findTable resolves the ID of a replicated table or of a shadow table.
func (t *Task) findTable(id change.TableID) *rowset.Table {
	if shadow := findShadow(t.Stream.router.shadows, id); shadow != nil {
		return shadow.Table
	}
	return t.Catalog[id]
}

// routeCatalogChange makes a truncation or a schema change pending, after the installation of the shadow tables that it ends.
func (c *chunkRouter) routeCatalogChange(next *change.Change) error {
	effects := []change.TableEffect{{Kind: change.TableEmptied, Table: next.Table}}
	if next.Op == change.OpSchema {
		previewed, err := c.previewChange(c.getPreview(), c.offset, next.Payload)
		if err != nil {
			return err
		}
		effects, c.previews = previewed.effects, append(c.previews, chunkPreview{c.sequence, previewed.preview})
	} else if state := c.editTable(next.Table); state.mode == shadowed && !state.isLoad {
		state.mode = emptied // The truncation discards the shadow table's rows. Only a load has to be installed, to make its table ready.
	}
	for _, effect := range effects {
		c.applyEffect(effect)
	}
	return nil
}

func (c *chunkRouter) applyEffect(effect change.TableEffect) {
	switch id, state := effect.Table, c.getTable(effect.Table); effect.Kind {
	case change.TableRedefined:
		if state.mode != emptied && !state.isLoading { // The source ends a load only if its columns are still the table's.
			c.beginRun(id, redefined)
		}
	case change.TypesRedefined:
		for _, id := range slices.Sorted(maps.Keys(c.tables)) {
			if state := c.getTable(id); state.mode != emptied || state.isLoading {
				c.beginRun(id, redefined)
			}
		}
	case change.TableEmptied:
		begun := c.beginRun(id, emptied)
		begun.truncatedVersion = begun.version
	case change.LoadBegun:
		begun := c.beginRun(id, emptied)
		begun.isLoad, begun.isLoading, begun.hasCheckedRowTypes = true, true, effect.HasCheckedRowTypes
	case change.LoadEnded:
		if state.isLoading {
			// Without a key, the shadow table of a load may have no index to find rows.
			hasKey := state.shadow != nil && len(effect.Key) > 0 &&
				slices.EqualFunc(state.shadow.Key, effect.Key, func(column rowset.KeyColumn, index int) bool { return column.Index == index })
			ended := c.editTable(id)
			ended.isLoading, ended.overflows = false, state.overflows || !hasKey
			ended.hasLoadedRows = state.mode == shadowed
		}
	case change.TableDropped:
		if state.emptiedVersion > 0 {
			c.beginRun(id, redefined).isDropped = true
		}
	}
}

func (c *chunkRouter) beginRun(id change.TableID, mode tableMode) *tableState {
	state := c.editTable(id)
	if action, isNeeded := state.getInstallation(id); isNeeded {
		c.pending.addInstallation(pendingKey{id, state.rowRun, true}, action, state.hasLoadedRows)
	}
	*state = tableState{sequence: c.sequence, mode: mode, rowRun: rowRun{state.version + 1, state.generation}, firstIndex: c.task.chunks[c.sequence].Start + uint64(c.offset),
		emptiedVersion: state.emptiedVersion, truncatedVersion: state.truncatedVersion, isDropped: state.isDropped}
	if mode == emptied && state.emptiedVersion == 0 {
		state.emptiedVersion = state.version
	}
	return state
}

// tableRoute is the treatment of one table's rows. Workers write them to table if that is set, and otherwise they go to bucket.
type tableRoute struct {
	pendingKey
	table            *rowset.Table
	bucket           bucket
	takesOnlyInserts bool
}

// routeTable takes the first of consecutive row changes of one table.
func (c *chunkRouter) routeTable(next *change.Change) (tableRoute, error) {
	id := next.Table
	failedChunk, hasFailed := c.task.failedTables[id]
	hasFailed = hasFailed && c.sequence >= failedChunk
	if mode := c.getTable(id).mode; mode == emptied || mode == shadowed {
		if err := c.updateShadow(next, !hasFailed && c.task.allowsShadows); err != nil {
			return tableRoute{}, err
		}
	}
	state := c.getTable(id)
	routed := tableRoute{pendingKey{id, state.rowRun, state.mode == shadowed}, nil, pendingBucket, state.isLoading && !state.overflows}
	switch {
	case state.mode == redefined || state.overflows || hasFailed:
		return routed, nil
	case state.mode == shadowed:
		routed.table = state.shadow
		if !slices.ContainsFunc(c.routed.redirections, func(known redirection) bool { return known.shadow == state.shadow.ID }) {
			c.routed.redirections = append(c.routed.redirections, redirection{c.offset, id, state.shadow.ID})
		}
	default:
		if _, isKnown := c.task.firstChunks[id]; !isKnown {
			c.task.firstChunks[id] = c.sequence
		}
		routed.table = c.task.Catalog[id]
	}
	if routed.bucket = skippedBucket; routed.table != nil {
		if routed.bucket, c.routed.table = firstBucket, routed.table; c.keys != nil {
			c.keys.selectTable(routed.table.ID, c.task.chunks[c.sequence])
		}
	}
	return routed, nil
}

// addPendingRow takes a row of the recent table. The key router can make one pending while a shadow table takes the others.
func (c *chunkRouter) addPendingRow(row *change.Change) {
	if c.recent.isOverflow && !c.getTable(row.Table).hasOverflow {
		c.editTable(row.Table).hasOverflow = true
	}
	c.pending.addRow(c.recent.pendingKey, row)
}

// updateShadow precedes a row change of an emptied or shadowed table.
func (c *chunkRouter) updateShadow(next *change.Change, isAllowed bool) error {
	state := c.editTable(next.Table)
	if state.mode == emptied {
		if isAllowed && len(c.shadows) < maxShadowCount {
			if err := c.createShadow(next.Table, state); err != nil {
				return err
			}
		}
		if state.shadow != nil || state.isLoad {
			state.mode, state.generation = shadowed, state.generation+1
		}
	}
	switch isUsable := isAllowed && state.shadow != nil && state.shadow.AcceptsLayout(next.Layout); {
	case state.overflows || state.hasOverflow && !isUsable || state.isLoading && (!isUsable || next.Op != change.OpInsert):
		state.overflows = true
	case !isUsable:
		c.beginRun(next.Table, redefined)
	}
	return nil
}

func (c *chunkRouter) createShadow(id change.TableID, state *tableState) (err error) {
	if isDiscarded, err := c.isDiscardedInChunk(id, state.isLoad); isDiscarded || err != nil {
		return err // So few rows cost less at the commit than a shadow table does.
	}
	request := ShadowRequest{Preview: c.getPreview(), Table: id, ShadowID: firstShadowID + change.TableID(len(c.shadows)), IsLoad: state.isLoad}
	if state.isLoad {
		if request.DistinctColumnCount, err = c.countDistinctColumns(id); err != nil {
			return err
		}
	}
	if state.shadow, err = c.planner.CreateShadow(request); err == nil {
		c.shadows = append(c.shadows, Shadow{state.shadow, pendingKey{id, rowRun{state.version, state.generation + 1}, true}})
	} else if errors.Is(err, ErrNoShadow) {
		return nil
	}
	return err
}

// countDistinctColumns returns ShadowRequest.DistinctColumnCount for the rest of the present chunk.
func (c *chunkRouter) countDistinctColumns(id change.TableID) (int, error) {
	count, seen := 1, map[string]bool{}
	err := c.task.Stream.storage.visitChunk(c.sequence, func(offset int, next *change.Change) error {
		if offset < c.offset || next.Op != change.OpInsert || next.Table != id {
			return nil
		}
		values, err := next.New.SplitPrefix(nil, maxGuessedKeyColumns)
		size := 0
		for index, value := range values {
			if size += len(value); size > maxGuessedKeyBytes && index < count {
				count = maxGuessedKeyColumns + 1
			} else if size <= maxGuessedKeyBytes {
				if seen[string(next.New[:size])] {
					count = max(count, index+2)
				}
				seen[string(next.New[:size])] = true
			}
		}
		if count > len(values) {
			count = maxGuessedKeyColumns + 1
		}
		return err
	})
	return count % (maxGuessedKeyColumns + 1), err
}
