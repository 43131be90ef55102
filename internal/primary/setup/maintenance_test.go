package setup

import (
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/primary"
	"slipstream/internal/testsupport"
)

func TestTriggerOfRepackInterruptsNoCapture(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	testsupport.RequireNoError(t, Setup(t.Context(), server.TCPDSN()))
	pgtest.Exec(t, conn, `CREATE TABLE repack_log (table_name text PRIMARY KEY);
		CREATE FUNCTION repack_trigger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.repack_log VALUES (tg_table_name); RETURN NULL; END'`)
	for _, table := range []string{"heartbeat", "schema_change", "watermark"} {
		pgtest.Exec(t, conn, strings.ReplaceAll(`CREATE TRIGGER repack_trigger AFTER INSERT OR DELETE OR UPDATE ON slipstream.# FOR EACH ROW EXECUTE FUNCTION repack_trigger();
			ALTER TABLE slipstream.# ENABLE ALWAYS TRIGGER repack_trigger`, "#", table))
	}
	pgtest.Exec(t, conn, "INSERT INTO slipstream.heartbeat VALUES ('a', gen_random_uuid()); INSERT INTO slipstream.watermark VALUES ('a'); SET search_path = pg_catalog")
	if state, err := primary.ReadCaptureState(t.Context(), conn); err != nil || state.Interruption != nil {
		t.Errorf("Interruption = %v, err = %v, expected neither", state.Interruption, err)
	}
	if actual := pgtest.QueryValue[string](t, conn, "SELECT string_agg(table_name, ' ') FROM public.repack_log"); actual != "watermark" {
		t.Errorf("the trigger has logged rows of %s, expected only of watermark", actual)
	}
}

func TestUpgradeJoinsNoLockQueueBehindADump(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, nil)
	conn := server.Open(t)
	pgtest.Exec(t, conn, strings.Replace(SetupSQL(), recordInstallationSQL,
		"ALTER TABLE slipstream.capture_state DROP staging_xid, DROP staging_versions, DROP older_slots;"+recordInstallationSQL, 1))
	pgtest.Exec(t, conn, "BEGIN; LOCK slipstream.capture_state IN ACCESS SHARE MODE")
	// A wait in the queue ends with "canceling statement due to lock timeout".
	if _, err := server.Open(t).Exec(t.Context(), SetupSQL()); !primary.HasErrorCode(err, pgerrcode.LockNotAvailable) || !strings.Contains(err.Error(), "capture_state") {
		t.Errorf("err = %v, expected the end of a poll for capture_state", err)
	}
	pgtest.Exec(t, conn, "COMMIT")
}
