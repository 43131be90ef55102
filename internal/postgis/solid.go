package postgis

// A solid has a flag that the binary format and the text omit, so PostGIS receives it as its surface. ST_3DIntersects and ST_3DDistance
// read that flag. It matters for a polyhedral surface, a TIN and a geometry collection with Z coordinates.
// ST_PatchN and ST_Dump leave it on a solid's faces too, which are polygons or triangles.

// PossibleSolidPattern matches the text of a value for whose binary format HasPossibleSolid or HasPossibleFace holds.
const PossibleSolidPattern = "01(03|07|0F|10|11)0000[8ACE]0"

// HasPossibleSolid reports whether sent, which has values in the binary format, can contain a solid.
func HasPossibleSolid(sent []byte) bool {
	return hasShapeWithZ(sent, "\x01\x07\x00\x00", "\x01\x0f\x00\x00", "\x01\x10\x00\x00")
}

// HasPossibleFace is HasPossibleSolid for a face that has kept the flag.
func HasPossibleFace(sent []byte) bool {
	return hasShapeWithZ(sent, "\x01\x03\x00\x00", "\x01\x11\x00\x00")
}

// hasShapeWithZ takes the byte order and the type of each shape, without the byte of flags.
func hasShapeWithZ(sent []byte, headers ...string) bool {
	const hasZ, optionalFlags = 0x80, 0x40 | sentHasSRID
	for _, header := range headers {
		for _, after := range findOccurrences(sent, header) {
			if len(after) > 0 && after[0]&^optionalFlags == hasZ {
				return true
			}
		}
	}
	return false
}

// HasStoredSolid reports whether the heap tuples in stored can contain an uncompressed solid that PostGIS 3 has written.
// Its byte of flags announces extended flags, and only the first of those is set.
func HasStoredSolid(stored []byte) bool {
	const isExtendedVersion2 = 0x50
	for before := range findOccurrences(stored, "\x01\x00\x00\x00\x00\x00\x00\x00") {
		if len(before) > 0 && before[len(before)-1]&0xf0 == isExtendedVersion2 {
			return true
		}
	}
	return false
}
