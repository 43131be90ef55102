package router

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"slipstream/internal/change"
	"slipstream/internal/pgwire"
	"slipstream/internal/pgwire/routerlink"
)

// hiddenResult is the responses up to one ReadyForQuery of a request that the client does not see.
type hiddenResult struct {
	rows [][]string
	// err is the backend's error, or nil.
	err *replicaError
}

// runOnBackend sends messages, which have groupCount groups, to an idle backend of the primary. An error means that the connection is lost.
func (s *session) runOnBackend(c *connection, messages []byte, groupCount int) ([]hiddenResult, error) {
	silenceTimer := time.AfterFunc(silenceTimeout, c.close)
	defer silenceTimer.Stop()
	_, _ = c.conn.Write(messages) // A failed write shows as a failed read.
	results := make([]hiddenResult, groupCount)
	for index := 0; index < groupCount; {
		message, err := c.readHandshakeMessage()
		if response, ok := errors.AsType[*replicaError](err); ok && response.isError() {
			results[index].err = response
			continue
		} else if err != nil {
			return nil, newPrimaryLoss(err)
		}
		switch result, fields := &results[index], (pgwire.FieldReader{Rest: message[pgwire.HeaderSize:]}); message[0] {
		case 'Z':
			index++
		case 'S':
			c.noteParameter(message)
		case 'A':
			silenceTimer.Reset(silenceTimeout) // A backlog of notifications precedes the answer.
			s.translateNotification(c, message)
			if s.span != nil && s.span.responses.hasUndeliveredPart() {
				s.span.holdNotification(message)
			} else {
				_ = s.relayAsynchronousMessage(message) // A failed write shows as a failed read.
			}
		case 'V':
			result.rows = append(result.rows, []string{string(fields.ReadValue())})
		case 'D':
			row := make([]string, fields.ReadUint16())
			for column := range row {
				row[column] = string(fields.ReadValue())
			}
			result.rows = append(result.rows, row)
		}
	}
	return results, nil
}

var errPrimaryLost = errors.New("the connection to the primary has ended")

// newPrimaryLoss keeps only the text of cause, because a backend's fatal error is no answer to the client.
func newPrimaryLoss(cause error) error { return fmt.Errorf("%w: %s", errPrimaryLost, cause.Error()) }

func isPrimaryLoss(err error) bool { return errors.Is(err, errPrimaryLost) }

// runOneOnBackend also returns the backend's error.
func (s *session) runOneOnBackend(c *connection, message []byte) ([][]string, error) {
	results, err := s.runOnBackend(c, message, 1)
	if err != nil {
		return nil, err
	}
	if results[0].err != nil {
		return nil, results[0].err
	}
	return results[0].rows, nil
}

func (s *session) queryPrimary(c *connection, sql string) ([][]string, error) {
	delete(c.statements, "")
	return s.runOneOnBackend(c, pgwire.AppendMessage(nil, 'Q', sql, pgwire.Terminator))
}

// readPosition advances Seen past the session's spans on the primary. A fast-path call needs no plan, and keeps the unnamed statement.
func (s *session) readPosition(c *connection) (routerlink.Point, error) {
	const noArgumentsAndBinaryResult = "\x00\x00\x00\x00\x00\x01"
	rows, err := s.runOneOnBackend(c, pgwire.AppendMessage(nil, 'F', pgwire.EncodeUint32(c.backend.positionFunction), noArgumentsAndBinaryResult))
	if err != nil {
		return routerlink.Point{}, err
	}
	if len(rows) != 1 || len(rows[0][0]) != 8 {
		return routerlink.Point{}, pgwire.ErrMalformedMessage
	}
	point := c.backend.origin
	point.Position, c.backend.needsPosition = change.Position(binary.BigEndian.Uint64([]byte(rows[0][0]))), false
	s.routing.NotePrimaryPoint(point, time.Now())
	return point, nil
}
