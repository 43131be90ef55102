package datum

// maxNestingDepth bounds the recursion over one value. It exceeds what PostgreSQL can parse with any practical max_stack_depth.
const maxNestingDepth = 200_000

// cursor reads consecutive fields. After the end of its input it returns empty values, and sets isTruncated.
type cursor struct {
	rest        []byte
	isTruncated bool
}

func (c *cursor) read(size int) []byte {
	if size < 0 || size > len(c.rest) {
		c.rest, c.isTruncated = nil, true
		return nil
	}
	field := c.rest[:size]
	c.rest = c.rest[size:]
	return field
}

func (c *cursor) readByte() byte {
	if field := c.read(1); field != nil {
		return field[0]
	}
	return 0
}

func (c *cursor) readUint16() uint16 {
	if field := c.read(2); field != nil {
		return native.Uint16(field)
	}
	return 0
}

func (c *cursor) readUint32() uint32 { return uint32(peekCount(c.read(4))) }
