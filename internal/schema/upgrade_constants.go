package schema

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"slipstream/internal/schema/description"
)

// omitUncomparedConstants removes from e the bindings of classConstants that an earlier release did not describe, if the store keeps
// the expression that it has created for o. That expression can have inexact constants, and so has its text for a seeding peer.
func (r *reconciler) omitUncomparedConstants(ctx context.Context, o *object, e *description.Entry) error {
	if o.previous == nil || o.failure != "" || !bytes.Contains(e.Definition["bindings"], []byte(classConstants)) {
		return nil
	}
	described, err := o.decodeMerged(e.Definition)
	if err != nil {
		return err
	}
	if isKept, err := r.isExpressionKept(ctx, o, described); !isKept {
		return err
	}
	var encoded []json.RawMessage
	if err := description.DecodeJSON(e.Definition["bindings"], &encoded); err != nil {
		return err
	}
	retained := []json.RawMessage{}
	for index, b := range described.Bindings {
		if !describesConstants(b) || slices.Contains(o.previous.Bindings, b) {
			retained = append(retained, encoded[index])
		}
	}
	if len(retained) < len(encoded) {
		e.Merged = nil
		e.Definition["bindings"], err = json.Marshal(retained)
	}
	return err
}

// isExpressionKept reports whether o is a partitioned table, an index or a generated column whose expression the store has, and does not replace for described.
func (r *reconciler) isExpressionKept(ctx context.Context, o *object, described *description.Definition) (bool, error) {
	switch {
	case o.Class == description.ClassRelation:
		return o.Kind == description.KindPartitioned && o.storeOID != 0, nil
	case o.Class == description.ClassIndex, o.Class == description.ClassColumn && o.previous.Generated != "" && !r.canReplaceExpression(o.previous, described):
		table, err := r.findCreated(ctx, description.ClassRelation, o.parent)
		return table != nil && table.failure == "", err
	}
	return false, nil
}
