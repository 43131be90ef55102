package pgtest

import "testing"

// RequireExtensions skips the test if the server's installation lacks one of the extensions.
func (s *Server) RequireExtensions(t testing.TB, names ...string) {
	t.Helper()
	const query = "SELECT ARRAY(SELECT unnest($1::text[]) EXCEPT SELECT name::text FROM pg_available_extensions)"
	if missing := QueryValue[[]string](t, s.Open(t), query, names); len(missing) > 0 {
		t.Skipf("this PostgreSQL lacks the extensions %v", missing)
	}
}
