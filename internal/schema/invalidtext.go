package schema

import (
	"context"
	"slices"
	"strings"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
)

// Any role can store bytes in a catalog that are invalid in the database's encoding, and the store accepts no such text.
// So the primary replaces each sequence of them by invalidBytesPrefix, its hexadecimal digits and "]".
const invalidBytesPrefix = "\x1a["

const errInvalidBytes = pgclient.UnsupportedError("its definition has bytes that are invalid in the database's encoding")

func hasInvalidBytes(text string) bool { return strings.Contains(text, invalidBytesPrefix) }

// oversizedText replaces the text of a definition that is too large for a payload.
const oversizedText = invalidBytesPrefix + "]"

// checkDefinitionText fails if the primary has replaced a part of text.
func checkDefinitionText(text string) error {
	if strings.Contains(text, oversizedText) {
		return pgclient.UnsupportedError("its definition exceeds 32 MiB, or 160 MiB in parsed form")
	} else if hasInvalidBytes(text) {
		return errInvalidBytes
	}
	return nil
}

// hasInvalidName reports whether a copy could not name the table or one of its columns on the primary.
func (c *catalog) hasInvalidName(ctx context.Context, table *object, columns []*object) (bool, error) {
	schema, err := c.find(ctx, description.ObjectKey{Class: description.ClassSchema, OID: table.Schema})
	return slices.ContainsFunc(append([]*object{schema, table}, columns...), func(o *object) bool { return o != nil && hasInvalidBytes(o.Name) }), err
}
