package schema

import (
	"errors"
	"maps"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/testsupport"
)

// The library tcn stands for one with hooks. The extension records its table as text, which is none of the recognized forms.
func TestKnownIssueUnrecognizedTableOfAnExtensionWithHooks(t *testing.T) {
	t.Parallel()
	settings := installExtensionFiles(t, map[string]string{"masking.control": "default_version = '1'", "masking--1.sql": `
		CREATE SCHEMA masking; CREATE TABLE masking.rule (table_name text PRIMARY KEY);
		CREATE FUNCTION masking.notify() RETURNS trigger LANGUAGE c AS '$libdir/tcn', 'triggered_change_notification'`})
	primarySettings := maps.Clone(settings)
	primarySettings["shared_preload_libraries"] = "tcn"
	c := clustertest.Start(t, clustertest.Options{PrimarySettings: primarySettings, StoreSettings: settings,
		Fixture: "CREATE EXTENSION masking; CREATE TABLE card (id int PRIMARY KEY); INSERT INTO masking.rule VALUES ('public.card')"})
	var symptom error
	if _, err := c.ConnectReplicaWithLongWait(t, 0).Exec(t.Context(), "TABLE card"); err == nil {
		symptom = errors.New("the replica serves the table")
	}
	testsupport.ExpectKnownIssue(t, "An extension's hooks can go unnoticed", "serves the table", symptom)
}
