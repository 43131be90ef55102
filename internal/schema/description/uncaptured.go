package description

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"slipstream/internal/schema/capture"
)

// Values of CatalogWrite.Catalog that name no catalog.
const (
	// SharedCatalogs stands for those of capture.ScopeAccess.
	SharedCatalogs = "shared"
	// RewrittenTables has the published tables whose rows were converted into a new file.
	RewrittenTables = "rewritten tables"
	// PossibleRegistries has the written tables that can be registries (capture.FilterRegistries). EncodeCommit takes none.
	PossibleRegistries = "possible registries"
	// BuiltinPrivileges stands for the rows of built-in relations, columns and schemas.
	BuiltinPrivileges = "built-in privileges"
	// TemporaryRelations and Indexes stand for their rows of pg_class, which explain writes to other catalogs.
	TemporaryRelations = "temporary relations"
	Indexes            = "indexes"
)

// CatalogWrite identifies a written catalog row. OID and Sub are those of its description, or 0 if they are unknown.
type CatalogWrite struct {
	Catalog string
	OID     uint32
	Sub     int64
}

// describedCatalogs has the catalogs whose writes an entry of each class describes.
var describedCatalogs = map[Class][]string{
	ClassSchema: {"pg_namespace"}, ClassExtension: {"pg_extension"}, ClassCollation: {"pg_collation"}, ClassDictionary: {"pg_ts_dict"},
	ClassConfiguration: {"pg_ts_config", "pg_ts_config_map"},
	ClassType:          {"pg_type", "pg_proc", "pg_cast"}, // A range type has constructors and a cast.
	ClassLabel:         {"pg_enum"}, ClassFunction: {"pg_proc", "pg_aggregate"}, ClassBuiltin: {"pg_proc"}, ClassOperator: {"pg_operator"}, ClassCast: {"pg_cast"},
	ClassRelation: {"pg_class", "pg_rewrite", "pg_inherits", "pg_publication_rel", "pg_constraint"},
	ClassMembers:  {"pg_rewrite", "pg_inherits", "pg_constraint", RewrittenTables}, // The entry of ClassRewrite precedes the rows.
	ClassColumn:   {"pg_attribute"}, ClassInheritance: {"pg_inherits"}, ClassPolicy: {"pg_policy"}, ClassReplication: {"pg_publication_rel"},
	ClassCheck: {"pg_constraint"}, ClassIndex: {"pg_constraint"}, ClassBuiltinPrivileges: {BuiltinPrivileges, "pg_proc"},
}

var auditedCatalogs = slices.Concat(slices.Collect(maps.Values(describedCatalogs))...)

// IsAuditedCatalog reports whether a write to the catalog needs a description.
func IsAuditedCatalog(name string) bool { return slices.Contains(auditedCatalogs, name) }

// UncapturedWrites holds the writes of one transaction that no later payload has described, each with the subtransaction that made it first.
type UncapturedWrites map[CatalogWrite]uint32

// RemoveDescribed removes the writes that the Payload of a change.OpSchema describes.
func (w UncapturedWrites) RemoveDescribed(encoded []byte) {
	if len(w) == 0 {
		return
	}
	p, err := ParsePayload(encoded)
	// After a failure replicas seed. An extension's script is described as a whole.
	if err != nil || slices.ContainsFunc(p.Entries, func(e Entry) bool { return e.Class == ClassExtension }) {
		maps.DeleteFunc(w, func(write CatalogWrite, _ uint32) bool {
			return write.Catalog != SharedCatalogs && write.Catalog != PossibleRegistries
		})
		return
	}
	for _, e := range p.Entries {
		for _, catalog := range describedCatalogs[e.Class] {
			delete(w, CatalogWrite{Catalog: catalog})
			delete(w, CatalogWrite{catalog, e.OID, e.Sub})
		}
	}
}

// EncodeCommit returns the scopes that the transaction xid has changed without a description. Unless there
// are none, it also returns the Payload of the change.OpSchema that tells replicas so.
func (w UncapturedWrites) EncodeCommit(xid uint32) (scopes []capture.Scope, encoded []byte) {
	_, hasTemporaryRelation := w[CatalogWrite{Catalog: TemporaryRelations}]
	_, hasIndex := w[CatalogWrite{Catalog: Indexes}]
	var entries []string
	for write := range w {
		switch {
		case write.Catalog == TemporaryRelations, write.Catalog == Indexes, hasIndex && (write.Catalog == "pg_inherits" || write.Catalog == BuiltinPrivileges),
			hasTemporaryRelation && slices.Contains([]string{"pg_inherits", "pg_rewrite", "pg_policy", "pg_constraint"}, write.Catalog):
			continue
		case write.Catalog == RewrittenTables:
			entries = append(entries, EncodeEvent(ClassRewrite, write.OID, nil))
		}
		scope := capture.ScopeObjects
		if write.Catalog == SharedCatalogs {
			scope = capture.ScopeAccess
		}
		if !slices.Contains(scopes, scope) {
			scopes = append(scopes, scope)
			entries = append(entries, EncodeEvent(ClassUncaptured, xid, Fields{"scope": fmt.Appendf(nil, "%q", scope)}))
		}
	}
	if len(scopes) == 0 {
		return nil, nil
	}
	slices.Sort(entries) // Every relay logs the same bytes.
	return scopes, EncodeEvents(entries...)
}

// EncodeFileMark returns the Payload that suspends snapshots for capture.ScopeFiles at the commit of xid.
func EncodeFileMark(xid uint32) []byte {
	return EncodeEvents(EncodeEvent(ClassUncaptured, xid, Fields{"scope": fmt.Appendf(nil, "%q", capture.ScopeFiles)}))
}

// EncodeFileMarkEnd returns the Payload that ends the suspension of any EncodeFileMark.
func EncodeFileMarkEnd() []byte {
	return EncodeEvents(EncodeEvent(ClassCaptured, 0, Fields{"scope": fmt.Appendf(nil, "%q", capture.ScopeFiles), "isComplete": []byte("true")}))
}

// IsFileCheck reports whether a payload from the primary's WAL is that of capture.WriteFileCheck.
func IsFileCheck(payload []byte) bool {
	return CanResumeSnapshots(payload) && hasEntry(payload, "scope", capture.ScopeFiles)
}

// IsFromCommand reports whether a payload describes catalog rows that its transaction has written, unlike a relay's captures and audits.
func IsFromCommand(payload []byte) bool {
	return !DescribesRoles(payload) &&
		(hasEntry(payload, "mode", ModeSet) || hasEntry(payload, "mode", ModePatch) || hasEntry(payload, "mode", ModeDrop))
}

// DescribesRoles reports whether a payload is a capture of capture.ScopeAccess.
func DescribesRoles(payload []byte) bool { return hasEntry(payload, "class", ClassDatabase) }

// DescribesExtension reports whether a payload has an entry of ClassExtension.
func DescribesExtension(payload []byte) bool { return hasEntry(payload, "class", ClassExtension) }

// hasEntry searches for a field as PostgreSQL formats jsonb. Inside a string, the quotes would be escaped.
func hasEntry[T ~string](payload []byte, field string, value T) bool {
	return bytes.Contains(payload, fmt.Appendf(nil, "%q: %q", field, value))
}

// CanResumeSnapshots reports whether a payload from the primary's WAL has an entry of ClassCaptured.
func CanResumeSnapshots(payload []byte) bool { return hasEntry(payload, "class", ClassCaptured) }

// CapturesCommit reports whether that entry names the transaction xid and scope.
func CapturesCommit(payload []byte, scope capture.Scope, xid uint32) bool {
	return bytes.Contains(payload, fmt.Appendf(nil, `"oid": %d,`, xid)) && hasEntry(payload, "scope", scope)
}

// IsCompleteCapture reports whether that entry says that the capture includes every earlier commit.
func IsCompleteCapture(payload []byte) bool {
	return bytes.Contains(payload, []byte(`"isComplete": true`))
}
