package store

import "slipstream/internal/apply"

// Apply falls back to slower methods without an error if a session lacks these.
var (
	_ apply.SchemaChangeJoiner = (*session)(nil)
	_ apply.CopyTruncator      = (*session)(nil)
)
