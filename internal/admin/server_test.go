package admin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func startServer(t *testing.T, node Node) *Server {
	t.Helper()
	server, err := Listen("127.0.0.1:0", node)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- server.Serve(ctx) }()
	t.Cleanup(func() {
		cancel()
		if err := <-served; err != nil {
			t.Errorf("Serve returned %v after cancellation, expected nil", err)
		}
	})
	return server
}

func getBody(t *testing.T, url string) (int, string) {
	t.Helper()
	response, err := httpClient.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(body)
}

func TestStatusRoundTrip(t *testing.T) {
	t.Parallel()
	server := startServer(t, Node{GetStatus: func() any { return map[string]string{"state": "serving"} }})
	status, err := GetStatus[map[string]string](t.Context(), strings.TrimPrefix(server.URL(), "http://"))
	if err != nil || status["state"] != "serving" {
		t.Fatalf("GetStatus = %v, %v; expected state serving", status, err)
	}
}

func TestReadinessCarriesReason(t *testing.T) {
	t.Parallel()
	var ready atomic.Bool
	server := startServer(t, Node{CheckReady: func() error {
		if !ready.Load() {
			return errors.New("seeding")
		}
		return nil
	}})
	var responseErr *ResponseError
	err := CheckReady(t.Context(), server.URL())
	if !errors.As(err, &responseErr) || responseErr.StatusCode != http.StatusServiceUnavailable || responseErr.Message != "seeding" {
		t.Fatalf("CheckReady = %v, expected 503 with the reason", err)
	}
	if code, _ := getBody(t, server.URL()+"/healthz"); code != http.StatusOK {
		t.Errorf("/healthz of a node that is not ready = %d, expected 200", code)
	}
	ready.Store(true)
	if err := CheckReady(t.Context(), server.URL()); err != nil {
		t.Fatal(err)
	}
}

func TestMetricsIncludeNodeAndProcess(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "slipstream_example"}, func() float64 { return 7 }))
	_, body := getBody(t, startServer(t, Node{Registry: registry}).URL()+"/metrics")
	for _, expected := range []string{"slipstream_example 7", "process_cpu_seconds_total", "go_goroutines"} {
		if !strings.Contains(body, expected) {
			t.Errorf("/metrics lacks %q", expected)
		}
	}
}

func TestProfilesOmitCommandLine(t *testing.T) {
	t.Parallel()
	server := startServer(t, Node{})
	for path, expected := range map[string]int{"goroutine": http.StatusOK, "cmdline": http.StatusNotFound} {
		if code, _ := getBody(t, server.URL()+"/debug/pprof/"+path); code != expected {
			t.Errorf("/debug/pprof/%s = %d, expected %d", path, code, expected)
		}
	}
}

func TestCallReachesCustomHandler(t *testing.T) {
	t.Parallel()
	server := startServer(t, Node{Handlers: map[string]http.Handler{
		"POST /double": http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			var number int
			if err := json.NewDecoder(request.Body).Decode(&number); err != nil {
				http.Error(response, err.Error(), http.StatusBadRequest)
				return
			}
			WriteJSON(response, 2*number)
		}),
	}})
	var doubled int
	if err := Call(t.Context(), http.MethodPost, server.URL(), "/double", 21, &doubled); err != nil || doubled != 42 {
		t.Fatalf("Call = %d, %v; expected 42", doubled, err)
	}
	err := Call(t.Context(), http.MethodPost, server.URL(), "/double", strings.Repeat("x", maxRequestBytes), nil)
	if err == nil || !strings.Contains(err.Error(), "too large") {
		t.Fatalf("an oversized request returned %v, expected an error about its size", err)
	}
}

func TestListenNamesAddressInUse(t *testing.T) {
	t.Parallel()
	address := strings.TrimPrefix(startServer(t, Node{}).URL(), "http://")
	if _, err := Listen(address, Node{}); err == nil || !strings.Contains(err.Error(), address) {
		t.Fatalf("Listen on a bound address = %v, expected an error that names %s", err, address)
	}
}
