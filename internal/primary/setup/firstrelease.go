package setup

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/primary/slot"
)

// ErrFirstReleaseRelay keeps a relay from upgrading the set-up under one of release d656498. That relay would go on
// logging changes of roles, but without their passwords, and its replicas would keep the earlier ones.
var ErrFirstReleaseRelay = errors.New("a relay of release d656498 is running, and must stop before a new one starts")

// hasFirstSetupSQL identifies the set-up of that release, the only one with event triggers and without the table installation.
const hasFirstSetupSQL = `SELECT EXISTS (SELECT FROM pg_event_trigger WHERE starts_with(evtname, '0_slipstream_')) AND ARRAY(
	SELECT relname::text FROM pg_class WHERE relnamespace = to_regnamespace('slipstream')
		AND relname IN ('installation', 'capture_gap', 'heartbeat') AND (relname <> 'heartbeat' OR has_table_privilege(oid, 'SELECT'))) = '{heartbeat}'`

// RejectFirstReleaseRelay returns ErrFirstReleaseRelay if it applies. The caller is not streaming.
func RejectFirstReleaseRelay(ctx context.Context, conn *pgx.Conn) error {
	if hasFirstSetup, err := pgclient.QueryValue[bool](ctx, conn, hasFirstSetupSQL); !hasFirstSetup {
		return err
	}
	isRunning, err := pgclient.QueryValue[bool](ctx, conn,
		"SELECT EXISTS (SELECT FROM pg_replication_slots JOIN slipstream.heartbeat ON slot_name = $1 || relay WHERE active)", slot.Prefix)
	if isRunning {
		return ErrFirstReleaseRelay
	}
	return err
}

func checkFirstRelease(ctx context.Context, conn *pgx.Conn, report *Report) error {
	err := RejectFirstReleaseRelay(ctx, conn)
	if errors.Is(err, ErrFirstReleaseRelay) {
		report.AddProblem(SeverityError, "Stop all relays of that release.", "%v", err)
		return nil
	}
	return err
}
