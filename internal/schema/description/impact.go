package description

import (
	"slices"

	"slipstream/internal/change"
)

// Impact says which row changes pgoutput could decode wrongly with the catalog from before a schema change.
type Impact struct {
	// ChangesCatalog is false for a payload that only reports what earlier transactions did.
	ChangesCatalog bool
	// Tables have changed themselves.
	Tables []change.TableID
	// ChangesRowTypes is set if a table or a composite type has other columns.
	ChangesRowTypes bool
	// ChangesUserTypes is set if the values of any type that is not built in can have another format.
	ChangesUserTypes bool
	// IsUnbounded is set if the rows that pgoutput sends cannot reveal the error: it would omit those of
	// a table that has been published since. It is also set for a change that was not described.
	IsUnbounded bool
}

// FindImpact returns the impact of the Payload of a change.OpSchema.
func FindImpact(encoded []byte) Impact {
	p, err := ParsePayload(encoded)
	if err != nil {
		return Impact{ChangesCatalog: true, IsUnbounded: true}
	}
	var impact Impact
	for index := range p.Entries {
		impact.addEntry(&p.Entries[index])
	}
	return impact
}

func (i *Impact) addEntry(e *Entry) {
	if slices.Contains([]Class{ClassRole, ClassDatabase, ClassAudit, ClassInventory, ClassCaptured}, e.Class) {
		return
	}
	i.ChangesCatalog = true
	if e.Mode == ModeObserve {
		return
	}
	switch e.Class {
	case ClassSchema, ClassCollation, ClassDictionary, ClassConfiguration, ClassFunction, ClassBuiltin, ClassOperator, ClassCast, ClassCheck, ClassPolicy, ClassComment, ClassStatistics:
	case ClassIndex:
		// The writer has put the key into the WAL. pgoutput reads an index only for flags that the source ignores.
	case ClassExtension, ClassType, ClassLabel, ClassRelabel:
		i.ChangesUserTypes = true
	case ClassRelation, ClassInheritance, ClassRewrite, ClassEmpty, ClassCopyRequired:
		i.Tables = append(i.Tables, change.TableID(e.OID))
	case ClassColumn:
		i.Tables, i.ChangesRowTypes = append(i.Tables, change.TableID(e.OID)), true
	case ClassReplication:
		d, err := e.Definition.Decode()
		i.Tables, i.IsUnbounded = append(i.Tables, change.TableID(e.OID)), i.IsUnbounded || err != nil || d.Reason == ""
	default:
		i.IsUnbounded = true
	}
}
