package operator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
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
		wasServed := false
		handler := NewHandler(func() string { return test.token }, func(context.Context, TablesRequest) (ResyncResponse, error) {
			wasServed = true
			return ResyncResponse{}, nil
		})
		request := httptest.NewRequest(http.MethodPost, ResyncPath, strings.NewReader("{"+test.body+"}"))
		request.RemoteAddr = test.remoteAddress
		if name, value, hasHeader := strings.Cut(test.header, ": "); hasHeader {
			request.Header.Set(name, value)
		}
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		if recorder.Code != test.expected || wasServed != (test.expected == http.StatusOK) {
			t.Errorf("%s: status %d, served %t, expected status %d", test.name, recorder.Code, wasServed, test.expected)
		}
	}
}
