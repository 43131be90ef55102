package change

import "encoding/binary"

// decoder reads fields from a byte slice. A read past the end sets truncated and returns zero.
type decoder struct {
	rest      []byte
	truncated bool
}

func (d *decoder) readFixed(size uint64) []byte {
	if size > uint64(len(d.rest)) {
		d.truncated = true
		return nil
	}
	field := d.rest[:size:size]
	d.rest = d.rest[size:]
	return field
}

func (d *decoder) readByte() byte {
	if field := d.readFixed(1); field != nil {
		return field[0]
	}
	return 0
}

func (d *decoder) readUint32() uint32 {
	if field := d.readFixed(4); field != nil {
		return binary.BigEndian.Uint32(field)
	}
	return 0
}

func (d *decoder) readUint64() uint64 {
	if field := d.readFixed(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.truncated = true
		return 0
	}
	d.rest = d.rest[size:]
	return value
}

func (d *decoder) readBytes() []byte {
	// Most lengths take one byte.
	if rest := d.rest; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) {
		end := 1 + int(rest[0])
		d.rest = rest[end:]
		return rest[1:end:end]
	}
	return d.readFixed(d.readUvarint())
}

func appendBytes(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}
