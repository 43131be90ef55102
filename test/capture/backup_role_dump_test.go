package capture

import (
	"os/exec"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary/setup"
	"slipstream/internal/testsupport"
)

func TestOtherRolesThanTheOwnerDumpDatabaseAfterSetup(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	pgtest.Exec(t, server.Open(t), "CREATE ROLE shop; CREATE ROLE backup IN ROLE pg_read_all_data; CREATE TABLE item (id int PRIMARY KEY); ALTER TABLE item OWNER TO shop")
	testsupport.RequireNoError(t, setup.Setup(t.Context(), server.TCPDSN()))
	for _, options := range [][]string{{"--role=shop", "--exclude-schema=slipstream"}, {"--role=backup"}} {
		command := exec.CommandContext(t.Context(), server.Installation().GetProgramPath("pg_dump"), append(options, server.TCPDSN())...)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("pg_dump %s failed: %v: %.1000s", options, err, output)
		}
	}
}
