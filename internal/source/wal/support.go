package wal

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/primary"
	"slipstream/internal/source/wal/catalog"
	"slipstream/internal/source/wal/xlog"
)

// CheckSupport returns nil if the WAL decoder can replicate the database of dsn, and otherwise the
// reason why it cannot. It changes nothing on the primary. The columns' types do not count: see package typecheck.
func CheckSupport(ctx context.Context, dsn string) error {
	conn, err := primary.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer primary.Close(conn)
	if _, err := readFormat(ctx, conn); err != nil {
		return err
	}
	replication, err := primary.ConnectReplication(ctx, dsn, false)
	if err != nil {
		return fmt.Errorf("the WAL decoder needs a physical replication connection, which pg_hba.conf must allow: %w", err)
	}
	primary.Close(replication)
	_, _, err = catalog.Load(ctx, conn)
	return err
}

// readFormat returns the server's WAL format, or an error if the decoder does not support it.
func readFormat(ctx context.Context, conn *pgx.Conn) (xlog.Format, error) {
	var format xlog.Format
	var level string
	var alignment, pageSize, walPageSize, nameLength int
	err := conn.QueryRow(ctx, `
		SELECT current_setting('server_version_num')::int / 10000, bytes_per_wal_segment, current_setting('wal_level'),
			max_data_alignment, database_block_size, wal_block_size, max_identifier_length
		FROM pg_control_init()`).Scan(&format.MajorVersion, &format.SegmentSize, &level, &alignment, &pageSize, &walPageSize, &nameLength)
	switch {
	case err != nil:
		return format, fmt.Errorf("read the primary's WAL format: %w", err)
	case level != "logical":
		return format, errors.New("the WAL decoder needs wal_level = logical, not " + level)
	case alignment != 8 || pageSize != xlog.PageSize || walPageSize != xlog.PageSize || nameLength != 64:
		return format, fmt.Errorf("the WAL decoder needs a default 64-bit build of PostgreSQL, but the primary has alignment %d, page size %d, WAL page size %d and NAMEDATALEN %d",
			alignment, pageSize, walPageSize, nameLength)
	}
	return format, format.Validate()
}
