package verify

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// canonicalizeSettings replaces both values of each differing setting by the form that SHOW gives.
// The primary reports the text of its configuration file while a database's or role's setting hides the server's value.
func canonicalizeSettings(ctx context.Context, storeConn *pgx.Conn, primary, store *catalog) error {
	for label, actual := range store.objects {
		expected := primary.objects[label]
		if actual.class != "setting" || expected == nil || expected.properties["value"] == actual.properties["value"] {
			continue
		}
		for _, setting := range []*catalogObject{expected, actual} {
			value, err := canonicalizeSetting(ctx, storeConn, strings.TrimPrefix(label, "setting "), setting.properties["value"])
			if err != nil {
				return err
			}
			setting.properties["value"] = value
		}
	}
	return nil
}

// canonicalizeSetting returns value itself if the store rejects it.
func canonicalizeSetting(ctx context.Context, storeConn *pgx.Conn, name, value string) (string, error) {
	if _, err := storeConn.Exec(ctx, "SAVEPOINT unchanged"); err != nil {
		return "", err
	}
	err := storeConn.QueryRow(ctx, "SELECT pg_catalog.set_config($1, $2, true)", name, value).Scan(&value)
	if _, isRejected := errors.AsType[*pgconn.PgError](err); err != nil && !isRejected {
		return "", err
	}
	_, err = storeConn.Exec(ctx, "ROLLBACK TO unchanged")
	return value, err
}
