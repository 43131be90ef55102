package slot

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary"
)

// Prefix begins the name of every replication slot that Slipstream creates.
const Prefix = "slipstream_"

// RelaySlotPattern matches the slots of relays, and no user's slot that only has Prefix.
const RelaySlotPattern = "^" + Prefix + "[0-9a-f]{12}(" + StandbySuffix + ")?$"

const (
	DropTimeout           = 30 * time.Second
	dropSlotRetryInterval = 20 * time.Millisecond
)

// Drop drops a replication slot, after terminating the process that uses it. A missing slot
// is not an error.
func Drop(ctx context.Context, conn *pgx.Conn, name string) error {
	ctx, cancel := context.WithTimeout(ctx, DropTimeout)
	defer cancel()
	for {
		_, err := conn.Exec(ctx, "SELECT pg_drop_replication_slot($1)", name)
		if err == nil || primary.HasErrorCode(err, pgerrcode.UndefinedObject) {
			return nil
		}
		if primary.HasErrorCode(err, pgerrcode.ObjectInUse) {
			_, err = conn.Exec(ctx, "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = $1", name)
		}
		if err != nil {
			return fmt.Errorf("drop replication slot %q: %w", name, err)
		}
		time.Sleep(dropSlotRetryInterval)
	}
}
