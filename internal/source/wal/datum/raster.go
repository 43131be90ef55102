package datum

import "bytes"

const (
	// rasterHeaderSize covers a version, a band count, six transformation coefficients, an SRID, a width and a height.
	rasterHeaderSize  = 60
	bandPixelTypeMask = 0x0f
	bandIsNoData      = 0x20
	bandHasNoData     = 0x40
	bandIsExternal    = 0x80
)

// pixelSizes has the bytes of a pixel by its type, or 0 for an unknown type.
var pixelSizes = [bandPixelTypeMask + 1]int{1, 1, 1, 1, 1, 2, 2, 4, 4, 2, 4, 8}

// formatRaster writes the text of a PostGIS raster, which is its well-known binary in hexadecimal. That differs from
// the stored form by a byte order mark, and lacks the padding after each band's flags and after each band.
func formatRaster(output, payload []byte) ([]byte, error) {
	input := cursor{rest: payload}
	header := input.read(rasterHeaderSize)
	if header == nil || native.Uint16(header) != 0 {
		return nil, newFormatError("raster", payload)
	}
	pixelCount := int(native.Uint16(header[56:])) * int(native.Uint16(header[58:]))
	output = appendUpperHex(append(output, "01"...), header...)
	for range native.Uint16(header[2:]) {
		flags := input.readByte()
		pixelSize := pixelSizes[flags&bandPixelTypeMask]
		if flags&bandHasNoData == 0 {
			flags &^= bandIsNoData
		}
		input.read(pixelSize - 1)
		output = appendUpperHex(appendUpperHex(output, flags), input.read(pixelSize)...) // The value that means no data.
		contentSize := pixelCount * pixelSize
		if flags&bandIsExternal != 0 { // A band number and a path with a terminator.
			output = appendUpperHex(output, input.readByte())
			contentSize = max(bytes.IndexByte(input.rest, 0), 0) + 1
		}
		output = appendUpperHex(output, input.read(contentSize)...)
		offset := varlenaHeaderSize + len(payload) - len(input.rest)
		if input.read(alignUp(offset, 8) - offset); input.isTruncated {
			return nil, newFormatError("raster", payload)
		}
	}
	return output, nil
}

func appendUpperHex(output []byte, data ...byte) []byte {
	const digits = "0123456789ABCDEF"
	for _, value := range data {
		output = append(output, digits[value>>4], digits[value&15])
	}
	return output
}
