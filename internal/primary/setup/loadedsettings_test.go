package setup

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

func TestOverriddenSettingsAreReadDespiteUnloadedEdits(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"shared_buffers": "16MB"})
	administrator := server.Open(t)
	for _, sql := range []string{"ALTER SYSTEM SET timezone = 'Asia/Tokyo'", "ALTER SYSTEM SET xmlbinary = hex", "SELECT pg_reload_conf()"} {
		pgtest.Exec(t, administrator, sql)
	}
	// pg_stat_file truncates the modification time to seconds.
	pgtest.WaitUntil(t, "the reload is over a second old", func() bool {
		return pgtest.QueryValue[bool](t, administrator, "SELECT current_setting('xmlbinary') = 'hex' AND clock_timestamp() > pg_conf_load_time() + interval '1.1 s'")
	})
	for _, sql := range []string{"ALTER SYSTEM SET timezone = 'Europe/Rome'", "ALTER SYSTEM RESET xmlbinary",
		"ALTER ROLE CURRENT_USER SET timezone = 'UTC'", "ALTER ROLE CURRENT_USER SET xmlbinary = base64"} {
		pgtest.Exec(t, administrator, sql)
	}
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	conn, err := primary.Connect(t.Context(), server.TCPDSN())
	testsupport.RequireNoError(t, err)
	defer primary.Close(conn)
	testsupport.RequireNoError(t, new(primary.LoadedSettingsReader).CorrectSettings(t.Context(), conn, server.TCPDSN()))
	if actual := pgtest.QueryValue[string](t, conn,
		"SELECT concat_ws(' ', settings ->> 'timezone', settings ->> 'xmlbinary') FROM slipstream.server_configuration"); actual != "Asia/Tokyo hex" {
		t.Errorf("the captured timezone and xmlbinary are %q, expected Asia/Tokyo hex", actual)
	}
}
