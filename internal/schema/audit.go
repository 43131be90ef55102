package schema

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// auditedFields are those of an audit's entry that no definition has.
type auditedFields struct {
	// Source is a function's body.
	Source string
	// Labels are the OIDs of all labels of an enum.
	Labels []uint32
	// ColumnNumbers are the attribute numbers of all columns of a relation, in ascending order.
	ColumnNumbers []int64
}

// checkAudit compares the catalog rows that sql/primary_audit.sql has read with the stored descriptions. A difference
// needs a seed and no repair, because the rows since the write may have been converted by the outdated definition.
// An audit with isDeparsed has the names that the text of an altered function or policy uses.
func (r *reconciler) checkAudit(ctx context.Context, audit *entry) error {
	var entries []entry
	if err := decodeJSON(audit.Definition["entries"], &entries); err != nil {
		return err
	}
	oidsByClass := map[class][]uint32{}
	for _, e := range entries {
		oidsByClass[e.Class] = append(oidsByClass[e.Class], e.OID)
	}
	for class, oids := range oidsByClass {
		if _, err := r.load(ctx, "class = $1 AND oid = ANY ($2)", class, oids); err != nil {
			return err
		}
	}
	for _, e := range entries {
		o := r.objects[e.key()]
		if o == nil || !r.payload.includes(o.writer) {
			continue
		}
		if isSame, err := r.matchesAudit(ctx, o, e.Definition); err != nil {
			return err
		} else if !isSame && audit.Definition["isDeparsed"] != nil {
			return fmt.Errorf("%w: %s %q was altered while another transaction altered a function or policy that reads it", ErrReseed, o.objectKey, o.Name)
		} else if !isSame {
			return fmt.Errorf("%w: %s %q was changed on the primary without an event trigger, as by a direct write to a catalog", ErrReseed, o.objectKey, o.Name)
		}
	}
	return nil
}

func (r *reconciler) matchesAudit(ctx context.Context, o *object, observed fields) (bool, error) {
	merged := maps.Clone(o.fields)
	maps.Copy(merged, observed)
	d, err := merged.decode()
	if err != nil {
		return false, err
	}
	var audited auditedFields
	if err := decodeJSON(observed.encode(), &audited); err != nil {
		return false, err
	}
	isSame := d.Name == o.Name && d.Schema == o.Schema && d.Sequence == o.Sequence && d.hasSameType(&o.columnDefinition) &&
		d.RowSecurity == o.RowSecurity && d.ForceRowSecurity == o.ForceRowSecurity && (o.Member || strings.Contains(o.Create, audited.Source))
	if isSame && audited.ColumnNumbers != nil {
		columns, err := r.listChildren(ctx, o.OID, classColumn)
		return slices.EqualFunc(columns, audited.ColumnNumbers, func(column *object, number int64) bool { return column.Sub == number }), err
	}
	if !isSame || audited.Labels == nil {
		return isSame, nil
	}
	labels, err := r.listChildren(ctx, o.OID, classLabel)
	listedCount := 0
	for _, label := range labels {
		if _, isListed := slices.BinarySearch(audited.Labels, label.OID); isListed {
			listedCount++
		} else if r.payload.includes(label.writer) {
			return false, err
		}
	}
	return listedCount == len(audited.Labels), err
}
