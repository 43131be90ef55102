package replica

import (
	"testing"

	"slipstream/internal/postgres"
)

func TestStoreSettingCannotOverrideARequiredOne(t *testing.T) {
	for name, isAccepted := range map[string]bool{
		"Work_Mem": true, "pg_stat_statements.max": true, "app.région$1": true, "include.limit": true,
		"FSYNC": false, "include": false, "Include_If_Exists": false, "include_dir": false, "data_directory": false, "ident_file": false,
		"slipstream.wait_timeout": true, "slipstream.min_lsn": false, "slipstream.staleness": false, "slipstream_session.wait_timeout": false,
		"wal_level ": false, "#\nwal_level": false, "#work_mem": false, "": false,
	} {
		config := Config{DataDirectory: t.TempDir(), StoreSettings: map[string]string{name: "1"}}
		if _, err := buildStoreSettings(config, postgres.Installation{}); (err == nil) != isAccepted {
			t.Errorf("the store setting %q gave the error %v, expected acceptance: %t", name, err, isAccepted)
		}
	}
}
