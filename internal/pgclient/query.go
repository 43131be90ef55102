package pgclient

import (
	"context"

	"github.com/jackc/pgx/v5"
)

func QueryValue[T any](ctx context.Context, conn *pgx.Conn, sql string, arguments ...any) (T, error) {
	var value T
	err := conn.QueryRow(ctx, sql, arguments...).Scan(&value)
	return value, err
}

func QueryRows[T any](ctx context.Context, conn *pgx.Conn, scan pgx.RowToFunc[T], sql string, arguments ...any) ([]T, error) {
	rows, err := conn.Query(ctx, sql, arguments...)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, scan)
}
