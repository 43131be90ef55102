package schema

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestHiddenServerConfigurationIsReadOrReported(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, `CREATE ROLE managed LOGIN; ALTER ROLE ALL SET timezone = 'Asia/Tokyo'; ALTER ROLE ALL SET work_mem = '9MB'`)
	// The server writes its command line to this file when it starts.
	p.must(os.WriteFile(filepath.Join(p.primaryServer.DataDirectory(), "postmaster.opts"),
		[]byte(`/bin/postgres "-D" "/a=b" "-c" "TimeZone=Europe/Oslo" "--app.tenant-name=a=b c"`+"\n"), 0o600))
	const selected = `SELECT concat_ws('|', s -> 'timezone', s -> 'app.tenant_name', s -> 'work_mem', s -> 'bytea_output') FROM slipstream.read_server_settings(NULL) s`
	if actual, expected := pgtest.QueryValue[string](t, p.primaryServer.Open(t), selected), `"Europe/Oslo"|"a=b c"|"hex"`; actual != expected {
		t.Errorf("a superuser reads the server settings %s, expected %s", actual, expected)
	}

	p.exec(`GRANT USAGE ON SCHEMA slipstream TO managed; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA slipstream TO managed;
		GRANT ALL ON slipstream.server_configuration TO managed WITH GRANT OPTION; DELETE FROM slipstream.server_configuration;
		UPDATE pg_proc SET proowner = 'managed'::regrole WHERE proname = 'describe_secrets'`) // It reads pg_hba.conf as its owner.
	managed, err := p.connect(p.primaryServer.TCPDSN(), "managed")
	p.must(err)
	pgtest.Exec(t, managed, "SELECT slipstream.refresh_server_configuration(true)")
	p.seed(p.primary)
	p.must(ApplyOptions(t.Context(), p.store, Options{ConfigurationFile: p.storeServer}))
	problems, err := tablestate.ListProblems(t.Context(), p.store)
	p.must(err)
	for _, expected := range []string{"pg_hba.conf is unknown, because Slipstream's role cannot read it", "server setting timezone cannot be read"} {
		if len(problems) != 2 || !strings.Contains(fmt.Sprint(problems), expected) {
			t.Errorf("the problems are %q, expected two, one of them with %q", problems, expected)
		}
	}
}
