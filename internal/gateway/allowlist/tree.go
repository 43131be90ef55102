package allowlist

import (
	"bytes"
	"strconv"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
)

// The OIDs of current_setting, and the attribute numbers of ctid and tableoid.
const (
	currentSettingOID, optionalSettingOID   = "2077", "3294"
	rowLocationAttribute, tableOIDAttribute = "-1", "-6"
)

// appendTreeReferences appends everything that a stored query tree uses. The tree escapes the spaces in a name, so a name that
// looks like a field can only add references.
func appendTreeReferences(references []statement.Reference, tree []byte) []statement.Reference {
	for {
		var field, value []byte
		var hasField bool
		if _, tree, hasField = bytes.Cut(tree, []byte(" :")); !hasField {
			return references
		}
		field, value, _ = bytes.Cut(tree, []byte(" "))
		if end := bytes.IndexAny(value, " })"); end >= 0 {
			value = value[:end]
		}
		switch string(field) {
		case "funcid":
			if string(value) == currentSettingOID || string(value) == optionalSettingOID {
				references = appendSettingReference(references, tree)
			}
			references = append(references, parseOID(value))
		case "opfuncid", "aggfnoid", "winfnoid", "tsmhandler", "consttype", "resulttype", "funcresulttype", "paramtype":
			references = append(references, parseOID(value))
		case "relid":
			references = append(references, parseOID(value))
			if oid, _ := strconv.ParseUint(string(value), 10, 32); oid != 0 && oid < change.FirstUserOID {
				references = append(references, statement.MarkServerValue)
			}
		case "varattno":
			if string(value) == rowLocationAttribute {
				references = append(references, rowLocationReference)
			} else if string(value) == tableOIDAttribute {
				references = append(references, tableOIDReference)
			}
		case "commandType":
			if string(value) != "1" { // CMD_SELECT
				references = append(references, statement.MarkCommand)
			}
		case "hasForUpdate":
			if string(value) != "false" {
				references = append(references, statement.MarkCommand)
			}
		}
	}
}

func parseOID(value []byte) statement.Reference {
	oid, _ := strconv.ParseUint(string(value), 10, 32)
	return statement.MakeOIDReference(uint32(oid))
}

// appendSettingReference takes the rest of a tree from a call of current_setting. Its first argument must be a constant, or an
// operator on a constant with a custom prefix.
func appendSettingReference(references []statement.Reference, tree []byte) []statement.Reference {
	const varlenaHeaderSize = 4
	_, argument, _ := bytes.Cut(tree, []byte(":args ("))
	isComputed := bytes.HasPrefix(argument, []byte("{OPEXPR "))
	for bytes.HasPrefix(argument, []byte("{OPEXPR ")) {
		_, argument, _ = bytes.Cut(argument, []byte(":args ("))
	}
	constant, _, _ := bytes.Cut(argument, []byte("}"))
	_, decimalBytes, hasValue := bytes.Cut(constant, []byte("[ "))
	if !bytes.HasPrefix(constant, []byte("{CONST ")) || !hasValue {
		return append(references, statement.MarkServerValue)
	}
	var name []byte
	for index, decimal := range bytes.Fields(decimalBytes) {
		if code, err := strconv.ParseInt(string(decimal), 10, 16); err == nil && index >= varlenaHeaderSize {
			name = append(name, byte(code))
		}
	}
	switch {
	case bytes.ContainsRune(name, '.'):
		return references
	case isComputed:
		return append(references, statement.MarkServerValue)
	}
	return append(references, statement.MakeReference(statement.UseSetting, string(name)))
}
