package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/admin"
	"slipstream/internal/datadir"
	"slipstream/internal/primary"
	"slipstream/internal/schema"
)

// followDatabaseRename takes the error that ended apply, and returns the one to handle. It renames the store's database if cause
// demands that. It then records the database's name in seeded.json, which a crash or a restored base image can also have made necessary.
func (s *supervisor) followDatabaseRename(ctx context.Context, state seedState, cause error) error {
	const undefinedDatabaseCode = "3D000"
	ctx, cancel := context.WithTimeout(ctx, s.recoveryTimeout)
	defer cancel()
	if errors.Is(cause, schema.ErrDatabaseRenamed) {
		s.withdraw(admin.ReplicaStarting, cause.Error())
		if err := s.useDatabase(ctx, state.Database, func(conn *pgx.Conn) error { return schema.RenameDatabase(ctx, conn) }); err != nil {
			return fmt.Errorf("rename database %q: %w", state.Database, err)
		}
	} else if !primary.HasErrorCode(cause, undefinedDatabaseCode) {
		return cause
	}
	oldName := state.Database
	if err := s.useDatabase(ctx, schema.MaintenanceDatabase, func(conn *pgx.Conn) (err error) {
		state.Database, err = schema.FindDatabaseName(ctx, conn)
		return err
	}); err != nil {
		return fmt.Errorf("find the name of the store's database: %w", err)
	} else if state.Database == "" || state.Database == oldName {
		return cause
	}
	if err := datadir.WriteJSON(s.getSeedStatePath(), state); err != nil {
		return err
	}
	return fmt.Errorf("the store's database %q now has the name %q", oldName, state.Database)
}
