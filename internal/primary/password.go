package primary

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/textfile"
)

// passwordReloaders maps each DSN that ReadDSNFile has returned to a *textfile.Reloader[string].
var passwordReloaders sync.Map

// ReadDSNFile returns the DSN in path. Later connections to that DSN use the password that the file has then.
// Its hosts, user and database are fixed, because the guard against former primaries and the objects of set-up depend on them.
func ReadDSNFile(logger *slog.Logger, path string) (string, error) {
	dsn, err := textfile.ReadSecret(path)
	if err != nil {
		return "", err
	}
	first, err := ParseDSN(dsn)
	if err != nil {
		return "", err
	}
	reloader, err := textfile.NewReloader(logger, func() (string, error) {
		text, err := textfile.ReadSecret(path)
		if err != nil {
			return "", err
		}
		present, err := ParseDSN(text)
		if err != nil {
			return "", err
		}
		if !slices.Equal(listAddresses(SplitHosts(present)), listAddresses(SplitHosts(first))) ||
			present.User != first.User || present.Database != first.Database {
			return "", fmt.Errorf("%s has another host, user or database, which needs a restart", path)
		}
		return present.Password, nil
	})
	if err == nil {
		passwordReloaders.Store(dsn, reloader)
	}
	return dsn, err
}

// FollowPassword makes each connection of config, which was parsed from dsn, read its password again from the DSN's file or the passfile.
func FollowPassword(config *pgx.ConnConfig, dsn string) {
	config.AfterNetConnect = func(_ context.Context, used *pgconn.Config, conn net.Conn) (net.Conn, error) {
		if reloader, hasFile := passwordReloaders.Load(dsn); hasFile {
			used.Password = reloader.(*textfile.Reloader[string]).Load()
		} else if present, err := pgconn.ParseConfig(dsn); err == nil {
			used.Password = present.Password
		}
		return conn, nil
	}
}
