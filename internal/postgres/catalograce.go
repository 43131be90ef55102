package postgres

import "strings"

// IsCatalogRace reports whether a server's error comes from a concurrent change of the catalogs that no lock
// excludes, so that the statement can be repeated. GRANT takes no lock on its table, and DROP STATISTICS none that a planner waits for.
// Nor does the end of a concurrent detach, for which minor versions before August 2024 have no retry of their own.
func IsCatalogRace(sqlState, message string) bool {
	return sqlState == "XX000" && (strings.HasPrefix(message, "tuple concurrently ") || strings.HasPrefix(message, "cache lookup failed for statistics object") ||
		strings.HasPrefix(message, "missing relpartbound for relation"))
}
