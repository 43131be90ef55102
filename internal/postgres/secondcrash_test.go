package postgres_test

import (
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestSecondCrashWithoutPageImagesRecovers(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, map[string]string{"hot_standby": "off", "full_page_writes": "off", "checkpoint_timeout": "1d"})
	for _, sql := range []string{
		"CREATE TABLE item AS SELECT generate_series(1, 100000) AS id; CREATE TABLE other AS TABLE item; COMMIT; CHECKPOINT; DELETE FROM item; DELETE FROM other",
		"DROP TABLE item",
	} {
		pgtest.Exec(t, server.Open(t), sql)
		server.Kill()
		testsupport.RequireNoError(t, server.Start(t.Context()))
	}
	if !pgtest.QueryValue[bool](t, server.Open(t), "SELECT to_regclass('item') IS NULL AND NOT EXISTS (TABLE other)") {
		t.Error("the recovery has lost a commit")
	}
}
