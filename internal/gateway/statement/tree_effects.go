package statement

import (
	"strconv"
	"strings"
)

// The OIDs of the built-in functions that AddTree knows.
const (
	// SetSeedOID is that of setseed.
	SetSeedOID   = 1599
	setConfigOID = 2078
)

// TreeMarkers are the parts of a stored query tree without which AddTree finds nothing: the calls of setseed, set_config and current_setting.
var TreeMarkers = []string{formatCallMarker(SetSeedOID), formatCallMarker(setConfigOID), formatCallMarker(2077), formatCallMarker(3294)}

func formatCallMarker(functionOID int) string { return ":funcid " + strconv.Itoa(functionOID) + " " }

// AddTree includes the text of a pg_node_tree. Deparsing that to SQL would wait for the locks of its tables.
func (e *SessionEffects) AddTree(tree string) {
	const constantMarker = ":constvalue "
	if strings.Contains(tree, formatCallMarker(SetSeedOID)) {
		e.HiddenState |= HiddenSeed
	}
	for _, rest := range strings.Split(tree, constantMarker)[1:] {
		e.AddReadName(decodeTextDatum(rest))
	}
	for offset, marker := 0, formatCallMarker(setConfigOID); strings.Contains(tree[offset:], marker); {
		offset += strings.Index(tree[offset:], marker) + len(marker)
		var values [3]string
		for index, argument := range splitArgumentNodes(tree[offset:], len(values)) {
			if strings.HasPrefix(argument, "{CONST ") {
				_, values[index], _ = strings.Cut(argument, constantMarker)
			}
		}
		name := decodeTextDatum(values[0])
		e.AddAssignment(Assignment{Name: Operand{Value: name, IsKnown: name != ""}, IsLocal: strings.ContainsRune(decodeDatum(values[2]), 1)})
	}
}

// splitArgumentNodes returns up to maxCount nodes of the first field :args in text.
func splitArgumentNodes(text string, maxCount int) (arguments []string) {
	_, text, _ = strings.Cut(text, ":args (")
	for index, start, depth := 0, 0, 0; index < len(text) && len(arguments) < maxCount; index++ {
		switch text[index] {
		case '\\':
			index++
		case '{':
			if depth++; depth == 1 {
				start = index
			}
		case '}':
			if depth--; depth == 0 {
				arguments = append(arguments, text[start:index+1])
			}
		}
	}
	return arguments
}

// decodeDatum returns the bytes of a text that starts like "5 [ 20 0 0 0 97 ]", or "" if it has another form or exceeds a setting's name.
func decodeDatum(text string) string {
	const maxTextSize = 8 * maxSettingNameSize
	text, _, isComplete := strings.Cut(text[:min(len(text), maxTextSize)], "]")
	fields := strings.Fields(text)
	if !isComplete || len(fields) < 2 || fields[1] != "[" {
		return ""
	}
	datum := make([]byte, len(fields)-2)
	for index := range datum {
		value, _ := strconv.Atoi(fields[index+2])
		datum[index] = byte(value)
	}
	return string(datum)
}

// decodeTextDatum is decodeDatum without the length that precedes a value of type text.
func decodeTextDatum(text string) string {
	const headerSize = 4
	datum := decodeDatum(text)
	return datum[min(len(datum), headerSize):]
}
