package primary

import (
	"slipstream/internal/schema/capture"
)

// Names of the objects that set-up creates and that the sources read.
const (
	SchemaName        = "slipstream"
	PublicationName   = capture.PublicationName
	HeartbeatTable    = "heartbeat"
	SchemaChangeTable = "schema_change"
)
