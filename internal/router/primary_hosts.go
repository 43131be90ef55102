package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/notify"
	"slipstream/internal/primary"
)

// minLoginTime is what a login gets that starts just before its request's deadline, so that its error still names the cause.
const minLoginTime = 500 * time.Millisecond

// primaryHost is one server of Config.PrimaryDSN.
type primaryHost struct {
	network, address string
	// tlsConfigs are the alternatives of sslmode, in order. An element is nil for no encryption.
	tlsConfigs []*tls.Config
	rules      authenticationRules
}

// parsePrimaryHosts reads the files of certificates and authorities that dsn names.
func parsePrimaryHosts(dsn string) (hosts []primaryHost, err error) {
	if !strings.Contains(dsn, "://") && !strings.Contains(dsn, "=") {
		dsn = "postgres://" + dsn
	}
	parsed, err := primary.ParseDSN(dsn)
	if err != nil {
		return nil, fmt.Errorf("--primary: %w", err)
	}
	for _, split := range primary.SplitHosts(parsed) {
		host := primaryHost{tlsConfigs: []*tls.Config{split.Config.TLSConfig}}
		host.rules = authenticationRules{requiresBinding: parsed.ChannelBinding == "require", methods: parsed.RequireAuth}
		host.network, host.address = pgconn.NetworkAddress(split.Config.Host, split.Config.Port)
		for _, fallback := range split.Config.Fallbacks {
			host.tlsConfigs = append(host.tlsConfigs, fallback.TLSConfig)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// listHosts returns the hosts with the present contents of their TLS files, beginning with that of the latest login.
func (p *primaryServer) listHosts(dsn string) []primaryHost {
	hosts, err := parsePrimaryHosts(dsn)
	if err == nil {
		p.hosts.Store(&hosts)
	} else { // A file is being replaced.
		hosts = *p.hosts.Load()
	}
	first := max(0, slices.IndexFunc(hosts, func(host primaryHost) bool { return host.address == *p.address.Load() }))
	return slices.Concat(hosts[first:], hosts[:first])
}

var errStandby = errors.New("it is a standby")

// isOnlyCandidate reports whether no host but the one at address can be the primary.
func (p *primaryServer) isOnlyCandidate(address string) bool {
	standbys := p.standbyAddresses.Load()
	return !slices.ContainsFunc(*p.hosts.Load(), func(host primaryHost) bool {
		return host.address != address && (standbys == nil || !slices.Contains(*standbys, host.address))
	})
}

// openPrimaryConnection logs in as the role of the pool's clients, on the first host that is the primary. It prefers to return a server's error.
func (s *session) openPrimaryConnection(deadline time.Time) (*connection, error) {
	p := s.server.primary
	ctx, cancel := context.WithTimeout(s.server.stopped, max(time.Until(deadline), minLoginTime))
	defer cancel()
	hosts := p.listHosts(s.server.config.PrimaryDSN)
	c, index, errs := notify.RunStaggered(ctx, len(hosts), primary.ConnectStagger, func(ctx context.Context, index int) (*connection, error) {
		return s.logInToHost(ctx, hosts[index])
	}, (*connection).close)
	if index >= 0 {
		p.address.Store(&hosts[index].address)
		p.standbyAddresses.Store(nil)
		s.server.metrics.openedConnections.Inc()
		return c, nil
	}
	var failures, standbys []string
	defer func() { p.standbyAddresses.Store(&standbys) }()
	for index, err := range errs {
		if errors.Is(err, errStandby) {
			standbys = append(standbys, hosts[index].address)
		}
		if isServerRefusal(err) {
			return nil, err
		}
		failures = append(failures, fmt.Sprintf("%s: %v", hosts[index].address, err))
	}
	failure := strings.Join(failures, "; ")
	p.failure.Store(&failure)
	return nil, errors.New(failure)
}

func isServerRefusal(err error) bool {
	response := convertError(err)
	return response != nil && !isConnectionLoss(response.Code)
}
