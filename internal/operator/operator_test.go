package operator

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/testsupport"
)

func TestHandlerServesOnlyAuthorizedRequests(t *testing.T) {
	t.Parallel()
	const local, remote = "127.0.0.1:5000", "192.0.2.1:5000"
	for _, test := range []struct {
		name, token, remoteAddress, header, body string
		expected                                 int
	}{
		{name: "loopback", remoteAddress: local, expected: http.StatusOK},
		{name: "IPv6 loopback", remoteAddress: "[::1]:5000", expected: http.StatusOK},
		{name: "remote without a token", remoteAddress: remote, expected: http.StatusForbidden},
		{name: "remote with an empty token", remoteAddress: remote, header: "Authorization: Bearer ", expected: http.StatusForbidden},
		{name: "browser", remoteAddress: local, header: "Origin: http://example.com", expected: http.StatusForbidden},
		{name: "reverse proxy", remoteAddress: local, header: "X-Forwarded-For: 192.0.2.1", expected: http.StatusForbidden},
		{name: "right token", token: "s3", remoteAddress: remote, header: "Authorization: Bearer s3", expected: http.StatusOK},
		{name: "wrong token", token: "s3", remoteAddress: remote, header: "Authorization: Bearer s", expected: http.StatusForbidden},
		{name: "loopback without the token", token: "s3", remoteAddress: local, expected: http.StatusForbidden},
		{name: "mistyped field", remoteAddress: local, body: `"table": ["a"]`, expected: http.StatusBadRequest},
	} {
		var wasServed atomic.Bool
		handler := NewHandler(func() string { return test.token }, func(context.Context, TablesRequest) (ResyncResponse, error) {
			wasServed.Store(true)
			return ResyncResponse{}, nil
		})
		// The request is real, so that its account can be found. Only the address that the handler sees is replaced.
		server, err := admin.Listen("127.0.0.1:0", admin.Node{Handlers: map[string]http.Handler{
			ResyncPath: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				request.RemoteAddr = test.remoteAddress
				handler.ServeHTTP(response, request)
			}),
		}})
		testsupport.RequireNoError(t, err)
		go func() { _ = server.Serve(t.Context()) }()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL()+ResyncPath, strings.NewReader("{"+test.body+"}"))
		testsupport.RequireNoError(t, err)
		if name, value, hasHeader := strings.Cut(test.header, ": "); hasHeader {
			request.Header.Set(name, value)
		}
		response, err := http.DefaultClient.Do(request)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, response.Body.Close())
		if response.StatusCode != test.expected || wasServed.Load() != (test.expected == http.StatusOK) {
			t.Errorf("%s: status %d, served %t, expected status %d", test.name, response.StatusCode, wasServed.Load(), test.expected)
		}
	}
}
