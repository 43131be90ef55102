package schema

// earlierVersion is the catalog row of a column or materialized view at the start of the command that describes it. The description
// replaces the evidence of an earlier rewrite without event triggers, which no audit may have seen yet.
type earlierVersion struct {
	columnStorage
	// IsRewrittenSince is set if another transaction has replaced that row and the relation's file while the command waited for its lock.
	IsRewrittenSince bool
}

// checkEarlierVersion precedes the merge of the description of o.
func (r *reconciler) checkEarlierVersion(o *object, earlier *earlierVersion) error {
	if o.Class == classRelation {
		// A command can describe the view twice.
		isUndescribed := earlier.Xmin != o.RowWriter && earlier.Xmin != uint32(o.writer) && o.writer != r.payload.XID
		if choose(earlier.IsRewrittenSince, earlier.Xmin == o.RowWriter, isUndescribed) {
			r.touchTable(o.OID).isRepublished = true
		}
		return nil
	}
	stored, err := o.decodeStorage()
	if choose(earlier.IsRewrittenSince, earlier.Xmin == stored.Xmin, earlier.isConvertedSince(stored, o.writer)) {
		r.touchTable(o.OID).isRewritten = true
	}
	return err
}
