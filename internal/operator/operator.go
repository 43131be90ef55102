// Package operator defines the admin endpoints through which an operator acts on a node: their
// paths, their JSON bodies and who may call them.
package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"slipstream/internal/admin"
	"slipstream/internal/verify"
)

// The endpoints. Each takes a POST request.
const (
	VerifyPath    = "/verify"
	ResyncPath    = "/resync"
	StalenessPath = "/default-staleness"
	// IndexesPath takes an empty object.
	IndexesPath = "/indexes"
	// ForgetPath is a relay's. The others are a replica's.
	ForgetPath = "/forget"
)

// Followers is the body and the answer of ForgetPath.
type Followers struct {
	// AdminURLs are elements of admin.RelayStatus.MissingFollowerURLs.
	AdminURLs []string `json:"admin_urls"`
}

// TablesRequest is the body for VerifyPath and ResyncPath.
type TablesRequest struct {
	// Tables are names of the form table or schema.table. For VerifyPath, none means all.
	Tables []string `json:"tables"`
}

// VerifyResponse is the answer of VerifyPath.
type VerifyResponse = verify.Result

// IndexesResponse is the answer of IndexesPath.
type IndexesResponse = admin.IndexReport

// ResyncResponse is the answer of ResyncPath, which comes when the copies are complete.
type ResyncResponse struct {
	Tables []string `json:"tables"`
}

// Staleness is the body and the answer of StalenessPath.
type Staleness struct {
	// MaxStaleness is a value of slipstream.max_staleness. An empty one ends the override.
	MaxStaleness string `json:"max_staleness"`
}

// ErrInvalidRequest is wrapped by an error for which the request is at fault.
var ErrInvalidRequest = errors.New("invalid request")

// NewHandler serves one endpoint. If token is empty, it serves only the clients of admin.CheckLocalAccess;
// otherwise only those that send token as their bearer token.
func NewHandler[Request, Response any](loadToken func() string, serve func(context.Context, Request) (Response, error)) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := authorize(request, loadToken()); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		var input Request
		decoder := json.NewDecoder(request.Body)
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&input); err != nil {
			http.Error(response, fmt.Sprintf("%v: %v", ErrInvalidRequest, err), http.StatusBadRequest)
			return
		}
		switch output, err := serve(request.Context(), input); {
		case errors.Is(err, ErrInvalidRequest):
			http.Error(response, err.Error(), http.StatusBadRequest)
		case err != nil:
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		default:
			admin.WriteJSON(response, output)
		}
	})
}

func authorize(request *http.Request, token string) error {
	// Browsers send Origin with every POST, also after DNS rebinding has made it the same origin.
	if request.Header.Get("Origin") != "" {
		return errors.New("this endpoint does not serve browsers")
	}
	if token != "" {
		sent, _ := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
		if !admin.AreTokensEqual(token, sent) {
			return errors.New("the admin token is missing or wrong: pass the replica's --admin-token-file")
		}
		return nil
	}
	if err := admin.CheckLocalAccess(request); err != nil {
		return fmt.Errorf("%w; a replica with --admin-token-file also serves those who have that token", err)
	}
	return nil
}
