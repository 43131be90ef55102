package pgwire

import (
	"fmt"
	"strings"
)

// SQLSTATE codes.
const (
	CodeWarning                      = "01000"
	CodeConnectionFailure            = "08006"
	CodeProtocolViolation            = "08P01"
	CodeFeatureNotSupported          = "0A000"
	CodeInvalidParameterValue        = "22023"
	CodeActiveTransaction            = "25001"
	CodeReadOnlyTransaction          = "25006"
	CodeNoActiveTransaction          = "25P01"
	codeInFailedTransaction          = "25P02"
	CodeInvalidStatementName         = "26000"
	CodeInvalidAuthorization         = "28000"
	CodeInvalidPassword              = "28P01"
	CodeInvalidCatalogName           = "3D000"
	CodeSerializationFailure         = "40001"
	CodeDeadlockDetected             = "40P01"
	CodeInsufficientPrivilege        = "42501"
	CodeSyntaxError                  = "42601"
	CodeUndefinedObject              = "42704"
	CodeReservedName                 = "42939"
	CodeTooManyConnections           = "53300"
	CodeProgramLimitExceeded         = "54000"
	CodeObjectNotInPrerequisiteState = "55000"
	CodeQueryCanceled                = "57014"
	CodeAdminShutdown                = "57P01"
	CodeCannotConnectNow             = "57P03"
	CodeSnapshotTooOld               = "72000"
	CodeInternalError                = "XX000"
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

var (
	ErrInFailedTransaction = NewError(codeInFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	ErrMalformedMessage    = NewError(CodeProtocolViolation, "invalid message format")
	ErrCanceledByUser      = NewError(CodeQueryCanceled, "canceling statement due to user request")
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
