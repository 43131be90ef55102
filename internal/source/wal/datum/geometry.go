package datum

import (
	"fmt"

	"slipstream/internal/postgis"
)

// A stored geometry or geography has 3 bytes of SRID, a byte of flags, optional extended flags, an optional bounding box, and a
// shape. A shape has a type, a count, and that many points, rings or shapes. The send format is extended well-known binary (EWKB).
const (
	geometryHasZ       = 0x01
	geometryHasM       = 0x02
	geometryHasBox     = 0x04
	geometryIsGeodetic = 0x08
	// geometryIsExtended is a flag of version 2, which PostGIS 3 writes. geometryIsSolid is one of version 1.
	geometryIsExtended = 0x10
	geometryIsSolid    = 0x20
	geometryIsVersion2 = 0x40
	extendedIsSolid    = 0x01

	ewkbLittleEndian = 1
	ewkbHasZ         = 1 << 31
	ewkbHasM         = 1 << 30
	ewkbHasSRID      = 1 << 29
	// ewkbEmptyCoordinate is the NaN that stands for each coordinate of an empty point.
	ewkbEmptyCoordinate = 0x7ff8 << 48
)

// These are stored shape types. All others through shapeTIN are collections.
const (
	shapePoint             = 1
	shapeLineString        = 2
	shapePolygon           = 3
	shapeCircularString    = 8
	shapePolyhedralSurface = 13
	shapeTriangle          = 14
	shapeTIN               = 15
)

func getEWKBType(shapeType uint32) uint32 {
	switch shapeType {
	case shapePolyhedralSurface:
		return 15
	case shapeTIN:
		return 16
	case shapeTriangle:
		return 17
	}
	return shapeType
}

// shapeWriter converts the shapes of one value.
type shapeWriter struct {
	output []byte
	input  cursor
	// dimensionFlags has ewkbHasZ and ewkbHasM.
	dimensionFlags uint32
	dimensionCount int
}

func convertGeometry(output, payload []byte) ([]byte, error) {
	writer := shapeWriter{output: output, input: cursor{rest: payload}, dimensionCount: 2}
	header := writer.input.readUint32()
	flags := header >> 24
	// The SRID is big-endian, and has 21 signed bits.
	srid := int32(header&0xff<<16|header&0xff00|header>>16&0xff) << 11 >> 11
	if flags&geometryHasZ != 0 {
		writer.dimensionFlags, writer.dimensionCount = ewkbHasZ, 3
	}
	if flags&geometryHasM != 0 {
		writer.dimensionFlags |= ewkbHasM
		writer.dimensionCount++
	}
	isSolid := flags&(geometryIsVersion2|geometryIsSolid) == geometryIsSolid
	if flags&geometryIsVersion2 != 0 && flags&geometryIsExtended != 0 {
		isSolid = peekCount(writer.input.read(8))&extendedIsSolid != 0
	}
	if isSolid {
		return nil, fmt.Errorf("%w: EWKB has no flag for a solid", ErrInexact)
	}
	if flags&geometryHasBox != 0 && flags&geometryIsGeodetic != 0 {
		writer.input.read(3 * 8)
	} else if flags&geometryHasBox != 0 {
		writer.input.read(writer.dimensionCount * 8)
	}
	if err := writer.writeShape(srid, 0); err != nil {
		return nil, err
	}
	if writer.input.isTruncated {
		return nil, newFormatError("geometry", payload)
	}
	return writer.output, nil
}

// writeShape converts the next shape. srid is 0 for a member of a collection.
func (w *shapeWriter) writeShape(srid int32, depth int) error {
	shapeType, count := w.input.readUint32(), w.input.readUint32()
	if shapeType < shapePoint || shapeType > shapeTIN || shapeType == shapePoint && count > 1 || depth > maxNestingDepth {
		return fmt.Errorf("%w: a geometry has shape type %d at depth %d", ErrMalformed, shapeType, depth)
	}
	w.output = append(w.output, ewkbLittleEndian)
	if ewkbType := getEWKBType(shapeType) | w.dimensionFlags; srid == 0 {
		w.writeUint32(ewkbType)
	} else {
		w.writeUint32(ewkbType | ewkbHasSRID)
		w.writeUint32(uint32(srid))
	}
	switch shapeType {
	case shapePoint:
		return w.writePoint(count == 0)
	case shapeLineString, shapeCircularString:
		w.writePoints(count)
	case shapeTriangle:
		if w.writeUint32(min(count, 1)); count > 0 { // EWKB has a count of rings.
			w.writePoints(count)
		}
	case shapePolygon:
		w.writeRings(count)
	default:
		w.writeUint32(count)
		for range count {
			if err := w.writeShape(0, depth+1); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *shapeWriter) writeUint32(value uint32) { w.output = native.AppendUint32(w.output, value) }

func (w *shapeWriter) writePoint(isEmpty bool) error {
	if isEmpty {
		for range w.dimensionCount {
			w.output = native.AppendUint64(w.output, ewkbEmptyCoordinate)
		}
		return nil
	}
	coordinates := w.input.read(8 * w.dimensionCount)
	if postgis.StartsWithTwoNaNs(coordinates) {
		return fmt.Errorf("%w: PostGIS receives a point with NaN coordinates as POINT EMPTY", ErrInexact)
	}
	w.output = append(w.output, coordinates...)
	return nil
}

func (w *shapeWriter) writePoints(count uint32) {
	w.writeUint32(count)
	w.output = append(w.output, w.input.read(int(count)*8*w.dimensionCount)...)
}

// writeRings converts each ring's point count, padding to 8 bytes, and the points. A polygon without an outer ring is sent without rings.
func (w *shapeWriter) writeRings(ringCount uint32) {
	pointCounts, start := w.input.read(4*int(ringCount)), len(w.output)
	w.input.read(len(pointCounts) % 8)
	w.writeUint32(ringCount)
	for offset := 0; offset < len(pointCounts); offset += 4 {
		w.writePoints(native.Uint32(pointCounts[offset:]))
	}
	if peekCount(pointCounts) == 0 {
		w.output = native.AppendUint32(w.output[:start], 0)
	}
}
