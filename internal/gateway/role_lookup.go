package gateway

import (
	"context"
	"sync"
	"time"

	"slipstream/internal/pgwire/routerlink"
	"slipstream/internal/snapshot"
)

const (
	// newRoleTimeout bounds the wait for a role that the primary may have just created.
	newRoleTimeout = time.Second
	// maxProvenLogins bounds provenLogins, which is emptied beyond it.
	maxProvenLogins = 1 << 16
)

// provenLogins has the roles as which each address has logged in. Such a client can read pg_roles.
type provenLogins struct {
	mutex  sync.Mutex
	logins map[provenLogin]bool
}

type provenLogin struct{ address, name string }

// getProvenLogin omits the address of a router's session, whose client has been authenticated before.
func (s *session) getProvenLogin(name string) provenLogin {
	if s.router.isActive() {
		return provenLogin{name: name}
	}
	return provenLogin{s.login.peer.Address.String(), name}
}

func (p *provenLogins) add(login provenLogin) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.logins) >= maxProvenLogins {
		clear(p.logins)
	}
	addToMap(&p.logins, login, true)
}

func (p *provenLogins) contains(login provenLogin) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.logins[login]
}

// lookUpRole fills s.login. It takes a role for missing only once the store has every commit that precedes the login.
// That wait precedes the password, so an existing role waits too, or its duration would show a stranger which roles exist.
// A replica that is further behind than the timeout makes no login wait. A client that can write through its router may have just changed
// its password or its defaults, so its login always waits.
func (s *session) lookUpRole(ctx context.Context, name string) error {
	mayHaveWritten := s.router.hello.Purpose == routerlink.PurposeAuthenticate && s.router.hello.HasPrimary
	if !mayHaveWritten && s.server.provenLogins.contains(s.getProvenLogin(name)) {
		if err := s.server.catalog.readLogin(name, &s.login); err != nil || s.login.roleOID != 0 {
			return err
		}
		s.login.policy, s.login.rejectedSettings = loginPolicy{}, nil
	}
	if status := s.server.config.Publisher.GetStatus(); status.StalenessKnown && status.Staleness < newRoleTimeout {
		s.login.isCurrent = s.server.config.Publisher.WaitForRequirement(ctx, snapshot.FreshnessRequirement{MaxStaleness: 0, WaitTimeout: newRoleTimeout}) == nil
	}
	return s.server.catalog.readLogin(name, &s.login)
}
