package postgres

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestCachedInstallationIsAFallback(t *testing.T) {
	t.Parallel()
	installation, err := Find("")
	if err != nil {
		t.Skipf("PostgreSQL is not installed: %v", err)
	}
	cacheDirectory := t.TempDir()
	if _, err := listWithFallback(nil, cacheDirectory); err == nil {
		t.Error("an empty cache directory gave no error")
	}
	if err := os.Symlink(filepath.Dir(installation.BinDirectory), filepath.Join(cacheDirectory, "postgresql-18")); err != nil {
		t.Fatal(err)
	}
	if actual, err := listWithFallback([]string{"/nonexistent/postgres"}, cacheDirectory); err != nil || !slices.Equal(actual, []Installation{installation}) {
		t.Errorf("got %v and error %v, expected %v", actual, err, installation)
	}
}
