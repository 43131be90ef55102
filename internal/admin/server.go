// Package admin is the HTTP endpoint of a node, its JSON types and a client for it.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	shutdownTimeout   = time.Second
	maxRequestBytes   = 1 << 20
)

// Node is what a relay or a replica exposes. Every field is optional.
type Node struct {
	// GetStatus returns the value that /status encodes as JSON.
	GetStatus func() any
	// CheckReady returns nil when the node can serve. /readyz answers 503 with the error's text otherwise.
	CheckReady func() error
	// Registry holds the node's own metrics. /metrics adds those of the Go runtime and the process.
	Registry *prometheus.Registry
	// Handlers are additional routes, keyed by http.ServeMux pattern.
	Handlers map[string]http.Handler
}

// Server serves /status, /metrics, /healthz, /readyz and /debug/pprof.
type Server struct {
	listener net.Listener
	server   *http.Server
}

// Listen binds address. Requests are answered once Serve runs.
func Listen(address string, node Node) (*Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on admin address %q: %w", address, err)
	}
	return &Server{
		listener: listener,
		server: &http.Server{
			Handler:           http.MaxBytesHandler(http.NewCrossOriginProtection().Handler(newMux(node)), maxRequestBytes),
			ReadHeaderTimeout: readHeaderTimeout,
			IdleTimeout:       idleTimeout,
			ConnContext:       addConnection,
		},
	}, nil
}

// URL returns the base URL of the bound address, without a trailing slash.
func (s *Server) URL() string { return "http://" + s.listener.Addr().String() }

// Serve answers requests until ctx ends, and then returns nil.
func (s *Server) Serve(ctx context.Context) error {
	s.server.BaseContext = func(net.Listener) context.Context { return ctx }
	stopped := make(chan struct{})
	cancelShutdown := context.AfterFunc(ctx, func() {
		defer close(stopped)
		shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancel()
		if s.server.Shutdown(shutdownCtx) != nil {
			s.Close()
		}
	})
	err := s.server.Serve(s.listener)
	if !cancelShutdown() {
		<-stopped
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve admin endpoint %s: %w", s.URL(), err)
}

// Close releases the address, whether or not Serve was called.
func (s *Server) Close() {
	_ = s.server.Close()
	_ = s.listener.Close()
}

func newMux(node Node) *http.ServeMux {
	runtimeRegistry := prometheus.NewRegistry()
	runtimeRegistry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	gatherers := prometheus.Gatherers{runtimeRegistry}
	if node.Registry != nil {
		gatherers = append(gatherers, node.Registry)
	}

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}))
	mux.HandleFunc("GET /status", node.serveStatus)
	mux.HandleFunc("/readyz", node.serveReadiness)
	mux.HandleFunc("/healthz", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	// pprof.Cmdline is left out: an operator may have put a password in the --primary argument.
	mux.HandleFunc("/debug/pprof/", requireLocalAccess(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", requireLocalAccess(pprof.Profile))
	mux.HandleFunc("/debug/pprof/symbol", requireLocalAccess(pprof.Symbol))
	mux.HandleFunc("/debug/pprof/trace", requireLocalAccess(pprof.Trace))
	for pattern, handler := range node.Handlers {
		mux.Handle(pattern, handler)
	}
	return mux
}

func (n Node) serveStatus(response http.ResponseWriter, _ *http.Request) {
	var status any = struct{}{}
	if n.GetStatus != nil {
		status = n.GetStatus()
	}
	WriteJSON(response, status)
}

func (n Node) serveReadiness(response http.ResponseWriter, _ *http.Request) {
	if n.CheckReady != nil {
		if err := n.CheckReady(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	fmt.Fprintln(response, "ready")
}

// WriteJSON answers a request with value as indented JSON.
func WriteJSON(response http.ResponseWriter, value any) {
	body, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		http.Error(response, "encode response: "+err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "application/json")
	_, _ = response.Write(append(body, '\n'))
}
