package apply

import (
	"context"

	"slipstream/internal/apply/backlog"
	"slipstream/internal/apply/commit"
	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/watchdog"
)

// Log is the change log from the position at which an Engine starts.
type Log interface {
	// Next waits for records. The caller owns their memory.
	Next(ctx context.Context) ([]change.Record, error)
}

// Publisher makes committed states visible to readers.
type Publisher interface {
	// Publish exposes the store's present state, which is the primary's at position.
	Publish(ctx context.Context, position change.Position) error
	// BeginBarrier is a change.Barrier.
	BeginBarrier(ctx context.Context, scope change.BarrierScope) error
}

// SessionID identifies a connection to the store, whoever opened it.
type SessionID = watchdog.ProcessID

// PreparedHolder stands for any prepared transaction that holds a lock.
const PreparedHolder SessionID = -1

// LockWait is an edge of the store's wait-for graph.
type LockWait struct {
	Waiter, Holder SessionID
}

// Store is the database that an Engine writes. The monitor alone calls ListLockWaits, Interrupt and Terminate.
type Store interface {
	watchdog.Inspector
	// Connect opens a session. When ctx ends, the session closes and its running call fails.
	Connect(ctx context.Context) (Session, error)
	// ListLockWaits returns the waits for locks that are held until a transaction ends.
	ListLockWaits(ctx context.Context) ([]LockWait, error)
	// Interrupt fails the session's running statement, if there is one.
	Interrupt(ctx context.Context, id SessionID) error
	// Terminate closes a session that Connect did not open.
	Terminate(ctx context.Context, id SessionID) error
	// RunCheckpoint shortens the store's next crash recovery. It may block until ctx ends.
	RunCheckpoint(ctx context.Context) error
	// DropShadows drops those of the shadow tables that exist. It may block until ctx ends.
	DropShadows(ctx context.Context, names []string) error
	// IsLoadEnd reports whether a schema change has the effect change.LoadEnded.
	IsLoadEnd(payload []byte) bool
}

// Session is one connection with at most one transaction, which the first write begins.
// After an error, only a rollback is valid.
type Session interface {
	commit.Session
	ID() SessionID
	// IsBroken reports whether the connection is lost.
	IsBroken() bool

	// Apply runs the operations in order. It fails if a row is missing or a key is duplicated.
	Apply(ctx context.Context, operations []rowset.Operation) error
	// Truncate, ChangeSchema and ApplyTableAction call barrier before they do what older snapshots must not see.
	Truncate(ctx context.Context, table *rowset.Table, barrier change.Barrier) error
	ChangeSchema(ctx context.Context, payload []byte, barrier change.Barrier) error
	ApplyTableAction(ctx context.Context, action change.TableAction, barrier change.Barrier) error
	// RecordBacklog stores record for those of its tables that are catching up from its position. It returns zero if none is.
	RecordBacklog(ctx context.Context, record backlog.Record) (backlog.ID, error)
	// PreviewSchemaChange and CreateShadow are those of stream.Planner.
	PreviewSchemaChange(ctx context.Context, earlier stream.Preview, payload []byte) (stream.Preview, []change.TableEffect, error)
	CreateShadow(ctx context.Context, request stream.ShadowRequest) (*rowset.Table, error)
	// ListShadows returns the names of all shadow tables.
	ListShadows(ctx context.Context) ([]string, error)
	// LoadCatalog returns the tables as this session sees them. It keeps the entries of
	// previous whose definition is unchanged.
	LoadCatalog(ctx context.Context, previous rowset.Catalog) (rowset.Catalog, error)

	// SetSavepoint defines the savepoint with this number, and RollBackToSavepoint returns to it and keeps it.
	SetSavepoint(ctx context.Context, number int) error
	RollBackToSavepoint(ctx context.Context, number int) error
	RollBack(ctx context.Context) error
}
