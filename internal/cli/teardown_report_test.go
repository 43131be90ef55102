package cli

import (
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestTeardownReportsPublicationsWithoutTheSchema(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
	pgtest.Exec(t, server.Open(t), "DROP SCHEMA slipstream CASCADE")
	for _, expected := range []string{"Dropped Slipstream's publications.\n", "The database holds nothing of Slipstream's.\n"} {
		report, err := setup.Teardown(t.Context(), server.TCPDSN())
		testsupport.RequireNoError(t, err)
		var output strings.Builder
		if printTeardownReport(&output, report); output.String() != expected {
			t.Errorf("output is %q, expected %q", output.String(), expected)
		}
	}
}
