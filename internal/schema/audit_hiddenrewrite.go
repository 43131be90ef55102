package schema

import (
	"cmp"

	"slipstream/internal/schema/description"
)

// checkEarlierVersion precedes the merge of a description of o. storage is that description's field for a column.
func (r *reconciler) checkEarlierVersion(o *object, earlier *description.EarlierVersion, storage []byte) error {
	if o.Class == description.ClassRelation {
		// A command can describe the view twice.
		isUncaptured := earlier.Xmin != o.RowWriter && earlier.Xmin != uint32(o.writer) && o.writer != r.payload.XID
		if choose(earlier.IsRewrittenSince, earlier.Xmin == o.RowWriter, isUncaptured) {
			r.touchTable(o.OID).isRepublished = true
		}
		return nil
	}
	stored, err := decodeStorage(o.fields["storage"])
	observed := earlier.ColumnStorage
	if earlier.IsRewrittenSince { // The version that the command has replaced is unknown, so the new one stands for it.
		present, presentErr := decodeStorage(storage)
		observed, err = present, cmp.Or(err, presentErr)
		observed.IsRebuilt = true
	}
	if observed.IsConvertedSince(stored) {
		r.touchTable(o.OID).isRewritten = true
	}
	return err
}

// checkStorage has the column's table copied if an audit shows that its values were converted.
func (r *reconciler) checkStorage(column *object, storage []byte) error {
	stored, storedErr := decodeStorage(column.fields["storage"])
	observed, err := decodeStorage(storage)
	column.dirty = column.dirty || observed.IsOtherVersion(stored) || observed.File != stored.File
	if observed.IsConvertedSince(stored) {
		r.touchTable(column.OID).isRewritten = true
	}
	return cmp.Or(storedErr, err)
}

func decodeStorage(encoded []byte) (storage description.ColumnStorage, err error) {
	if encoded != nil {
		err = description.DecodeJSON(encoded, &storage)
	}
	return storage, err
}
