package integrity

import (
	"os"
	"path/filepath"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

// Until the guard detects damage, a store returns what a physical standby with that damage returns. The standby never detects it.
func TestDamagedFileIsReadAsOnAStandby(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string) error{
		"zeroed page":    func(path string) error { return zeroPage(path, 1) },
		"truncated file": func(path string) error { return os.Truncate(path, 10*pageBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newGuardFixture(t, pgtest.Start(t, map[string]string{"hot_standby": "off", "autovacuum": "off"}, "--data-checksums"))
			standby := f.server.StartStandby(t, nil, "--checkpoint=fast")
			relativePath := pgtest.QueryValue[string](t, f.conn, "SELECT pg_relation_filepath('big')")
			for _, server := range []*pgtest.Server{standby, f.server} {
				server.Stop()
				f.require(damage(filepath.Join(server.DataDirectory(), relativePath)))
			}
			f.startServer()
			f.require(standby.Start(t.Context()))

			const rowsSQL = "SELECT concat(count(ctid), ' rows with the sum ', sum(id)) FROM big"
			standbyConn := standby.Open(t)
			if state := pgtest.QueryValue[string](t, standbyConn, `SELECT concat(pg_is_in_recovery(), ' ', current_setting('data_checksums'),
				' ', count(ctid) < 10000) FROM big`); state != "t on t" {
				t.Fatalf("recovery, checksums and missing rows of the standby are %q, expected \"t on t\"", state)
			}
			expected, actual := pgtest.QueryValue[string](t, standbyConn, rowsSQL), pgtest.QueryValue[string](t, f.conn, rowsSQL)
			if actual != expected {
				t.Errorf("the store has %s, expected the standby's %s", actual, expected)
			}
			err := f.guard.CheckRelations(t.Context(), f.conn)
			if err == nil {
				err = f.scrubStore()
			}
			f.expectResult(err, true)
		})
	}
}
