package apply

import (
	"context"

	"slipstream/internal/apply/rowset"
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
	// BeginBarrier keeps readers out until the next Publish.
	BeginBarrier(ctx context.Context) error
}

// SessionID identifies a connection to the store, whoever opened it.
type SessionID = watchdog.ProcessID

// PreparedHolder stands for any prepared transaction that holds a lock.
const PreparedHolder SessionID = -1

// SegmentID names a prepared transaction with a part of a stream's work. It is unique across runs of an Engine.
type SegmentID string

// LockWait is an edge of the store's wait-for graph.
type LockWait struct {
	Waiter, Holder SessionID
}

// Store is the database that an Engine writes. The monitor alone calls ListLockWaits, Interrupt and Terminate.
type Store interface {
	watchdog.Inspector
	// Connect opens a session. When ctx ends, the session closes and its running call fails.
	Connect(ctx context.Context) (Session, error)
	// ListKeptSegments returns the segments of earlier Engines that recovery has left prepared.
	ListKeptSegments() []SegmentID
	// ListLockWaits returns the waits for locks that are held until a transaction ends.
	ListLockWaits(ctx context.Context) ([]LockWait, error)
	// Interrupt fails the session's running statement, if there is one.
	Interrupt(ctx context.Context, id SessionID) error
	// Terminate closes a session that Connect did not open.
	Terminate(ctx context.Context, id SessionID) error
	// RunCheckpoint shortens the store's next crash recovery. It may block until ctx ends.
	RunCheckpoint(ctx context.Context) error
}

// Decision names the commit of one unit.
type Decision struct {
	History  change.History
	Position change.Position
}

// EarlyInsert is rows that are committed before the decision of their slice, which ends at Position.
type EarlyInsert struct {
	Table    *rowset.Table
	Rows     []rowset.Row
	Position change.Position
}

// DeferredChanges are encoded changes of rows that Segment has written. They follow its commit.
type DeferredChanges struct {
	Segment SegmentID
	Changes []byte
}

// Session is one connection with at most one transaction, which the first write begins.
// After an error, only a rollback is valid.
type Session interface {
	ID() SessionID
	// IsBroken reports whether the connection is lost.
	IsBroken() bool

	// Apply runs the operations in order. It fails if a row is missing or a key is duplicated.
	Apply(ctx context.Context, operations []rowset.Operation) error
	// Truncate and ChangeSchema call barrier before they do what older snapshots must not see.
	Truncate(ctx context.Context, table *rowset.Table, barrier func(context.Context) error) error
	ChangeSchema(ctx context.Context, payload []byte, barrier func(context.Context) error) error
	// LoadCatalog returns the tables as this session sees them. It keeps the entries of
	// previous whose definition is unchanged.
	LoadCatalog(ctx context.Context, previous rowset.Catalog) (rowset.Catalog, error)

	// SetSavepoint defines the savepoint with this number, and RollBackToSavepoint returns to it and keeps it.
	SetSavepoint(ctx context.Context, number int) error
	RollBackToSavepoint(ctx context.Context, number int) error
	RollBack(ctx context.Context) error

	// Prepare ends the transaction as a part that recovery commits if and only if the decision committed.
	Prepare(ctx context.Context, decision Decision, part int) error
	// CommitInserts inserts rows with keys and commits. Recovery deletes those whose Position is after the latest decision.
	CommitInserts(ctx context.Context, inserts []EarlyInsert) error
	// Commit commits the transaction together with the decision, after which recovery commits segments.
	Commit(ctx context.Context, decision Decision, segments ...SegmentID) error
	CommitPrepared(ctx context.Context, decision Decision, part int) error

	// PrepareSegment ends the transaction as a segment. It returns when that and every earlier commit are durable.
	PrepareSegment(ctx context.Context) (SegmentID, error)
	// CommitSegment and RollBackSegment end a segment of any session. This one must have no transaction.
	CommitSegment(ctx context.Context, id SegmentID) error
	RollBackSegment(ctx context.Context, id SegmentID) error

	// SaveDeferred records deferred changes in the transaction, which goes on to commit the decision.
	SaveDeferred(ctx context.Context, deferred []DeferredChanges) error
	// CommitDeferred commits the transaction, which has applied a segment's deferred changes, together with the removal of their record.
	CommitDeferred(ctx context.Context, id SegmentID) error
	// ListDeferred returns the records that remain.
	ListDeferred(ctx context.Context) ([]DeferredChanges, error)
}
