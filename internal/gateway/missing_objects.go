package gateway

import (
	"bytes"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/pgwire"
)

// explainMissingObject returns the store's error with its reason if it concerns a kind of object that is never replicated, or else nil.
// The code stays, because the primary can lack that object too.
func explainMissingObject(errorBody []byte) *pgwire.Error {
	code, _ := pgwire.FindErrorField(errorBody, 'C')
	routine, _ := pgwire.FindErrorField(errorBody, 'R')
	message, _ := pgwire.FindErrorField(errorBody, 'M')
	switch {
	case string(code) != pgerrcode.UndefinedObject:
		return nil
	case string(routine) == "get_foreign_server_oid":
		return pgwire.NewError(string(code), "%s on this replica: foreign servers are not replicated", message)
	case bytes.HasSuffix(message, []byte(" is only a shell")): // Its functions have created the shell.
		return pgwire.NewError(string(code), "%s on this replica: a base type outside an extension is not replicated", message)
	}
	return nil
}
