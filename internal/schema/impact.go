package schema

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
	p, err := parsePayload(encoded)
	if err != nil {
		return Impact{ChangesCatalog: true, IsUnbounded: true}
	}
	var impact Impact
	for index := range p.Entries {
		impact.addEntry(&p.Entries[index])
	}
	return impact
}

func (i *Impact) addEntry(e *entry) {
	if slices.Contains([]class{classRole, classDatabase, classAudit, classInventory, classCaptured}, e.Class) {
		return
	}
	i.ChangesCatalog = true
	if e.Mode == modeObserve {
		return
	}
	switch e.Class {
	case classSchema, classCollation, classDictionary, classConfiguration, classFunction, classBuiltin, classOperator, classCast, classCheck, classPolicy, classComment, classStatistics:
	case classIndex:
		// The writer has put the key into the WAL. pgoutput reads an index only for flags that the source ignores.
	case classExtension, classType, classLabel, classRelabel:
		i.ChangesUserTypes = true
	case classRelation, classLink, classRewrite, classEmpty, classBusy:
		i.Tables = append(i.Tables, change.TableID(e.OID))
	case classColumn:
		i.Tables, i.ChangesRowTypes = append(i.Tables, change.TableID(e.OID)), true
	case classReplication:
		d, err := e.Definition.decode()
		i.Tables, i.IsUnbounded = append(i.Tables, change.TableID(e.OID)), i.IsUnbounded || err != nil || d.Reason == ""
	default:
		i.IsUnbounded = true
	}
}
