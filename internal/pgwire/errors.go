package pgwire

import (
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"
)

// Error is an error or warning that the gateway itself sends to a client.
type Error struct{ Code, Message, Hint string }

func NewError(code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Message + " (SQLSTATE " + e.Code + ")" }

// AppendResponse appends an ErrorResponse, or a NoticeResponse for the severity WARNING.
func (e *Error) AppendResponse(output []byte, severity string) []byte {
	messageType := byte('E')
	if severity == "WARNING" {
		messageType = 'N'
	}
	fields := []string{"S", severity, Terminator, "V", severity, Terminator, "C", e.Code, Terminator,
		"M", strings.ReplaceAll(e.Message, Terminator, ""), Terminator}
	if e.Hint != "" {
		fields = append(fields, "H", e.Hint, Terminator)
	}
	return AppendMessage(output, messageType, append(fields, Terminator)...)
}

// TooManyClients starts the message for a server that is full, as in PostgreSQL.
const TooManyClients = "sorry, too many clients already"

var (
	ErrInFailedTransaction = NewError(pgerrcode.InFailedSQLTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	ErrMalformedMessage    = NewError(pgerrcode.ProtocolViolation, "invalid message format")
	ErrCanceledByUser      = NewError(pgerrcode.QueryCanceled, "canceling statement due to user request")
)

// FindErrorField returns a field of an ErrorResponse body and the index of its value, or nil.
func FindErrorField(body []byte, fieldType byte) (value []byte, index int) {
	fields := FieldReader{Rest: body}
	for candidate := fields.ReadUint8(); candidate != 0; candidate = fields.ReadUint8() {
		index = len(body) - len(fields.Rest)
		if value = fields.ReadCString(); candidate == fieldType {
			return value, index
		}
	}
	return nil, 0
}
