package replica

import "context"

// cloneStore reports whether it has seeded the store with the files of a peer. Otherwise the logical seed follows.
func (s *supervisor) cloneStore(context.Context) (bool, error) { return false, nil }
