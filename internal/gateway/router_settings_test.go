package gateway

import "testing"

func TestListOfSettingsRevealsNoRestrictedOne(t *testing.T) {
	t.Parallel()
	client := startReplica(t).connect()
	client.expect("SHOW data_directory", "!42501 I")
	client.expect("SELECT setting_value FROM slipstream.list_session_settings('{DATA_DIRECTORY}', '{NULL}') WHERE is_hidden", "I")
}
