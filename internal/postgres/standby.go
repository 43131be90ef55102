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

// Promote makes a running standby a primary. A statement that waits in pg_promote has a snapshot, which can block the last replay.
func (s *Server) Promote(ctx context.Context) error {
	if output, err := s.RunProgram(ctx, "pg_ctl", "promote", "--wait", "--timeout=600", "--pgdata", ChildDirectory+"/data"); err != nil {
		return fmt.Errorf("promote %s: %w: %s", s.config.Directory, err, getLastLines(output))
	}
	return nil
}
