// Package store implements apply.Store on the replica's private PostgreSQL server: the SQL of
// row changes, the commit protocol, and recovery.
//
// Commits are asynchronous. The server's WAL reaches the disk in order, so a crash loses only a
// suffix of the commits, together with their rows in slipstream.progress. Flusher establishes
// which position is durable.
package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply"
	"slipstream/internal/apply/commit"
	"slipstream/internal/change"
	"slipstream/internal/postgres"
	"slipstream/internal/schema"
	"slipstream/internal/store/checkpoint"
	"slipstream/internal/store/fillfactor"
	"slipstream/internal/store/inspector"
)

// Superuser is the store's only superuser.
const Superuser = "slipstream_store"

const (
	applicationName          = "slipstream-apply"
	auxiliaryApplicationName = applicationName + "-auxiliary"
	slotApplicationName      = applicationName + "-slot-"
	copyApplicationName      = applicationName + "-copy"
)

// Config selects a database of a running server.
type Config struct {
	Server   *postgres.Server
	Database string
	Schema   schema.Options
	// AuxiliaryTables, if not nil, makes this an auxiliary store for catching up after a table
	// copy. It writes only these tables, whatever their state, ignores schema changes and
	// records its position in CatchUp.
	AuxiliaryTables []change.TableID
	CatchUp         *CatchUp
	// AuxiliarySlot, from 0 to 9, differs between the auxiliary stores that are open at once. Each ends only the earlier work of its own slot.
	AuxiliarySlot int
	// KeepsCopies spares the sessions and prepared transactions of table copies and auxiliary stores, which are still running.
	KeepsCopies bool
	// SlowRowsTime is when an earlier Store has last failed with schema.ErrSlowRows, or zero.
	SlowRowsTime time.Time
	// AmbiguousKeys is optional. Its owner refreshes it.
	AmbiguousKeys *AmbiguousKeys
	// BeforeCommit, if set, runs after a transaction's last write. Its error prevents the commit,
	// and so that of the prepared transactions which the transaction decides.
	BeforeCommit func() error
}

// Store is one incarnation of the apply sessions on a database.
type Store struct {
	inspector.Inspector
	config Config
	// name is the application_name of the sessions, and the prefix of their prepared transactions.
	name string
	// incarnation keeps this Store's prepared transactions apart from those of earlier ones.
	incarnation   string
	control       *pgx.Conn
	addresses     addressCache
	prefetcher    *prefetcher
	inserts       *fillfactor.InsertObserver
	walBuffers    postgres.MemoryRange
	preparedCount atomic.Uint64
	// runningSchemaChanges are the payloads of ApplySchemaChanges, until it returns or TakeUpcomingBlockers takes them.
	runningSchemaChanges atomic.Pointer[[][]byte]
}

var _ apply.Store = (*Store)(nil)

// Open ends the sessions of earlier incarnations. Their prepared and pending work remains for commit.Recover.
func Open(ctx context.Context, config Config) (*Store, error) {
	store := &Store{Inspector: inspector.New(config.Server), config: config, name: applicationName, incarnation: rand.Text(), inserts: fillfactor.NewInsertObserver()}
	if config.AuxiliarySlot > 0 {
		store.name = fmt.Sprint(slotApplicationName, config.AuxiliarySlot)
	} else if store.isAuxiliary() {
		store.name = auxiliaryApplicationName
	}
	var err error
	if store.control, err = ConnectSuperuser(ctx, config.Server, config.Database, map[string]string{"application_name": store.name}); err != nil {
		return nil, err
	}
	store.prefetcher = newPrefetcher(ctx, store)
	if err = store.terminateEarlierSessions(ctx); err == nil {
		err = store.upgradeCommitRecords(ctx)
	}
	if err == nil {
		store.walBuffers, err = config.Server.FindWALBuffers(ctx, store.control)
	}
	if err != nil {
		store.Close()
		return nil, fmt.Errorf("open the store: %w", err)
	}
	return store, nil
}

// RecoverAuxiliary leaves no session or prepared transaction of the auxiliary store that config describes.
func RecoverAuxiliary(ctx context.Context, config Config) error {
	ctx, closeSession := context.WithCancel(ctx)
	defer closeSession()
	store, err := Open(ctx, config)
	if err != nil {
		return err
	}
	defer store.Close()
	session, err := store.Connect(ctx)
	if err != nil {
		return err
	}
	_, err = commit.Recover(ctx, commit.Recovery{Writer: session, Reader: session}) // It has no pending changes to read.
	return err
}

// Close closes the connections for lock monitoring and prefetching. Sessions close with the context of their Connect.
func (s *Store) Close() {
	s.prefetcher.closeSessions()
	_ = s.control.PgConn().Conn().Close()
}

// GetInsertObserver returns the observer of the sessions' inserts.
func (s *Store) GetInsertObserver() *fillfactor.InsertObserver { return s.inserts }

// listSparedPrefixes returns the beginnings of the names that start with s.name and belong to no earlier incarnation.
func (s *Store) listSparedPrefixes() []string {
	if !s.config.KeepsCopies {
		return []string{}
	}
	return []string{auxiliaryApplicationName, slotApplicationName, copyApplicationName}
}

func (s *Store) isAuxiliary() bool { return s.config.AuxiliaryTables != nil }

// ConnectSuperuser opens a connection that no role or database setting of the primary affects.
func ConnectSuperuser(ctx context.Context, server *postgres.Server, database string, parameters map[string]string, options ...postgres.ConnectOption) (*pgx.Conn, error) {
	merged := map[string]string{
		"search_path": "pg_catalog", "session_replication_role": "replica", "row_security": "off", "role": "none",
		"default_transaction_read_only": "off", "default_transaction_isolation": "read committed",
		"statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0", "idle_session_timeout": "0",
		"synchronous_commit": "off", "client_min_messages": "error", "standard_conforming_strings": "on", "jit": "off",
		"DateStyle": "ISO", "IntervalStyle": "postgres", "TimeZone": "UTC", "xmloption": "content",
		"quote_all_identifiers": "off", "temp_file_limit": "-1",
	}
	if server.Installation().MajorVersion >= 17 {
		merged["transaction_timeout"] = "0"
	}
	maps.Copy(merged, parameters)
	conn, err := server.Connect(ctx, database, merged, options...)
	if err != nil {
		return nil, fmt.Errorf("connect to the store: %w", err)
	}
	return conn, nil
}

// UseDatabase calls use with a connection of ConnectSuperuser, which it closes afterwards.
func UseDatabase(ctx context.Context, server *postgres.Server, database string, use func(*pgx.Conn) error) error {
	conn, err := ConnectSuperuser(ctx, server, database, nil)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(conn)
}

// Connect implements apply.Store.
func (s *Store) Connect(ctx context.Context) (apply.Session, error) {
	parameters := map[string]string{
		"application_name": s.name,
		// The monitor resolves lock waits. The server's detector could choose committed work as its victim.
		"deadlock_timeout": "1h",
	}
	opened, err := s.openSession(ctx, parameters)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// openSession returns a session that ends with ctx.
func (s *Store) openSession(ctx context.Context, addedParameters map[string]string) (*session, error) {
	parameters := maps.Clone(rowPlannerSettings)
	maps.Copy(parameters, addedParameters)
	conn, err := ConnectSuperuser(ctx, s.config.Server, s.config.Database, parameters, postgres.UseRawSocket)
	if err != nil {
		return nil, err
	}
	socket := conn.PgConn().Conn()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return &session{store: s, conn: conn, pipeline: newPipeline(conn.PgConn())}, nil
}

// RunCheckpoint implements apply.Store. Its connection is not an apply session, so recovery does not wait for it.
func (s *Store) RunCheckpoint(ctx context.Context) error {
	return UseDatabase(ctx, s.config.Server, s.config.Database, func(conn *pgx.Conn) error { return checkpoint.RunBeforeRestart(ctx, conn) })
}
