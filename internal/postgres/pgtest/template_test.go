package pgtest

import "testing"

func TestServersFromOneTemplateAreDifferentSystems(t *testing.T) {
	systemIDs := map[int64]bool{}
	const serverCount = 3
	for range serverCount {
		systemIDs[QueryValue[int64](t, Start(t, nil).Open(t), "SELECT system_identifier FROM pg_control_system()")] = true
	}
	if len(systemIDs) != serverCount {
		t.Errorf("system identifiers = %v, expected %d", systemIDs, serverCount)
	}
}
