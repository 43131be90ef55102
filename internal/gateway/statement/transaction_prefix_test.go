package statement

import "testing"

func TestGetSnapshotFreePrefixSize(t *testing.T) {
	for sql, expected := range map[string]string{
		"":                        "",
		" EXECUTE x":              "",
		"SET a.b = 1; EXECUTE x":  "",
		"SELECT 1; LOCK t":        "",
		"COMMIT; LOCK t; TABLE t": "",
		`"lock"; EXECUTE x`:       "",
		"LOCK t":                  "LOCK t",
		"lock t; COMMIT; LOCK u":  "lock t; ",
		"SET LOCAL lock_timeout = ';'; LOCK t; SAVEPOINT s; EXECUTE x": "SET LOCAL lock_timeout = ';'; LOCK t; SAVEPOINT s; ",
		"SET TRANSACTION SNAPSHOT '1-1';DO ''":                         "SET TRANSACTION SNAPSHOT '1-1';",
		"SET transaction_isolation = 'repeatable read';DO ''":          "SET transaction_isolation = 'repeatable read';",
	} {
		if actual := sql[:GetSnapshotFreePrefixSize(sql, Dialect{})]; actual != expected {
			t.Errorf("the prefix of %q is %q, expected %q", sql, actual, expected)
		}
	}
}

// FuzzGetSnapshotFreePrefixSize checks that a prefix is its own prefix, because a router sends it as a Query.
func FuzzGetSnapshotFreePrefixSize(f *testing.F) {
	f.Add("SET a = ';'; LOCK t; EXECUTE x")
	f.Fuzz(func(t *testing.T, sql string) {
		prefix := sql[:GetSnapshotFreePrefixSize(sql, Dialect{})]
		if size := GetSnapshotFreePrefixSize(prefix, Dialect{}); size != len(prefix) {
			t.Errorf("the prefix %q of %q has a prefix of %d bytes", prefix, sql, size)
		}
	})
}
