package gateway

import (
	"strings"
	"testing"
)

func TestAssignmentsInRoutines(t *testing.T) {
	const computed = "computed"
	for source, expected := range map[string]string{
		`BEGIN SET app.a = 1; SET LOCAL "App"."b" TO 2; RESET app.c; END`: "app.a app.b app.c",
		`BEGIN EXECUTE format('SET app.tenant = %L', x); END`:             "app.tenant",
		`BEGIN EXECUTE format('SET %I = 1', x); END`:                      computed,
		`BEGIN EXECUTE 'SET app.' || x || ' = 1'; END`:                    computed,
		`BEGIN EXECUTE $q$set local $q$ || x; END`:                        computed,
		`BEGIN SET /* comment */ app.a = 1; END`:                          computed,
		`BEGIN SET app . a = 1; END`:                                      computed,
		"UPDATE item\nSET name = 'x' || name":                             "",
		`BEGIN SET work_mem = '1MB'; RETURN set_config(x, y, false); END`: "",
	} {
		var routines routineSettings
		routines.addAssignments([]byte(source))
		actual := strings.Join(routines.assignedNames, " ")
		if routines.computesName {
			actual = computed
		}
		if actual != expected {
			t.Errorf("%s: got %q, expected %q", source, actual, expected)
		}
	}
}

func TestListOfSettingsRevealsNoRestrictedOne(t *testing.T) {
	t.Parallel()
	client := startReplica(t).connect()
	client.expect("SHOW data_directory", "!42501 I")
	client.expect("SELECT setting_value FROM slipstream.list_session_settings('{DATA_DIRECTORY}', '{NULL}') WHERE is_hidden", "I")
}
