package replica

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema"
)

func readReaderPassword(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read the reader password: %w", err)
	}
	password := strings.TrimRight(string(content), "\r\n")
	if password == "" {
		return "", fmt.Errorf("the reader password file %s is empty", path)
	}
	return password, nil
}

// configureReaderRole lets the local reader role log in if and only if a password is configured.
func configureReaderRole(ctx context.Context, conn *pgx.Conn, password string) error {
	var sql string
	if err := conn.QueryRow(ctx, `
		SELECT CASE WHEN to_regrole($1) IS NULL THEN format('CREATE ROLE %I BYPASSRLS IN ROLE pg_read_all_data;', $1) ELSE '' END ||
			CASE WHEN $2 = '' THEN format('ALTER ROLE %I NOLOGIN PASSWORD NULL', $1)
			ELSE format('ALTER ROLE %I LOGIN PASSWORD %L; GRANT CONNECT ON DATABASE %I TO %1$I', $1, $2, current_database()) END`,
		schema.ReaderRole, password).Scan(&sql); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, sql); err != nil {
		return fmt.Errorf("configure the role %s: %w", schema.ReaderRole, err)
	}
	return nil
}
