package gateway

import (
	"context"
	"time"

	"slipstream/internal/snapshot"
)

// newRoleTimeout bounds the wait for a role that the primary may have just created.
const newRoleTimeout = time.Second

// lookUpRole fills s.login. It takes a role for missing only once the store has every commit that precedes the login.
// That wait precedes the password, so an existing role waits too, or its duration would show a stranger which roles exist.
// A replica that is further behind than the timeout makes no login wait. Neither does a router's session, whose client has been authenticated before.
func (s *session) lookUpRole(ctx context.Context, name string) error {
	if s.router.isActive() {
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
