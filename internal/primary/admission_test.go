package primary

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestPoolerIsRefusedBeforeAnySetting(t *testing.T) {
	t.Parallel()
	server := pgtest.StartPrimary(t, map[string]string{"statement_timeout": "1h"})
	dsn := pgtest.FormatDSN(pgtest.StartPgBouncer(t, fmt.Sprintf("host=127.0.0.1 port=%d user=postgres", server.Port())))
	application, err := pgx.Connect(t.Context(), dsn+"&default_query_exec_mode=simple_protocol&application_name=shop")
	testsupport.RequireNoError(t, err)
	defer Close(application)
	const settingsSQL = "SELECT pg_backend_pid() || ' ' || string_agg(name || '=' || setting, ' ') FROM pg_settings " +
		"WHERE source = 'session' OR name IN ('search_path', 'statement_timeout')"
	expected := pgtest.QueryValue[string](t, application, settingsSQL)

	if _, err := Connect(t.Context(), dsn); !errors.Is(err, ErrPooler) {
		t.Errorf("Connect returned %v, expected ErrPooler", err)
	}
	for _, isLogical := range []bool{false, true} {
		if _, err := ConnectReplication(t.Context(), dsn, isLogical); err == nil {
			t.Errorf("ConnectReplication with isLogical=%t succeeded", isLogical)
		}
	}
	if actual := pgtest.QueryValue[string](t, application, settingsSQL); actual != expected {
		t.Errorf("the pooled session has %q, expected %q", actual, expected)
	}
}

func TestNewStoreHasThePrimarysVersion(t *testing.T) {
	server := pgtest.StartPrimary(t, nil)
	expected, other := server.Installation().MajorVersion, t.TempDir()
	t.Setenv(postgres.BinDirectoryVariable, "")
	t.Setenv("PATH", other)
	installVersion := func(version int) {
		script := fmt.Sprintf("#!/bin/sh\necho 'postgres (PostgreSQL) %d.1'\n", version)
		testsupport.RequireNoError(t, os.WriteFile(filepath.Join(other, "postgres"), []byte(script), 0o755))
	}
	installVersion(expected)
	if found, err := FindStoreInstallation(t.Context(), server.TCPDSN(), ""); err != nil || found.MajorVersion != expected {
		t.Errorf("the installation is %+v (error: %v), expected version %d", found, err, expected)
	}
	installations := []postgres.Installation{{MajorVersion: 15}, {MajorVersion: 17}}
	for primaryVersion, expected := range map[int]int{14: 15, 15: 15, 16: 17, 17: 17, 18: 17} {
		if found := postgres.SelectForPrimary(installations, primaryVersion); found.MajorVersion != expected {
			t.Errorf("a primary of version %d gets %d, expected %d", primaryVersion, found.MajorVersion, expected)
		}
	}
	installVersion(postgres.MaximumMajorVersion + 1)
	if found, _ := postgres.Find(""); found.MajorVersion > postgres.MaximumMajorVersion {
		t.Errorf("the default installation is %+v", found)
	}
	if _, err := FindStoreInstallation(t.Context(), server.TCPDSN(), other); err == nil {
		t.Error("an untested version was accepted as --pg-bin")
	}
}
