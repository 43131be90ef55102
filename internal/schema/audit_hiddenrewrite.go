package schema

import "slipstream/internal/schema/description"

// checkEarlierVersion precedes the merge of the description of o.
func (r *reconciler) checkEarlierVersion(o *object, earlier *description.EarlierVersion) error {
	if o.Class == description.ClassRelation {
		// A command can describe the view twice.
		isUncaptured := earlier.Xmin != o.RowWriter && earlier.Xmin != uint32(o.writer) && o.writer != r.payload.XID
		if choose(earlier.IsRewrittenSince, earlier.Xmin == o.RowWriter, isUncaptured) {
			r.touchTable(o.OID).isRepublished = true
		}
		return nil
	}
	stored, err := o.decodeStorage()
	if choose(earlier.IsRewrittenSince, earlier.Xmin == stored.Xmin, earlier.IsConvertedSince(stored, o.writer)) {
		r.touchTable(o.OID).isRewritten = true
	}
	return err
}
