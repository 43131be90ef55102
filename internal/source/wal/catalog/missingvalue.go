package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"slipstream/internal/change"
	"slipstream/internal/source/wal/datum"
)

// The send format has the labels and attributes that the types had when a query returned it, and the primary's stored value follows their
// later changes. So MissingValue.Sent comes with the definitions of that time, and is translated to the present ones.

// sentDefinitions has the enums and row types in MissingValue.Sent, by their OIDs.
type sentDefinitions struct {
	// Labels maps each label in the value to its pg_enum OID.
	Labels map[uint32]map[string]uint32
	// Attributes has the indexes of the columns that were not dropped.
	Attributes map[uint32][]int
}

// recordSentDefinitions takes the committed definitions for those of each sent missing value that has none.
func (c *Catalog) recordSentDefinitions() {
	v := c.getView(0)
	for attribute := range v.findAllRows(attributeRelation) {
		if missing := attribute.Missing; missing != nil && len(missing.Sent) > 0 && missing.Definitions == nil {
			definitions := &sentDefinitions{map[uint32]map[string]uint32{}, map[uint32][]int{}}
			_, _ = translator{v, definitions, true}.appendValue(nil, c.getOID(attribute, attributeType), missing.Sent) // translateSentValue reports the error.
			attribute.Missing, c.state = &MissingValue{Sent: missing.Sent, IsInexact: missing.IsInexact, Definitions: definitions}, nil
		}
	}
	c.committed = nil
}

// translateSentValue returns missing.Sent as the view's definition of its type sends it.
func (v *view) translateSentValue(oid uint32, missing *MissingValue) (change.Value, error) {
	if missing.IsInexact {
		return nil, fmt.Errorf("%w: xml_send has changed the declaration of the default with which the column was added", datum.ErrInexact)
	} else if missing.Definitions == nil || len(missing.Definitions.Labels)+len(missing.Definitions.Attributes) == 0 {
		return missing.Sent, nil
	}
	return translator{v, missing.Definitions, false}.appendValue(nil, oid, missing.Sent)
}

// translator converts a value from definitions to those of its view. With isRecording, it sets definitions from the view.
type translator struct {
	*view
	definitions *sentDefinitions
	isRecording bool
}

func (t translator) appendValue(output []byte, oid uint32, value change.Value) ([]byte, error) {
	r, err := t.findRow(typeOID, oid)
	if err != nil || value.IsNull() {
		return append(output, value...), err
	}
	data := value.Data()
	switch kind := t.getChar(r, typeKind); {
	case kind == 'd':
		return t.appendValue(output, t.getOID(r, typeBase), value)
	case kind == 'e':
		data, err = t.translateLabel(oid, string(data))
	case kind == 'c':
		data, err = t.translateRow(oid, t.getOID(r, typeRelation), data)
	case kind == 'r': // Its bounds follow a byte of flags.
		if r, err = t.findRow(rangeType, oid); err == nil {
			data, err = t.translateElements(t.getOID(r, rangeSubtype), data, 1)
		}
	case kind == 'm': // Its ranges follow their count.
		if r, err = t.findRow(rangeMultirange, oid); err == nil {
			data, err = t.translateElements(t.getOID(r, rangeType), data, 4)
		}
	case t.getOID(r, typeSend) == arraySendOID && len(data) >= 4: // The header has three words, and two for each dimension.
		data, err = t.translateElements(t.getOID(r, typeElement), data, 12+8*int(binary.BigEndian.Uint32(data)))
	}
	return change.Tuple(output).AppendData(data), err
}

func (t translator) translateLabel(oid uint32, name string) ([]byte, error) {
	for label := range t.findRows(enumType, oid) {
		if t.isRecording && t.getName(label, enumLabel) == name {
			if t.definitions.Labels[oid] == nil {
				t.definitions.Labels[oid] = map[string]uint32{}
			}
			t.definitions.Labels[oid][name] = t.getOID(label, enumOID)
		}
		if t.definitions.Labels[oid][name] == t.getOID(label, enumOID) {
			return []byte(t.getName(label, enumLabel)), nil
		}
	}
	return nil, fmt.Errorf("%w: enum %d lacks a label of a column's default", datum.ErrMalformed, oid)
}

func (t translator) translateElements(elementOID uint32, data []byte, headerSize int) ([]byte, error) {
	headerSize = min(headerSize, len(data))
	output := slices.Clone(data[:headerSize])
	elements, err := change.Tuple(data[headerSize:]).Split(nil)
	for index := 0; index < len(elements) && err == nil; index++ {
		output, err = t.appendValue(output, elementOID, elements[index])
	}
	return output, err
}

// translateRow takes a count of attributes, and then a type OID and a value for each.
func (t translator) translateRow(oid, relation uint32, data []byte) ([]byte, error) {
	columns, err := t.buildColumns(relation, "")
	if err != nil {
		return nil, err
	}
	var presentIndexes []int
	for index, column := range columns {
		if !column.IsOmitted {
			presentIndexes = append(presentIndexes, index)
		}
	}
	if t.isRecording {
		t.definitions.Attributes[oid] = presentIndexes
	}
	values := map[int]change.Value{}
	data = data[min(4, len(data)):]
	for _, index := range t.definitions.Attributes[oid] {
		first, err := change.Tuple(data[min(4, len(data)):]).SplitPrefix(nil, 1)
		if err != nil || len(first) == 0 {
			return nil, fmt.Errorf("%w: a column's default lacks attribute %d of type %d", datum.ErrMalformed, index+1, oid)
		}
		values[index], data = first[0], data[4+len(first[0]):]
	}
	output := binary.BigEndian.AppendUint32(nil, uint32(len(presentIndexes)))
	for _, index := range presentIndexes {
		column := columns[index]
		switch output = binary.BigEndian.AppendUint32(output, column.TypeOID); {
		case values[index] != nil:
			output, err = t.appendValue(output, column.TypeOID, values[index])
		case len(column.Missing) > 0 || column.MissingErr != nil:
			output, err = append(output, column.Missing...), column.MissingErr
		default:
			output = change.Tuple(output).AppendNull()
		}
		if err != nil {
			return nil, err
		}
	}
	return output, nil
}
