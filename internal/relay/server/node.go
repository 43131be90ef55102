// Package server is the relay node, which reads the primary once and serves its change log to the clients of package relay.
//
//	origin ──▶ feed (changelog.Log) ──▶ session ══ wire ══▶ relay.Subscription
//
// An origin is the primary (primaryorigin.go) or other relays (upstreamorigin.go). ingest.go keeps the log consistent with it.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"slipstream/internal/admin"
	"slipstream/internal/change"
	"slipstream/internal/changelog"
	"slipstream/internal/configerror"
	"slipstream/internal/datadir"
	"slipstream/internal/operator"
	"slipstream/internal/relay"
	"slipstream/internal/schema/capture"
)

// The values of Config.Source.
const (
	SourceAuto     = "auto"
	SourceWAL      = "wal"
	SourcePgoutput = "pgoutput"
)

const (
	// DefaultListenAddress and DefaultAdminAddress apply when Config leaves an address empty.
	DefaultListenAddress = "127.0.0.1:7400"
	DefaultAdminAddress  = "127.0.0.1:7401"

	dataFormatVersion = 1
	minRetentionBytes = 64 << 10
)

// Config configures a relay. Exactly one of PrimaryDSN and Upstreams is set.
type Config struct {
	PrimaryDSN string
	// Upstreams are the addresses of relays to follow instead of a primary.
	Upstreams                                  []string
	DataDirectory, ListenAddress, AdminAddress string
	// Source is SourceAuto (or empty), SourceWAL or SourcePgoutput. SourceAuto chooses on the first
	// start and keeps its choice. Naming the other source later starts a new slot and a new log.
	Source string
	// KeylessTables defaults to capture.KeylessReplicate.
	KeylessTables capture.KeylessPolicy
	// RetentionBytes is the size of the log that is always kept. Zero means changelog.DefaultRetentionBytes.
	RetentionBytes int64
	// HoldBytes bounds the log that is kept for followers that need it, and HoldTime the absence of such a follower.
	// Zero means DefaultHoldBytes and DefaultHoldTime.
	HoldBytes int64
	HoldTime  time.Duration
	Security  relay.Security
	Logger    *slog.Logger
}

func (c Config) validate() error {
	switch {
	case (c.PrimaryDSN == "") == (len(c.Upstreams) == 0):
		return errors.New("a relay needs either a primary DSN or upstream relays, and not both")
	case c.DataDirectory == "":
		return errors.New("a relay needs a data directory")
	case c.Source != SourceAuto && c.Source != SourceWAL && c.Source != SourcePgoutput:
		return fmt.Errorf("source is %q, expected %s, %s or %s", c.Source, SourceAuto, SourceWAL, SourcePgoutput)
	case c.RetentionBytes != 0 && c.RetentionBytes < minRetentionBytes:
		return fmt.Errorf("retention is %d bytes, expected at least %d", c.RetentionBytes, minRetentionBytes)
	case c.HoldTime != 0 && c.HoldTime < minHoldTime:
		return fmt.Errorf("hold time is %s, expected at least %s", c.HoldTime, minHoldTime)
	case len(c.Upstreams) > 0:
		return relay.ClientConfig{Addresses: c.Upstreams, Security: c.Security}.Validate()
	}
	return nil
}

// node is a running relay.
type node struct {
	config       Config
	logDirectory string
	origin       changeSource
	server       *server
	admin        *admin.Server
	counters     counters
	growth       growthMeter
	runs         runTracker
	// restoreFormat precedes each new log, because the data directory may have been emptied.
	restoreFormat func() error

	mutex sync.Mutex
	feed  *logGeneration // nil while no log is open
	// phase and failure explain why no feed is streaming.
	phase   admin.RelayState
	failure error
	// restart is written only by the goroutine of ingest.
	restart logRestart
}

// Run runs a relay until ctx ends, and then returns nil. It returns an error for a bad
// configuration, and if the primary is unreachable or unsuitable on the very first start.
// It outlasts every later failure, and reports it in its status.
func Run(ctx context.Context, config Config) error {
	config.Source = cmp.Or(config.Source, SourceAuto)
	config.ListenAddress = cmp.Or(config.ListenAddress, DefaultListenAddress)
	config.AdminAddress = cmp.Or(config.AdminAddress, DefaultAdminAddress)
	if err := config.validate(); err != nil {
		return configerror.Wrap(err)
	}
	n, err := newNode(config)
	if err != nil {
		return err
	}
	defer n.close()
	directory, err := datadir.Open(config.DataDirectory, "relay", dataFormatVersion)
	if err != nil {
		return err
	}
	defer directory.Close()
	n.restoreFormat = directory.RestoreFormat
	defer directory.KeepFormat()()
	if len(config.Upstreams) > 0 {
		n.server.upstream = newUpstreamOrigin(n.config, n.admin.URL(), &n.server.latest)
		n.origin = n.server.upstream
	} else if n.origin, err = newPrimaryOrigin(n.config, directory.Path, &n.server.latest); err != nil {
		return err
	}
	n.runs.load(directory.Path)
	return n.run(ctx)
}

// newNode binds both addresses. The caller sets the origin.
func newNode(config Config) (*node, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.RetentionBytes = cmp.Or(config.RetentionBytes, changelog.DefaultRetentionBytes)
	config.HoldBytes, config.HoldTime = cmp.Or(config.HoldBytes, DefaultHoldBytes), cmp.Or(config.HoldTime, DefaultHoldTime)
	n := &node{config: config, logDirectory: getLogDirectory(config.DataDirectory), phase: admin.RelayStarting, restoreFormat: func() error { return nil }}
	listener, token, err := config.Security.Listen(config.ListenAddress, config.Logger)
	if _, isSocketErr := errors.AsType[*net.OpError](err); isSocketErr {
		return nil, err
	} else if err != nil {
		return nil, configerror.Wrap(err)
	}
	n.server = &server{listener: listener, token: token, logger: config.Logger, getFeed: n.getStreamingFeed, subscribers: make(map[*session]struct{})}
	n.server.getCaptureGapEnd = func() change.Position { return n.origin.getCaptureGapEnd() }
	n.admin, err = admin.Listen(config.AdminAddress, admin.Node{
		GetStatus:  func() any { return n.getStatus() },
		CheckReady: n.checkReady,
		Registry:   n.newRegistry(),
		Handlers: map[string]http.Handler{
			"POST " + operator.ForgetPath: operator.NewHandler(func() string { return "" }, n.server.known.forget),
		},
	})
	if err != nil {
		listener.Close()
		return nil, err
	}
	return n, nil
}

func getLogDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "log") }

func (n *node) close() {
	n.server.listener.Close()
	n.admin.Close()
}

func (n *node) run(ctx context.Context) error {
	n.config.Logger.Info("relay is listening", "address", n.server.listener.Addr().String(), "admin_url", n.admin.URL())
	n.server.known.load(filepath.Join(n.config.DataDirectory, knownFollowersFileName), n.config.HoldTime, n.config.Logger)
	defer n.server.known.close()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.admin.Serve(groupCtx) })
	group.Go(func() error { return n.ingest(groupCtx) })
	n.server.serve(groupCtx)
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}
