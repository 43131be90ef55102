// Package primary holds the connections to the primary, heartbeats and the timeline history.
package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// ApplicationName is the application_name of ordinary connections, unless the DSN sets one.
	ApplicationName = "slipstream"
	// ReplicationApplicationName is the application_name of every replication connection.
	ReplicationApplicationName = "slipstream_replication"

	// WALSenderTimeout is the wal_sender_timeout of replication connections. It bounds how long a
	// paused or disconnected client keeps its slot active and delays a shutdown of the primary.
	// A client must send status updates more often, also while it does not read.
	WALSenderTimeout = 10 * time.Second

	DefaultConnectTimeout = 5 * time.Second

	databaseOIDKey = "slipstream.database_oid"
)

// sessionSettings override role and database defaults that would break or subvert a session.
var sessionSettings = map[string]string{
	"role":                                "none",
	"search_path":                         "pg_catalog",
	"default_transaction_isolation":       "read committed",
	"default_transaction_read_only":       "off",
	"statement_timeout":                   "0",
	"lock_timeout":                        "0",
	"idle_in_transaction_session_timeout": "0",
	"standard_conforming_strings":         "on",
	"quote_all_identifiers":               "off",
	"idle_session_timeout":                "0",
	"exit_on_error":                       "off",
	"array_nulls":                         "on",
	"transform_null_equals":               "off",
	"bytea_output":                        "hex",
	"plpgsql.extra_errors":                "none",
	"DateStyle":                           "ISO, MDY",
	"IntervalStyle":                       "postgres",
	"extra_float_digits":                  "3",
	"tcp_user_timeout":                    "30s",
	"jit":                                 "off", // Compiling a catalog query can take seconds.
}

// KeepaliveSettings make the server end a session whose client gave up during a network outage, and so never closed it.
var KeepaliveSettings = map[string]string{"tcp_keepalives_idle": "5", "tcp_keepalives_interval": "5", "tcp_keepalives_count": "3"}

// Connect opens an ordinary connection to the host of dsn that is not in recovery. The session
// has search_path pg_catalog, no timeouts, and the database's encoding as its client encoding.
func Connect(ctx context.Context, dsn string) (*pgx.Conn, error) {
	config, err := ParseDSN(dsn)
	if err != nil {
		return nil, err
	}
	return ConnectConfig(ctx, config)
}

// ConnectAnyVersion is Connect for a caller that installs and replicates nothing, and so works on an unsupported version.
func ConnectAnyVersion(ctx context.Context, dsn string) (*pgx.Conn, error) {
	config, err := ParseDSN(dsn)
	if err != nil {
		return nil, err
	}
	config.ValidateConnect = validateAnyVersion
	return ConnectConfig(ctx, config)
}

// ConnectConfig is Connect for a result of ParseDSN.
func ConnectConfig(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	conn, err := connectToPrimary(ctx, config, connectHost)
	if err != nil {
		return nil, fmt.Errorf("connect to the primary: %w", err)
	}
	return conn, nil
}

func connectHost(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	// A startup parameter would hide the server's own value, which slipstream.read_server_settings reads.
	config = config.Copy()
	var statements string
	for name, value := range sessionSettings {
		statements += fmt.Sprintf("SET %s = '%s';", name, cmp.Or(config.RuntimeParams[name], value))
		delete(config.RuntimeParams, name)
	}
	for name, value := range KeepaliveSettings {
		statements += fmt.Sprintf("SET %s = %s;", name, value)
	}
	return connectWithoutTimeouts(ctx, config, statements, pgx.ConnectConfig)
}

// ConnectReplication opens a logical or a physical replication connection to the host of dsn that
// is not in recovery. It fails if synchronous_standby_names would select the connection.
func ConnectReplication(ctx context.Context, dsn string, logical bool) (*pgconn.PgConn, error) {
	return Transport{}.ConnectReplication(ctx, dsn, logical)
}

// ConnectReplication is the function ConnectReplication over a customized socket.
func (t Transport) ConnectReplication(ctx context.Context, dsn string, logical bool) (*pgconn.PgConn, error) {
	config, err := ParseDSN(dsn)
	if err != nil {
		return nil, err
	}
	var databaseOID uint32
	if !logical {
		// A physical replication connection has no database and cannot run SQL.
		if databaseOID, err = fetchDatabaseOID(ctx, config); err != nil {
			return nil, err
		}
	}
	config.DialFunc = t.newDialFunc(config.ConnectTimeout)
	config.RuntimeParams["replication"] = "true"
	connect := connectPgConn
	if logical {
		config.RuntimeParams["replication"], connect = "database", ConnectLogical
	}
	maps.Copy(config.RuntimeParams, KeepaliveSettings)
	config.RuntimeParams["application_name"] = ReplicationApplicationName
	config.RuntimeParams["wal_sender_timeout"] = fmt.Sprint(WALSenderTimeout.Milliseconds())
	conn, err := connectToPrimary(ctx, config, connect)
	if err != nil {
		return nil, fmt.Errorf("open a replication connection to the primary: %w", err)
	}

	ctx, cancel := context.WithTimeout(ctx, config.ConnectTimeout)
	defer cancel()
	err = checkSynchronousStandby(ctx, conn)
	if err == nil && logical {
		databaseOID, err = ReadDatabaseOID(ctx, conn)
	}
	if err != nil {
		Close(conn)
		return nil, err
	}
	conn.CustomData()[databaseOIDKey] = databaseOID
	return conn, nil
}

// Close closes a *pgx.Conn or a *pgconn.PgConn without waiting long for an unreachable server.
func Close(conn interface{ Close(context.Context) error }) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = conn.Close(ctx)
}

// ParseDSN returns the configuration of a connection to the primary. Its errors never contain the password.
func ParseDSN(dsn string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		// The parser's message quotes the DSN, and its password redaction is best effort.
		if cause := errors.Unwrap(err); cause != nil && !quotesInput(cause) {
			return nil, fmt.Errorf("invalid primary DSN: %w", cause)
		}
		return nil, errors.New("invalid primary DSN: expected postgres://user@host:port/database or keyword=value pairs")
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = DefaultConnectTimeout
	}
	config.DialFunc = Transport{}.newDialFunc(config.ConnectTimeout)
	config.ValidateConnect = validateSession
	FollowPassword(config, dsn)
	for name, value := range sessionSettings {
		config.RuntimeParams[name] = value
	}
	if config.RuntimeParams["application_name"] == "" {
		config.RuntimeParams["application_name"] = ApplicationName
	}
	return config, nil
}

// quotesInput reports whether the message of err may contain a part of the DSN.
func quotesInput(err error) bool { return strings.ContainsAny(err.Error(), "\"`") }

func validateSession(ctx context.Context, conn *pgconn.PgConn) error {
	if err := checkVersion(conn); err != nil {
		return err
	}
	return validateAnyVersion(ctx, conn)
}

// validateAnyVersion rejects a standby, so that the next host of the DSN is tried.
func validateAnyVersion(ctx context.Context, conn *pgconn.PgConn) error {
	if conn.ParameterStatus("in_hot_standby") == "on" {
		return errors.New("server is a standby (in_hot_standby=on)")
	}
	return disableEncodingConversion(ctx, conn)
}

// disableEncodingConversion makes values travel in the database's encoding.
func disableEncodingConversion(ctx context.Context, conn *pgconn.PgConn) error {
	encoding := conn.ParameterStatus("server_encoding")
	// A physical replication connection reports SQL_ASCII and cannot run SET.
	if conn.ParameterStatus("client_encoding") == encoding || encoding == "SQL_ASCII" {
		return nil
	}
	return conn.Exec(ctx, "SET client_encoding = "+pgx.Identifier{encoding}.Sanitize()).Close()
}

func fetchDatabaseOID(ctx context.Context, config *pgx.ConnConfig) (uint32, error) {
	conn, err := ConnectConfig(ctx, config)
	if err != nil {
		return 0, err
	}
	defer Close(conn)
	ctx, cancel := context.WithTimeout(ctx, config.ConnectTimeout)
	defer cancel()
	return ReadDatabaseOID(ctx, conn.PgConn())
}

// ReadDatabaseOID returns the OID of the database that conn is connected to.
func ReadDatabaseOID(ctx context.Context, conn *pgconn.PgConn) (uint32, error) {
	row, err := queryRow(ctx, conn, "SELECT oid FROM pg_database WHERE datname = current_database()", 1)
	if err != nil {
		return 0, err
	}
	oid, err := strconv.ParseUint(string(row[0]), 10, 32)
	return uint32(oid), err
}

// queryRow runs command with the simple protocol, the only one that a replication connection
// accepts, and returns its only row, which has at least columnCount columns.
func queryRow(ctx context.Context, conn *pgconn.PgConn, command string, columnCount int) ([][]byte, error) {
	results, err := conn.Exec(ctx, command).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", command, err)
	}
	if len(results) != 1 || len(results[0].Rows) != 1 || len(results[0].Rows[0]) < columnCount {
		return nil, fmt.Errorf("%s: expected one row with %d columns", command, columnCount)
	}
	return results[0].Rows[0], nil
}
