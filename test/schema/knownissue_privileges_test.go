package schema

import (
	"errors"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestReplicaFollowsPrivilegeOnType(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: "CREATE ROLE tenant; CREATE TYPE mood AS ENUM ('glad'); REVOKE USAGE ON TYPE mood FROM PUBLIC"})
	var checkErr error
	if pgtest.QueryValue[bool](t, connectReplica(t, c), "SELECT has_type_privilege('tenant', 'mood', 'USAGE')") {
		checkErr = errors.New("role tenant has the revoked USAGE on type mood")
	}
	testsupport.ExpectKnownIssue(t, "Narrow gaps in privileges", "has the revoked USAGE", checkErr)
}
