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
	oldName := string(state.Database)
	if errors.Is(cause, schema.ErrDatabaseRenamed) {
		s.withdraw(admin.ReplicaStarting, cause.Error())
		if err := s.useDatabase(ctx, oldName, func(conn *pgx.Conn) error { return schema.RenameDatabase(ctx, conn) }); err != nil {
			return fmt.Errorf("rename database %q: %w", oldName, err)
		}
	} else if !primary.HasErrorCode(cause, undefinedDatabaseCode) {
		return cause
	}
	var newName string
	if err := s.useDatabase(ctx, schema.MaintenanceDatabase, func(conn *pgx.Conn) (err error) {
		newName, err = schema.FindDatabaseName(ctx, conn)
		return err
	}); err != nil {
		return fmt.Errorf("find the name of the store's database: %w", err)
	} else if newName == "" || newName == oldName {
		return cause
	}
	state.Database = datadir.RawString(newName)
	if err := datadir.WriteJSON(s.getSeedStatePath(), state); err != nil {
		return err
	}
	return fmt.Errorf("the store's database %q now has the name %q", oldName, newName)
}
