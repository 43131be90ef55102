package gateway

import (
	"errors"
	"fmt"
	"strings"

	"slipstream/internal/snapshot"
)

// SQLSTATE codes.
const (
	codeWarning                      = "01000"
	codeConnectionFailure            = "08006"
	codeProtocolViolation            = "08P01"
	codeFeatureNotSupported          = "0A000"
	codeInvalidParameterValue        = "22023"
	codeActiveTransaction            = "25001"
	codeReadOnlyTransaction          = "25006"
	codeNoActiveTransaction          = "25P01"
	codeInFailedTransaction          = "25P02"
	codeInvalidStatementName         = "26000"
	codeInvalidAuthorization         = "28000"
	codeInvalidPassword              = "28P01"
	codeInvalidCatalogName           = "3D000"
	codeSerializationFailure         = "40001"
	codeDeadlockDetected             = "40P01"
	codeInsufficientPrivilege        = "42501"
	codeSyntaxError                  = "42601"
	codeUndefinedObject              = "42704"
	codeReservedName                 = "42939"
	codeTooManyConnections           = "53300"
	codeProgramLimitExceeded         = "54000"
	codeObjectNotInPrerequisiteState = "55000"
	codeQueryCanceled                = "57014"
	codeAdminShutdown                = "57P01"
	codeCannotConnectNow             = "57P03"
	codeSnapshotTooOld               = "72000"
	codeInternalError                = "XX000"
)

// sqlError is an error or warning that the gateway itself sends to a client.
type sqlError struct{ code, message, hint string }

func newError(code, format string, arguments ...any) *sqlError {
	return &sqlError{code: code, message: fmt.Sprintf(format, arguments...)}
}

func (e *sqlError) Error() string { return e.message + " (SQLSTATE " + e.code + ")" }

// appendResponse appends an ErrorResponse, or a NoticeResponse for the severity WARNING.
func (e *sqlError) appendResponse(output []byte, severity string) []byte {
	messageType := byte('E')
	if severity == "WARNING" {
		messageType = 'N'
	}
	fields := []string{"S", severity, terminator, "V", severity, terminator, "C", e.code, terminator,
		"M", strings.ReplaceAll(e.message, terminator, ""), terminator}
	if e.hint != "" {
		fields = append(fields, "H", e.hint, terminator)
	}
	return appendMessage(output, messageType, append(fields, terminator)...)
}

// convertError returns the form in which a client receives err.
func convertError(err error) *sqlError {
	if converted, ok := errors.AsType[*sqlError](err); ok {
		return converted
	}
	if refused, ok := errors.AsType[*snapshot.RefusedError](err); ok {
		return &sqlError{codeSnapshotTooOld, "the replica refuses the read: " + refused.Reason,
			"Retry the transaction, here or on another replica."}
	}
	if revoked, ok := errors.AsType[*snapshot.RevokedError](err); ok {
		return &sqlError{codeSerializationFailure, "canceling the transaction because its snapshot was revoked: " + revoked.Reason,
			"Retry the transaction."}
	}
	return newError(codeConnectionFailure, "%v", err)
}

var (
	errInFailedTransaction = newError(codeInFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	errMalformedMessage    = newError(codeProtocolViolation, "invalid message format")
	errShutdown            = newError(codeAdminShutdown, "terminating connection because the replica is shutting down")
	errStoreRestarted      = newError(codeAdminShutdown, "terminating connection because the replica's store was restarted or seeded again")
	errCanceledByUser      = newError(codeQueryCanceled, "canceling statement due to user request")
)

// findErrorField returns a field of an ErrorResponse body and the index of its value, or nil.
func findErrorField(body []byte, fieldType byte) (value []byte, index int) {
	fields := fieldReader{rest: body}
	for candidate := fields.readByte(); candidate != 0; candidate = fields.readByte() {
		index = len(body) - len(fields.rest)
		if value = fields.readCString(); candidate == fieldType {
			return value, index
		}
	}
	return nil, 0
}
