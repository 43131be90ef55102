package cluster

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/loopback"
	"slipstream/internal/postgres"
)

// Database is the name of the database on the cluster's own primary.
const Database = "freight"

const (
	superuserName       = "postgres"
	readerName          = "slipstream_reader"
	primaryPasswordFile = "primary.password"
	readerPasswordFile  = "reader.password"
	connectTimeout      = 30 * time.Second
)

// credentials are the parts of a DSN that do not depend on the server's address.
type credentials struct{ user, password, database string }

func (c credentials) formatDSN(address string) string {
	dsn := url.URL{Scheme: "postgres", User: url.UserPassword(c.user, c.password), Host: address, Path: "/" + c.database, RawQuery: "sslmode=disable"}
	return dsn.String()
}

// startOwnPrimary starts the primary in the cluster's directory, and initializes it first if necessary.
// Its superuser has a password, so the same role serves on the replicas.
func (c *Cluster) startOwnPrimary(ctx context.Context) error {
	password, err := c.loadSecret(primaryPasswordFile)
	if err != nil {
		return err
	}
	port, err := c.AllocatePort()
	if err != nil {
		return fmt.Errorf("primary: %w", err)
	}
	settings := derivePrimarySettings(c.Installation)
	maps.Copy(settings, c.options.PrimarySettings)
	c.Primary, err = postgres.Open(postgres.Config{
		Installation: c.Installation, Directory: filepath.Join(c.Directory, "primary"), Superuser: superuserName,
		Port: port, Settings: settings,
		InitdbArguments: append(postgres.SelectWALSegmentSize(primaryWALSegmentMebibytes, c.options.PrimarySettings), c.options.InitdbArguments...),
	})
	if err != nil {
		return err
	}
	if err := c.initializePrimary(ctx, settings["fsync"] != "off"); err != nil {
		return err
	}
	if err := c.Primary.Start(ctx); err != nil {
		return err
	}
	if err := c.createDatabase(ctx, password); err != nil {
		return fmt.Errorf("create database %s on the primary: %w", Database, err)
	}
	c.reader = credentials{superuserName, password, Database}
	c.PrimaryDSN = c.reader.formatDSN(loopback.FormatAddress(port))
	c.options.Logger.Info("primary started", "address", loopback.FormatAddress(port), "version", c.Installation.MajorVersion)
	return nil
}

func (c *Cluster) initializePrimary(ctx context.Context, durable bool) error {
	version, err := c.Primary.ReadDataVersion()
	switch {
	case err != nil || version == c.Installation.MajorVersion:
		return err
	case version != 0:
		return fmt.Errorf("%s belongs to PostgreSQL %d, but %s is PostgreSQL %d: set --pg-bin",
			c.Primary.DataDirectory(), version, c.Installation.BinDirectory, c.Installation.MajorVersion)
	}
	if err := c.Primary.Initialize(ctx); err != nil || !durable {
		return err
	}
	return c.Primary.Sync(ctx)
}

// createDatabase sets the password first, so a primary that has the database also has the password.
func (c *Cluster) createDatabase(ctx context.Context, password string) error {
	conn, err := c.Primary.Connect(ctx, "postgres", nil)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var exists bool
	if err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_database WHERE datname = $1)", Database).Scan(&exists); err != nil || exists {
		return err
	}
	if _, err := conn.Exec(ctx, "ALTER ROLE CURRENT_USER PASSWORD $1", pgx.QueryExecModeSimpleProtocol, password); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "CREATE DATABASE "+pgx.Identifier{Database}.Sanitize())
	return err
}

// useGivenPrimary checks that the given primary is reachable. Its role may have no password, or
// no right to read every table, so the replicas' DSNs use their local reader role.
func (c *Cluster) useGivenPrimary(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := pgx.Connect(ctx, c.options.PrimaryDSN)
	if err != nil {
		return fmt.Errorf("connect to the primary: %w", err)
	}
	defer conn.Close(ctx)
	c.reader = credentials{user: readerName, password: c.readerPassword}
	if err := conn.QueryRow(ctx, "SELECT current_database()").Scan(&c.reader.database); err != nil {
		return fmt.Errorf("read the primary's database name: %w", err)
	}
	c.PrimaryDSN = inlineEnvironment(c.options.PrimaryDSN, os.Getenv)
	return nil
}

// connectionVariables pairs libpq's connection parameters with their environment variables.
var connectionVariables = [][2]string{
	{"host", "PGHOST"}, {"port", "PGPORT"}, {"dbname", "PGDATABASE"}, {"user", "PGUSER"}, {"password", "PGPASSWORD"},
	{"passfile", "PGPASSFILE"}, {"sslmode", "PGSSLMODE"}, {"sslcert", "PGSSLCERT"}, {"sslkey", "PGSSLKEY"},
	{"sslrootcert", "PGSSLROOTCERT"}, {"target_session_attrs", "PGTARGETSESSIONATTRS"},
}

// inlineEnvironment adds to dsn the parameters that it takes from the environment, so that it works without one.
func inlineEnvironment(dsn string, getenv func(string) string) string {
	scheme, remainder, _ := strings.Cut(dsn, "://")
	if scheme != "postgres" && scheme != "postgresql" {
		escaper := strings.NewReplacer(`\`, `\\`, `'`, `\'`)
		for _, pair := range connectionVariables {
			if value := getenv(pair[1]); value != "" {
				dsn = fmt.Sprintf("%s='%s' %s", pair[0], escaper.Replace(value), dsn) // The last occurrence wins.
			}
		}
		return dsn
	}

	// net/url rejects some of libpq's multi-host forms.
	remainder, query, _ := strings.Cut(remainder, "?")
	authority, database, _ := strings.Cut(remainder, "/")
	userInfo, hosts := "", authority
	if index := strings.LastIndex(authority, "@"); index >= 0 {
		userInfo, hosts = authority[:index], authority[index+1:]
	}
	user, password, _ := strings.Cut(userInfo, ":")
	isPresent := map[string]bool{
		"host": hosts != "" && hosts[0] != ':', "port": strings.LastIndex(hosts, ":") > strings.LastIndex(hosts, "]"),
		"dbname": database != "", "user": user != "", "password": password != "",
	}
	parameters, _ := url.ParseQuery(query) // The connection attempt has validated dsn.
	for _, pair := range connectionVariables {
		if value := getenv(pair[1]); value != "" && !isPresent[pair[0]] && !parameters.Has(pair[0]) {
			separator := "?"
			if strings.Contains(dsn, "?") {
				separator = "&"
			}
			dsn += separator + pair[0] + "=" + strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
		}
	}
	return dsn
}
