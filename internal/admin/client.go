package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	// defaultRequestTimeout applies to a request whose context has no deadline.
	defaultRequestTimeout = 10 * time.Second
	maxResponseBytes      = 16 << 20
)

// httpClient uses no proxy, and leaves no idle connection or goroutine behind.
var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// ResponseError is a node's answer with a status code outside 2xx.
type ResponseError struct {
	URL        string
	StatusCode int
	Message    string
}

func (e *ResponseError) Error() string {
	return fmt.Sprintf("%s answered %d: %s", e.URL, e.StatusCode, e.Message)
}

// GetStatus reads /status of the node at baseURL into a T, such as ReplicaStatus or RelayStatus.
func GetStatus[T any](ctx context.Context, baseURL string) (T, error) {
	var status T
	err := Call(ctx, http.MethodGet, baseURL, "/status", nil, &status)
	return status, err
}

// CheckReady returns nil when the node at baseURL is ready, and otherwise an error with the node's reason.
func CheckReady(ctx context.Context, baseURL string) error {
	return Call(ctx, http.MethodGet, baseURL, "/readyz", nil, nil)
}

// Call sends input as JSON to path on the node at baseURL and decodes the JSON answer into output.
// Either may be nil, and an output of type *string receives the answer as it is.
// A baseURL without a scheme means http.
func Call(ctx context.Context, method, baseURL, path string, input, output any) error {
	return CallWithToken(ctx, "", method, baseURL, path, input, output)
}

// CallWithToken is Call with a bearer token. An empty token is not sent.
func CallWithToken(ctx context.Context, token, method, baseURL, path string, input, output any) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultRequestTimeout)
		defer cancel()
	}
	if !strings.Contains(baseURL, "://") {
		baseURL = "http://" + baseURL
	}
	url := strings.TrimSuffix(baseURL, "/") + path

	var requestBody bytes.Buffer
	if input != nil {
		if err := json.NewEncoder(&requestBody).Encode(input); err != nil {
			return fmt.Errorf("encode request for %s: %w", url, err)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &requestBody)
	if err != nil {
		return fmt.Errorf("invalid admin URL %q: %w", url, err)
	}
	if input != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()

	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes+1))
	switch {
	case err != nil:
		return fmt.Errorf("read response of %s: %w", url, err)
	case len(body) > maxResponseBytes:
		return fmt.Errorf("response of %s exceeds %d bytes", url, maxResponseBytes)
	case response.StatusCode/100 != 2:
		return &ResponseError{URL: url, StatusCode: response.StatusCode, Message: strings.TrimSpace(string(body))}
	case output == nil:
		return nil
	}
	if text, isText := output.(*string); isText {
		*text = string(body)
		return nil
	}
	if err := json.Unmarshal(body, output); err != nil {
		return fmt.Errorf("decode response of %s: %w", url, err)
	}
	return nil
}
