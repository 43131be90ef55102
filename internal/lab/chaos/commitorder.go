package chaos

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

const (
	oracleSlotName = "chaos_oracle"
	messagePrefix  = "chaos"
	// streamTimeout ends a silent connection. The workload commits many times a second.
	streamTimeout   = 20 * time.Second
	confirmInterval = time.Second
)

// createOracleSlotSQL returns the position of a record.
const createOracleSlotSQL = "(pg_create_physical_replication_slot('" + oracleSlotName + "', true)).lsn"

// commitOrder records the end LSN of each workload transaction from the commit records in the WAL, which a physical slot retains.
// A logical message names the transaction; its rows come from what the client sent. PostgreSQL can fail to decode a logical slot.
type commitOrder struct {
	dsn      string
	recorder *recorder
	// position is the end LSN of the latest record that was received.
	position          atomic.Uint64
	lastTransactionID atomic.Int64
	lastError         atomic.Pointer[error]

	// connectionMutex is held for the life of each connection, and guards the fields below.
	connectionMutex sync.Mutex
	timeline        int
	// transactionIDs maps the primary's XIDs to the workload's transactions that have not committed.
	transactionIDs map[uint32]int64
}

func (c *commitOrder) createSlot(ctx context.Context, conn *pgx.Conn) error {
	position, err := queryLSN(ctx, conn, createOracleSlotSQL)
	if err != nil {
		return fmt.Errorf("create slot %s: %w", oracleSlotName, err)
	}
	c.position.Store(uint64(position))
	c.transactionIDs = map[uint32]int64{}
	return nil
}

// beginTimeline records a promotion, after the last commit that the stopped primary sent.
func (c *commitOrder) beginTimeline(promotion checker.Promotion) {
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	c.timeline++
	clear(c.transactionIDs)
	c.position.Store(uint64(promotion.Fork))
	c.recorder.record(checker.Event{Promotion: &promotion})
}

func (c *commitOrder) run(ctx context.Context) {
	for {
		err := c.follow(ctx)
		c.lastError.Store(&err)
		if !notify.Sleep(ctx, retryInterval) {
			return
		}
	}
}

func (c *commitOrder) follow(ctx context.Context) error {
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	config, err := pgconn.ParseConfig(c.dsn)
	if err != nil {
		return err
	}
	config.ConnectTimeout = connectTimeout
	config.RuntimeParams["replication"], config.RuntimeParams["application_name"] = "true", applicationName
	config.RuntimeParams["wal_sender_timeout"] = strconv.FormatInt(streamTimeout.Milliseconds(), 10)
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(context.Background())
	defer context.AfterFunc(ctx, func() { _ = conn.Conn().Close() })()
	options := pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}
	if err := pglogrepl.StartReplication(ctx, conn, oracleSlotName, pglogrepl.LSN(c.position.Load()), options); err != nil {
		return err
	}
	splitter := recordSplitter{position: checker.LSN(c.position.Load())}
	var confirmedAt time.Time
	confirm := func() error {
		confirmedAt = time.Now()
		if err := conn.Conn().SetDeadline(confirmedAt.Add(streamTimeout)); err != nil {
			return err
		}
		return pglogrepl.SendStandbyStatusUpdate(ctx, conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: pglogrepl.LSN(c.position.Load())})
	}
	for err = confirm(); err == nil; {
		var message pgproto3.BackendMessage
		if message, err = conn.ReceiveMessage(context.Background()); err != nil {
			break
		}
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyData:
			if bytes.HasPrefix(message.Data, []byte{pglogrepl.PrimaryKeepaliveMessageByteID}) {
				var keepalive pglogrepl.PrimaryKeepaliveMessage
				// A primary that shuts down waits for this reply.
				if keepalive, err = pglogrepl.ParsePrimaryKeepaliveMessage(message.Data[1:]); err == nil && keepalive.ReplyRequested {
					err = confirm()
				}
				break
			}
			var walData pglogrepl.XLogData
			if walData, err = pglogrepl.ParseXLogData(message.Data[min(1, len(message.Data)):]); err == nil {
				err = splitter.write(walData.WALData, c.handleRecord)
			}
			if err == nil && time.Since(confirmedAt) > confirmInterval {
				err = confirm()
			}
		case *pgproto3.NoticeResponse:
		default:
			err = fmt.Errorf("the stream of slot "+oracleSlotName+" ended with %T", message)
		}
	}
	return err
}

func (c *commitOrder) handleRecord(record walRecord, end checker.LSN) (err error) {
	if record.isMessage() {
		if _, content, isOwn := bytes.Cut(record[recordHeaderSize:], []byte(messagePrefix+"\x00")); isOwn {
			c.transactionIDs[record.getXID()], err = strconv.ParseInt(string(content), 10, 64)
		}
	} else if id, isOwn := c.transactionIDs[record.getXID()]; isOwn && record.isCommit() {
		delete(c.transactionIDs, record.getXID())
		c.recorder.record(checker.Event{Commit: &checker.Commit{TransactionID: id, Position: end, Timeline: c.timeline}})
		c.lastTransactionID.Store(id)
	}
	if err == nil {
		c.position.Store(uint64(end))
	}
	return err
}
