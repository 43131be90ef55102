package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/hba"
	"slipstream/internal/pgwire"
	"slipstream/internal/postgres"
	"slipstream/internal/schema/description"
)

const catalogTimeout = 5 * time.Second

// catalog is the gateway's own superuser connection to the store. It runs no client SQL.
type catalog struct {
	getAddress func() (StoreAddress, error)
	lock       *semaphore.Weighted // guards conn
	conn       *pgx.Conn
}

func newCatalog(getAddress func() (StoreAddress, error)) *catalog {
	return &catalog{getAddress: getAddress, lock: semaphore.NewWeighted(1)}
}

// login is what the store knows about a role that is connecting.
type login struct {
	roleOID uint32
	name    string
	// snapshotFunctionOID is that of slipstream.get_store_snapshot.
	snapshotFunctionOID uint32
	// storeStartedAt identifies the run of the store in which these OIDs are valid. A seed assigns new OIDs.
	storeStartedAt time.Time
	// verifier is empty if no password can authenticate the role.
	verifier string
	// ruleMethod is the authentication method of the host rule that admitted the client.
	ruleMethod hba.Method
	// ownHostRules is the content of Config.HBAFile at the login.
	ownHostRules []hba.Rule
	// canBecomeSuperuser is set for a superuser of the primary and for its members.
	canBecomeSuperuser bool
	// settingNames lists the settings for which the role or database has a default.
	settingNames []string
	// parameters are the client's startup parameters, by lower-case name.
	parameters map[string]string
	store      StoreAddress
	policy     loginPolicy
	// rejectedSettings are those of the server and of the role.
	rejectedSettings []rejectedSetting
	// peer is the client, also if a router has connected for it.
	peer pgwire.Peer
	// hasProvenPassword is not set if a host rule has trusted the client.
	hasProvenPassword bool
	// defaultsHash changes with the defaults of the role and the database.
	defaultsHash string
	// isCurrent is set if the store had every commit that precedes the login.
	isCurrent  bool
	resolution sessionResolution
}

const rejectedSettingsSQL = "SELECT jsonb_agg(s ORDER BY role_oid DESC, name) FROM slipstream.rejected_setting s WHERE role_oid IN (0, $1)"

// readLogin leaves roleOID zero for a role that does not exist or is a superuser of the store.
// PostgreSQL compares the names of a startup message byte by byte, so name and the policy are in the database's encoding.
func (c *catalog) readLogin(name string, found *login) error {
	const sql = `
		SELECT role.oid, 'slipstream.get_store_snapshot()'::regprocedure::oid, pg_postmaster_start_time(),
			coalesce(CASE WHEN rolvaliduntil IS NULL OR rolvaliduntil > now() THEN rolpassword END, ''),
			pg_has_role(role.oid, 'slipstream_superusers', 'MEMBER'),
			ARRAY(SELECT replace(lower(split_part(setting, '=', 1)), '` + statement.StoredSettingPrefix + `', '` + settingPrefix + `')
				FROM pg_db_role_setting, unnest(setconfig) setting WHERE setrole IN (0, role.oid) AND setdatabase IN (0, database.oid)),
			(SELECT concat(sum(hash_array_extended(setconfig, (setrole = 0)::int))) FROM pg_db_role_setting
				WHERE setrole IN (0, role.oid) AND setdatabase IN (0, database.oid))
		FROM pg_authid role, pg_database database
		WHERE rolname = convert_from($1, getdatabaseencoding())::name AND NOT rolsuper AND datname = current_database()`
	return c.run(func(ctx context.Context, conn *pgx.Conn) error {
		const characterNotInRepertoire = "22021"
		err := ignoreNoRows(conn.QueryRow(ctx, sql, []byte(name)).Scan(&found.roleOID, &found.snapshotFunctionOID, &found.storeStartedAt, &found.verifier,
			&found.canBecomeSuperuser, &found.settingNames, &found.defaultsHash))
		if serverError, ok := errors.AsType[*pgconn.PgError](err); err != nil && (!ok || serverError.Code != characterNotInRepertoire) {
			return err
		}
		var policy []byte
		if err := conn.QueryRow(ctx, "SELECT convert_to(slipstream.get_login_policy($1)::text, getdatabaseencoding()), ("+rejectedSettingsSQL+")",
			found.roleOID).Scan(&policy, &found.rejectedSettings); err != nil {
			return err
		}
		return description.DecodeStoreJSON(policy, &found.policy)
	})
}

// listRejectedServerSettings returns the settings of the primary's server that the store cannot take.
func (c *catalog) listRejectedServerSettings() (rejected []rejectedSetting, err error) {
	err = c.run(func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, rejectedSettingsSQL, 0).Scan(&rejected)
	})
	return rejected, err
}

// findRevokedRoles returns, for each of the roles that may no longer connect, the reason.
// It also returns the start time of the store that answered.
func (c *catalog) findRevokedRoles(roleOIDs []uint32) (reasons map[uint32]string, storeStartedAt time.Time, err error) {
	const sql = `
		SELECT pg_postmaster_start_time(), role_oid, CASE
			WHEN pg_authid.oid IS NULL THEN 'was dropped'
			WHEN NOT rolcanlogin OR rolsuper THEN 'is no longer permitted to log in'
			WHEN rolvaliduntil <= now() THEN 'has expired'
			WHEN NOT has_database_privilege(role_oid, current_database(), 'CONNECT') THEN 'lost the CONNECT privilege'
		END
		FROM unnest($1::oid[]) role_oid LEFT JOIN pg_authid ON pg_authid.oid = role_oid`
	err = c.run(func(ctx context.Context, conn *pgx.Conn) error {
		reasons = make(map[uint32]string)
		var roleOID uint32
		var reason *string
		rows, _ := conn.Query(ctx, sql, roleOIDs)
		_, err := pgx.ForEachRow(rows, []any{&storeStartedAt, &roleOID, &reason}, func() error {
			if reason != nil {
				reasons[roleOID] = *reason
			}
			return nil
		})
		return err
	})
	return reasons, storeStartedAt, err
}

// findStrongLockers returns the backends that hold or await a table lock that can block a write.
func (c *catalog) findStrongLockers() (processIDs []uint32, err error) {
	const sql = `SELECT DISTINCT pid FROM pg_locks WHERE locktype = 'relation' AND pid IS NOT NULL
		AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')`
	err = c.run(func(ctx context.Context, conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(ctx, sql)
		processIDs, err = pgx.CollectRows(rows, pgx.RowTo[uint32])
		return err
	})
	return processIDs, err
}

// findTransaction returns the backend that runs a virtual transaction, or zero. The arguments are
// the two hexadecimal numbers that start a snapshot identifier, and its suffix, which must be this store's.
func (c *catalog) findTransaction(backendNumber, localTransactionID, suffix string) (processID uint32, err error) {
	number, numberErr := strconv.ParseUint(backendNumber, 16, 32)
	localID, localIDErr := strconv.ParseUint(localTransactionID, 16, 32)
	if err := errors.Join(numberErr, localIDErr); err != nil {
		return 0, err
	}
	const sql = `SELECT pid FROM pg_locks WHERE locktype = 'virtualxid' AND virtualxid = $1 AND virtualtransaction = $1
		AND slipstream.get_snapshot_suffix() = $2`
	err = c.run(func(ctx context.Context, conn *pgx.Conn) error {
		return ignoreNoRows(conn.QueryRow(ctx, sql, fmt.Sprintf("%d/%d", number, localID), suffix).Scan(&processID))
	})
	return processID, err
}

// terminateBackend spares a backend that has reused processID since the call, and the replica's own.
func (c *catalog) terminateBackend(processID uint32) error {
	const sql = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE pid = $1 AND backend_type = 'client backend' AND usename IS DISTINCT FROM session_user AND backend_start < $2`
	calledAt := time.Now()
	return c.run(func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, sql, processID, calledAt)
		return err
	})
}

func ignoreNoRows(err error) error {
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	return err
}

// run calls query with the connection, and once more if the store had closed it.
func (c *catalog) run(query func(context.Context, *pgx.Conn) error) error {
	return c.runWithTimeout(catalogTimeout, query)
}

func (c *catalog) runWithTimeout(timeout time.Duration, query func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for the gateway's connection to the store: %w", err)
	}
	defer c.lock.Release(1)
	if c.conn != nil && !c.conn.IsClosed() {
		if err := query(ctx, c.conn); err == nil || !c.conn.IsClosed() {
			return err
		}
	}
	if err := c.connect(ctx); err != nil {
		return err
	}
	return query(ctx, c.conn)
}

func (c *catalog) connect(ctx context.Context) error {
	address, err := c.getAddress()
	if err != nil {
		return err
	}
	config, err := postgres.ParseTrustedDSN("host=/store sslmode=disable target_session_attrs=any")
	if err != nil {
		return err
	}
	config.User, config.Database = address.Superuser, address.Database
	// These override the settings of the replicated database, which its owner controls.
	config.RuntimeParams = map[string]string{
		"application_name": "slipstream gateway", "search_path": "pg_catalog", "role": "none", "client_encoding": "UTF8",
		"statement_timeout": "0", "idle_session_timeout": "0", "default_transaction_isolation": "read committed", "jit": "off",
	}
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, "unix", address.SocketPath)
	}
	c.conn, err = pgx.ConnectConfig(ctx, config)
	return err
}

// close must follow every other call.
func (c *catalog) close() {
	if c.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		_ = c.conn.Close(ctx)
	}
}
