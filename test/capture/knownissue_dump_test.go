package capture

import (
	"fmt"
	"os/exec"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

func TestOwnerDumpsDatabaseAfterSetup(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, "CREATE ROLE shop; CREATE TABLE item (id int PRIMARY KEY); ALTER TABLE item OWNER TO shop; ALTER DATABASE "+pgtest.Database+" OWNER TO shop")
	testsupport.RequireNoError(t, primary.Setup(t.Context(), server.TCPDSN()))
	runDump := func(options ...string) error {
		arguments := append(options, "--role=shop", server.TCPDSN())
		if output, err := exec.CommandContext(t.Context(), server.Installation().GetProgramPath("pg_dump"), arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	testsupport.ExpectKnownIssue(t, "An ordinary role cannot dump the whole primary", "permission denied for schema slipstream", runDump())
	testsupport.RequireNoError(t, runDump("--exclude-schema=slipstream"))
	pgtest.Exec(t, conn, "GRANT pg_read_all_data TO shop")
	testsupport.RequireNoError(t, runDump())
}
