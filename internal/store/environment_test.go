package store

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestIsEnvironmentFault(t *testing.T) {
	for err, expected := range map[error]bool{
		fmt.Errorf("%w: %w", ErrDamaged, &fs.PathError{Op: "open", Path: "seeded.json", Err: syscall.EMFILE}):                                    true,
		&pgconn.PgError{Severity: "ERROR", Code: "42501", Message: `could not open file "base/5/16384": Permission denied`}:                      true,
		&pgconn.PgError{Severity: "ERROR", Code: "58P01", File: "dfmgr.c", Message: `could not access file "citext": No such file or directory`}: true,
		&pgconn.PgError{Severity: "ERROR", Code: "58P01", Message: `could not open file "base/5/16384": No such file or directory`}:              false,
		&pgconn.PgError{Severity: "ERROR", Code: "P0001", Message: "check: permission denied"}:                                                   false,
		errors.New("ERROR: permission denied for table item"):                                                                                    false,
	} {
		if actual := IsEnvironmentFault(err); actual != expected {
			t.Errorf("IsEnvironmentFault(%v) = %t", err, actual)
		}
	}
}
