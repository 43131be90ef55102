package gateway

import (
	"testing"

	"slipstream/internal/testsupport"
)

func TestViewWithUnusedTransactionColumn(t *testing.T) {
	t.Parallel()
	r := startReplica(t)
	r.exec("CREATE VIEW versioned AS SELECT value, xmin::text AS version FROM counter; GRANT SELECT ON versioned TO reader")
	r.publish()
	_, err := r.connect(longWaitKeywords).conn.Exec(t.Context(), "SELECT value FROM versioned").ReadAll()
	testsupport.ExpectKnownIssue(t, "A view with an xmin column is refused as a whole", "55000", err)
}
