package postgres

import (
	"context"
	"fmt"
)

// InitializeStandby creates the data directory as a physical standby of the server at dsn. The arguments are for pg_basebackup.
func (s *Server) InitializeStandby(ctx context.Context, dsn, password string, arguments ...string) error {
	command := s.NewCommand(ctx, "pg_basebackup", append([]string{
		"--pgdata", ChildDirectory + "/data", "--dbname", dsn, "--checkpoint", "fast", "--write-recovery-conf", "--no-manifest",
	}, arguments...)...)
	command.Env = append(command.Env, "PGPASSWORD="+password)
	if output, err := s.runCommand(ctx, command); err != nil {
		return fmt.Errorf("pg_basebackup: %w: %s", err, output)
	}
	return nil
}
