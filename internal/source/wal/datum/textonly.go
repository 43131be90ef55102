package datum

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"

	"slipstream/internal/storedvalue"
)

// formatStoredBytes writes what package storedvalue defines, where pgoutput sends rounded text.
func formatStoredBytes(output, payload []byte) ([]byte, error) {
	return hex.AppendEncode(append(output, storedvalue.Prefix...), payload), nil
}

// formatStoredArray is formatStoredBytes for an array.
func formatStoredArray(output, payload []byte) ([]byte, error) {
	const oidStart, oidEnd = 8, 12
	if _, err := parseArray(payload); err != nil {
		return nil, err
	}
	output = append(hex.AppendEncode(append(output, storedvalue.Prefix...), payload[:oidStart]), "00000000"...)
	return hex.AppendEncode(output, payload[oidEnd:]), nil
}

// formatISN writes a number of the extension isn, whose lowest bit marks a corrected check digit. Unlike pgoutput, it always writes
// the 13 digits without hyphens, which every type of that extension accepts. The hyphens need tables that change with each release.
func formatISN(output, payload []byte) ([]byte, error) {
	number := native.Uint64(payload)
	if output = fmt.Appendf(output, "%013d", number>>1); number&1 != 0 {
		output = append(output, '!')
	}
	return output, nil
}

// formatCube writes one corner for a point, and else two.
func formatCube(output, payload []byte) ([]byte, error) {
	sent, err := convertCube(nil, payload)
	if err != nil {
		return nil, err
	}
	var coordinates []float64
	for word := range slices.Chunk(sent[4:], 8) {
		coordinates = append(coordinates, math.Float64frombits(network.Uint64(word)))
	}
	dimensionCount := network.Uint32(sent) & math.MaxInt32
	first, second := coordinates[:dimensionCount], coordinates[dimensionCount:]
	if output = appendCorner(output, first); len(second) > 0 && !slices.Equal(first, second) {
		output = appendCorner(append(output, ','), second)
	}
	return output, nil
}

func appendCorner(output []byte, coordinates []float64) []byte {
	output = append(output, '(')
	for index, coordinate := range coordinates {
		if index > 0 {
			output = append(output, ", "...)
		}
		output = appendFloatText(output, coordinate)
	}
	return append(output, ')')
}

// appendFloatText writes the output of a float8 under a positive extra_float_digits.
func appendFloatText(output []byte, value float64) []byte {
	switch magnitude := math.Abs(value); {
	case math.IsInf(value, 1):
		return append(output, "Infinity"...)
	case math.IsInf(value, -1):
		return append(output, "-Infinity"...)
	case magnitude >= 1e15 || magnitude < 1e-4 && value != 0:
		return strconv.AppendFloat(output, value, 'e', -1, 64)
	}
	return strconv.AppendFloat(output, value, 'f', -1, 64)
}
