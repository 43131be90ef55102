package stream

import (
	"math"
	"slices"

	"slipstream/internal/change"
)

// Rows are superseded if their own transaction later drops, loads or truncates their table. They need neither a shadow table nor work at the commit.

// supersededRuns has the versions [first, end) of each table whose rows and installations the commit omits.
type supersededRuns map[change.TableID]versionRange

type versionRange struct{ first, end int }

func (s supersededRuns) containsRun(key pendingKey) bool {
	return s[key.id].first <= key.version && key.version < s[key.id].end
}

// findSupersededRuns takes the blocks of a sealed stream. Each range begins where the store's table has no rows, so no later
// schema change meets outdated ones. Between two loads the table is not ready, so it is copied if the last installation fails.
func (r *router) findSupersededRuns(blocks []pendingBlock) supersededRuns {
	superseded, isLoaded := supersededRuns{}, map[change.TableID]bool{}
	addLoad := func(id change.TableID, version int, hasLoadedRows bool) {
		isLoaded[id] = true
		if versions, isFound := superseded[id]; isFound {
			superseded[id] = versionRange{versions.first, version}
		} else if hasLoadedRows {
			superseded[id] = versionRange{version, version}
		}
	}
	for _, block := range blocks {
		if block.installation != nil && block.installation.IsLoad {
			addLoad(block.id, block.version, block.hasLoadedRows)
		}
	}
	for id := range r.tables {
		state := r.getTable(id)
		if action, isNeeded := state.getInstallation(id); isNeeded && action.IsLoad {
			addLoad(id, state.version, state.hasLoadedRows)
		} else if state.isDropped {
			superseded[id] = versionRange{state.emptiedVersion, math.MaxInt}
		} else if !isLoaded[id] {
			superseded[id] = versionRange{state.emptiedVersion, state.truncatedVersion}
		}
	}
	return superseded
}

// previewedChange is the result of Planner.PreviewSchemaChange.
type previewedChange struct {
	preview Preview
	effects []change.TableEffect
}

// previewChange takes the schema change at offset in the present chunk.
func (c *chunkRouter) previewChange(earlier Preview, offset int, payload []byte) (previewed previewedChange, err error) {
	if cached, isCached := c.previewedChanges[offset]; isCached {
		return cached, nil
	}
	if previewed.preview, previewed.effects, err = c.planner.PreviewSchemaChange(earlier, payload); err != nil {
		return previewed, err
	}
	if c.previewedChanges == nil {
		c.previewedChanges = map[int]previewedChange{}
	}
	c.previewedChanges[offset] = previewed
	return previewed, nil
}

// isDiscardedInChunk reports whether the rest of the present chunk drops, loads or truncates the table.
// A truncation does not count for a load, whose installation has to make the table ready.
func (c *chunkRouter) isDiscardedInChunk(id change.TableID, isLoad bool) (isDiscarded bool, err error) {
	latest := previewedChange{preview: c.getPreview()}
	err = c.task.Stream.storage.visitChunk(c.sequence, func(offset int, next *change.Change) (err error) {
		switch {
		case isDiscarded || offset <= c.offset || !next.ChangesCatalog() || c.task.voided.Contains(c.task.chunks[c.sequence].Start+uint64(offset)):
		case next.Op == change.OpTruncate:
			isDiscarded = !isLoad && next.Table == id
		default:
			latest, err = c.previewChange(latest.preview, offset, next.Payload)
			isDiscarded = slices.ContainsFunc(latest.effects, func(effect change.TableEffect) bool {
				return effect.Table == id && (effect.Kind == change.TableDropped || effect.Kind == change.LoadBegun)
			})
		}
		return err
	})
	return isDiscarded, err
}
