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
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

const (
	// oracleSlotName is also the name of the slot's publication.
	oracleSlotName = "chaos_oracle"
	messagePrefix  = "chaos"
	// decodeTimeout ends a silent connection. The workload commits many times a second.
	decodeTimeout   = 20 * time.Second
	confirmInterval = time.Second
)

// commitOrder records the end LSN of each workload transaction from a logical slot. Its publication
// is empty, so the slot yields only logical messages and commits; rows come from what the clients sent.
type commitOrder struct {
	dsn      string
	recorder *recorder
	// position is the end LSN of the latest commit that was received.
	position          atomic.Uint64
	lastTransactionID atomic.Int64
	lastError         atomic.Pointer[error]

	// connectionMutex is held for the life of each connection, and guards timeline.
	connectionMutex sync.Mutex
	timeline        int
}

// beginTimeline records a promotion, after the last commit that the stopped primary sent.
func (c *commitOrder) beginTimeline(promotion checker.Promotion) {
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	c.timeline++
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
	config.RuntimeParams["replication"], config.RuntimeParams["application_name"] = "database", applicationName
	config.RuntimeParams["wal_sender_timeout"] = strconv.FormatInt(decodeTimeout.Milliseconds(), 10)
	config.RuntimeParams["logical_decoding_work_mem"] = "4GB" // A rebill that spills to disk would delay the slot.
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(context.Background())
	defer context.AfterFunc(ctx, func() { _ = conn.Conn().Close() })()
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "messages 'true'", "publication_names '" + oracleSlotName + "'"}}
	if err := pglogrepl.StartReplication(ctx, conn, oracleSlotName, pglogrepl.LSN(c.position.Load()), options); err != nil {
		return err
	}
	var transactionID int64
	var confirmedAt time.Time
	confirm := func(position pglogrepl.LSN) error {
		confirmedAt = time.Now()
		if err := conn.Conn().SetDeadline(confirmedAt.Add(decodeTimeout)); err != nil {
			return err
		}
		return pglogrepl.SendStandbyStatusUpdate(ctx, conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: position})
	}
	for err = confirm(pglogrepl.LSN(c.position.Load())); err == nil; {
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
					err = confirm(keepalive.ServerWALEnd)
				}
			} else if err = c.handleMessage(message.Data, &transactionID); err == nil && time.Since(confirmedAt) > confirmInterval {
				err = confirm(pglogrepl.LSN(c.position.Load()))
			}
		case *pgproto3.NoticeResponse:
		default:
			err = fmt.Errorf("the stream of slot "+oracleSlotName+" ended with %T", message)
		}
	}
	return err
}

// handleMessage processes one XLogData message. transactionID carries the id from a logical message to its commit.
func (c *commitOrder) handleMessage(data []byte, transactionID *int64) error {
	walData, err := pglogrepl.ParseXLogData(data[min(1, len(data)):])
	if err != nil {
		return err
	}
	message, err := pglogrepl.Parse(walData.WALData)
	switch message := message.(type) {
	case *pglogrepl.LogicalDecodingMessage:
		if message.Transactional && message.Prefix == messagePrefix {
			*transactionID, err = strconv.ParseInt(string(message.Content), 10, 64)
		}
	case *pglogrepl.CommitMessage:
		if position := uint64(message.TransactionEndLSN); position > c.position.Load() {
			if *transactionID != 0 {
				c.recorder.record(checker.Event{Commit: &checker.Commit{TransactionID: *transactionID, Position: checker.LSN(position), Timeline: c.timeline}})
				c.lastTransactionID.Store(*transactionID)
			}
			c.position.Store(position)
		}
		*transactionID = 0
	}
	return err
}
