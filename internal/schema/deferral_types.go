package schema

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strings"

	"slipstream/internal/change"
	"slipstream/internal/schema/description"
)

// Most migrations leave pg_type as it is, and the others change few of its rows. This file finds those rows for a DeferralScope.

// typeRowFields are the fields of a relation's description that its rows of pg_type have.
var typeRowFields = []string{"name", "schema", "owner"}

var numberPattern = regexp.MustCompile(`[0-9]+`)

// addTypeChange takes the described fields of a relation or a type. isChanged is set if its rows of pg_type may change even if those are as stored.
// A stored description can be outdated only in ways that an earlier call has seen.
func (p *scopePlanner) addTypeChange(ctx context.Context, key description.ObjectKey, fields description.Fields, isChanged bool) error {
	stored, err := p.stored.find(ctx, key)
	versions := []description.Fields{fields}
	if stored != nil {
		versions = append(versions, stored.fields)
		isChanged = isChanged || slices.ContainsFunc(typeRowFields, func(name string) bool { return fields[name] != nil && !bytes.Equal(fields[name], stored.fields[name]) })
	}
	if isUnknown := stored == nil && fields["kind"] == nil && !p.typedObjects[key] && !p.scope.typedObjects[key]; err != nil || isUnknown || stored != nil && !isChanged {
		return err // The reconciler ignores a patch or a drop of an unknown object.
	}
	keys := []string{change.FormatTypeKey(change.TypeKeyKind, "b"), change.FormatTypeKey(change.TypeKeyKind, "c")}
	if key.Class == description.ClassType {
		keys = append(keys, change.FormatTypeKey(change.TypeKeyKind, "d"), change.FormatTypeKey(change.TypeKeyKind, "e"))
	}
	isKnown := p.typedObjects[key] || p.scope.typedObjects[key]
	for _, version := range versions {
		described, err := decodeScopeFields(version)
		if err != nil || described.Kind == description.KindSequence && key.Class == description.ClassRelation {
			return err
		}
		// PostgreSQL can truncate the name of such a type's array, or rename another array for it.
		const maxPlainNameSize = 56
		if keys = append(keys, change.FormatTypeKey(change.TypeKeyName, described.Name)); len(described.Name) > maxPlainNameSize || strings.HasPrefix(described.Name, "_") {
			keys = append(keys, change.AnyTypeKey)
		}
		for _, oid := range numberPattern.FindAll(version[typeOIDsField], -1) {
			keys, isKnown = append(keys, change.FormatTypeKey(change.TypeKeyOID, string(oid))), true
		}
	}
	if !isKnown {
		keys = append(keys, change.AnyTypeKey)
	}
	for _, name := range keys {
		p.names = append(p.names, schemaAndName{Name: name})
	}
	p.typedObjects[key] = true
	return nil
}
