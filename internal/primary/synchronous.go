package primary

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// ErrSynchronousStandby means that the primary would make commits wait for a relay. A replication
// client cannot opt out of synchronous_standby_names, so Slipstream does not connect.
var ErrSynchronousStandby = errors.New("synchronous_standby_names would make the relay a synchronous standby")

const SynchronousStandbyFix = "List your standbys by name in synchronous_standby_names, without * or " +
	ReplicationApplicationName + ", and reload the configuration."

// standbyNamePattern matches a quoted or a bare name in synchronous_standby_names.
var standbyNamePattern = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,()"]+`)

func SelectsRelay(standbyNames string) bool {
	for _, token := range standbyNamePattern.FindAllString(standbyNames, -1) {
		if name := strings.Trim(token, `"`); name == "*" || strings.EqualFold(name, ReplicationApplicationName) {
			return true
		}
	}
	return false
}

func checkSynchronousStandby(ctx context.Context, conn *pgconn.PgConn) error {
	row, err := queryRow(ctx, conn, "SHOW synchronous_standby_names", 1)
	if err != nil {
		return err
	}
	if standbyNames := string(row[0]); SelectsRelay(standbyNames) {
		return fmt.Errorf("%w: its value is %q. %s", ErrSynchronousStandby, standbyNames, SynchronousStandbyFix)
	}
	return nil
}
