package chaos

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"slipstream/internal/lab/checker"
	"slipstream/internal/notify"
)

const (
	oracleSlotName = "chaos_oracle"
	messagePrefix  = "chaos"
	// decodeTimeout ends a silent connection. The workload commits many times a second.
	decodeTimeout   = 20 * time.Second
	confirmInterval = time.Second
)

var messageLinePrefix = []byte("message: transactional: 1 prefix: " + messagePrefix + ",")

// commitOrder records the end LSN of each workload transaction from a test_decoding slot.
// It uses only the plugin's message and COMMIT lines; rows come from what the clients sent.
type commitOrder struct {
	dsn      string
	recorder *recorder
	// position is the end LSN of the latest commit that was received.
	position          atomic.Uint64
	lastTransactionID atomic.Int64
	lastError         atomic.Pointer[error]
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
	config, err := pgconn.ParseConfig(c.dsn)
	if err != nil {
		return err
	}
	config.ConnectTimeout = connectTimeout
	config.RuntimeParams["replication"], config.RuntimeParams["application_name"] = "database", applicationName
	config.RuntimeParams["wal_sender_timeout"] = strconv.FormatInt(decodeTimeout.Milliseconds(), 10)
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(context.Background())
	defer context.AfterFunc(ctx, func() { _ = conn.Conn().Close() })()
	if err := pglogrepl.StartReplication(ctx, conn, oracleSlotName, pglogrepl.LSN(c.position.Load()), pglogrepl.StartReplicationOptions{}); err != nil {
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
			} else if err = c.handleLine(message.Data, &transactionID); err == nil && time.Since(confirmedAt) > confirmInterval {
				err = confirm(pglogrepl.LSN(c.position.Load()))
			}
		case *pgproto3.NoticeResponse:
		default:
			err = fmt.Errorf("test_decoding stream ended with %T", message)
		}
	}
	return err
}

// handleLine processes one XLogData message. transactionID carries the id from a message line to its COMMIT.
func (c *commitOrder) handleLine(data []byte, transactionID *int64) error {
	line, err := pglogrepl.ParseXLogData(data[min(1, len(data)):])
	switch {
	case err != nil:
	case bytes.HasPrefix(line.WALData, messageLinePrefix):
		_, content, _ := bytes.Cut(line.WALData, []byte("content:"))
		*transactionID, err = strconv.ParseInt(string(content), 10, 64)
	case bytes.HasPrefix(line.WALData, []byte("COMMIT")):
		// The position of a COMMIT line is the transaction's end LSN.
		if position := uint64(line.WALStart); position > c.position.Load() {
			if *transactionID != 0 {
				c.recorder.record(checker.Event{Commit: &checker.Commit{TransactionID: *transactionID, Position: checker.LSN(position)}})
				c.lastTransactionID.Store(*transactionID)
			}
			c.position.Store(position)
		}
		*transactionID = 0
	}
	return err
}
