package schema

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/capture"
)

// A commit is undescribed if it has changed a catalog and no event trigger has reported that. The WAL source adds a payload of
// classUndescribed to it, and the relay then calls capture.RecordCommits. From that payload to the one of classCaptured, the store is in no
// state of the primary.

// Values of CatalogWrite.Catalog that name no catalog.
const (
	// SharedCatalogs stands for those of capture.ScopeAccess.
	SharedCatalogs = "shared"
	// RewrittenTables has the published tables whose rows were converted into a new file.
	RewrittenTables = "rewritten tables"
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
var describedCatalogs = map[class][]string{
	classSchema: {"pg_namespace"}, classExtension: {"pg_extension"}, classCollation: {"pg_collation"}, classDictionary: {"pg_ts_dict"},
	classConfiguration: {"pg_ts_config", "pg_ts_config_map"},
	classType:          {"pg_type", "pg_proc", "pg_cast"}, // A range type has constructors and a cast.
	classLabel:         {"pg_enum"}, classFunction: {"pg_proc"}, classBuiltin: {"pg_proc"}, classOperator: {"pg_operator"}, classCast: {"pg_cast"},
	classRelation: {"pg_class", "pg_rewrite", "pg_inherits", "pg_publication_rel", "pg_constraint"},
	classMembers:  {"pg_rewrite", "pg_inherits", "pg_constraint", RewrittenTables}, // The entry of classRewrite precedes the rows.
	classColumn:   {"pg_attribute"}, classLink: {"pg_inherits"}, classPolicy: {"pg_policy"}, classReplication: {"pg_publication_rel"},
	classCheck: {"pg_constraint"}, classIndex: {"pg_constraint"}, classBuiltinPrivileges: {BuiltinPrivileges, "pg_proc"},
}

var auditedCatalogs = slices.Concat(slices.Collect(maps.Values(describedCatalogs))...)

// IsAuditedCatalog reports whether a write to the catalog needs a description.
func IsAuditedCatalog(name string) bool { return slices.Contains(auditedCatalogs, name) }

// UndescribedWrites holds the writes of one transaction that no later payload has described, each with the subtransaction that made it first.
type UndescribedWrites map[CatalogWrite]uint32

// RemoveDescribed removes the writes that the Payload of a change.OpSchema describes.
func (w UndescribedWrites) RemoveDescribed(encoded []byte) {
	if len(w) == 0 {
		return
	}
	p, err := parsePayload(encoded)
	// After a failure replicas seed. An extension's script is described as a whole.
	if err != nil || slices.ContainsFunc(p.Entries, func(e entry) bool { return e.Class == classExtension }) {
		maps.DeleteFunc(w, func(write CatalogWrite, _ uint32) bool { return write.Catalog != SharedCatalogs })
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
func (w UndescribedWrites) EncodeCommit(xid uint32) (scopes []capture.Scope, encoded []byte) {
	_, hasTemporaryRelation := w[CatalogWrite{Catalog: TemporaryRelations}]
	_, hasIndex := w[CatalogWrite{Catalog: Indexes}]
	var entries []string
	for write := range w {
		switch {
		case write.Catalog == TemporaryRelations, write.Catalog == Indexes, hasIndex && (write.Catalog == "pg_inherits" || write.Catalog == BuiltinPrivileges),
			hasTemporaryRelation && slices.Contains([]string{"pg_inherits", "pg_rewrite", "pg_policy", "pg_constraint"}, write.Catalog):
			continue
		case write.Catalog == RewrittenTables:
			entries = append(entries, encodeEvent(classRewrite, write.OID, nil))
		}
		scope := capture.ScopeObjects
		if write.Catalog == SharedCatalogs {
			scope = capture.ScopeAccess
		}
		if !slices.Contains(scopes, scope) {
			scopes = append(scopes, scope)
			entries = append(entries, encodeEvent(classUndescribed, xid, fields{"scope": fmt.Appendf(nil, "%q", scope)}))
		}
	}
	if len(scopes) == 0 {
		return nil, nil
	}
	slices.Sort(entries) // Every relay logs the same bytes.
	return scopes, encodeEvents(entries...)
}

// ChangesPrivileges reports whether a payload describes a GRANT or REVOKE on a relation, column, function or schema.
func ChangesPrivileges(encoded []byte) bool {
	if !bytes.Contains(encoded, []byte(`"patch"`)) || !bytes.Contains(encoded, []byte(`"privileges"`)) {
		return false
	}
	p, err := parsePayload(encoded)
	return err == nil && slices.ContainsFunc(p.Entries, func(e entry) bool {
		return e.Mode == modePatch && e.Class != classRole && e.Class != classDatabase && e.Definition["privileges"] != nil
	})
}

// CanResumeSnapshots reports whether a payload from the primary's WAL has an entry of classCaptured.
func CanResumeSnapshots(payload []byte) bool {
	return bytes.Contains(payload, []byte(`"class": "`+classCaptured+`"`))
}

// CapturesCommit reports whether that entry names the transaction xid and scope.
func CapturesCommit(payload []byte, scope capture.Scope, xid uint32) bool {
	return bytes.Contains(payload, fmt.Appendf(nil, `"oid": %d,`, xid)) && bytes.Contains(payload, fmt.Appendf(nil, `"scope": %q`, scope))
}

// IsCompleteCapture reports whether that entry says that the capture includes every earlier commit.
func IsCompleteCapture(payload []byte) bool {
	return bytes.Contains(payload, []byte(`"isComplete": true`))
}

// SnapshotControl keeps readers from seeing the store while it lacks the changes of an undescribed commit, and from using additions on older snapshots.
type SnapshotControl interface {
	RecordAdditions([]change.Addition)
	Suspend(lacksRoleChanges bool)
	Resume()
}

// recordUndescribedCommit takes an entry of classUndescribed or classCaptured, whose OID is the transaction's ID.
func (r *reconciler) recordUndescribedCommit(ctx context.Context, e *entry) error {
	var commit struct {
		Scope capture.Scope
		// IsComplete is set if the capture includes every earlier commit.
		IsComplete bool
	}
	if err := decodeJSON(e.Definition.encode(), &commit); err != nil || r.options.Snapshots == nil {
		return err
	}
	if e.Class == classUndescribed {
		r.options.Snapshots.Suspend(commit.Scope == capture.ScopeAccess)
	}
	isCaptured, err := pgclient.QueryValue[bool](ctx, r.conn, `UPDATE slipstream.audit_state SET uncaptured_xids = (
		SELECT CASE WHEN $1 THEN uncaptured_xids || commit WHEN $4 OR uncaptured_xids @> commit THEN uncaptured_xids - $2::text ELSE uncaptured_xids END
		FROM jsonb_build_object($2::text, $3::bigint) commit)
		RETURNING uncaptured_xids = '{}'`, e.Class == classUndescribed, commit.Scope, e.OID, commit.IsComplete)
	if isCaptured {
		r.options.Snapshots.Resume()
	}
	return err
}

// RestoreSuspension suspends or resumes snapshots, as the last schema change that the store has committed did.
func RestoreSuspension(ctx context.Context, store *pgx.Conn, snapshots SnapshotControl) error {
	state, err := readAuditState(ctx, store)
	if err != nil {
		return err
	}
	if len(state.UncapturedXIDs) > 0 {
		_, lacksRoleChanges := state.UncapturedXIDs[capture.ScopeAccess]
		snapshots.Suspend(lacksRoleChanges)
	} else {
		snapshots.Resume()
	}
	return nil
}
