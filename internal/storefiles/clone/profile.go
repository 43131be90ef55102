package clone

import (
	"fmt"
	"maps"
	"slices"

	"slipstream/internal/change"
)

// Profile is what decides whether one replica can use the files of another.
type Profile struct {
	Architecture string
	MajorVersion int
	// WALSegmentBytes of a receiver is the largest size that its settings are known to allow.
	WALSegmentBytes int64
	// IncludeTables and ExcludeTables are the table patterns.
	IncludeTables, ExcludeTables []string
	// Migrations are the versions of the store's schema that the program knows.
	Migrations []string

	// The other fields are set only by a source.
	History change.History
	// Libraries has the versions of the libraries on which the order of an index or a computed value depends, by name.
	Libraries map[string]string
}

// checkSource returns why a receiver with this profile cannot use the files of source. It does not compare Libraries.
func (p Profile) checkSource(source Profile) error {
	normalize := func(patterns []string) []string { return slices.Compact(slices.Sorted(slices.Values(patterns))) }
	unknownIndex := slices.IndexFunc(source.Migrations, func(name string) bool { return !slices.Contains(p.Migrations, name) })
	switch {
	case source.Architecture != p.Architecture:
		return fmt.Errorf("its architecture is %s, and this replica's %s", source.Architecture, p.Architecture)
	case source.MajorVersion != p.MajorVersion:
		return fmt.Errorf("it runs PostgreSQL %d, and this replica %d", source.MajorVersion, p.MajorVersion)
	case !slices.Equal(normalize(source.IncludeTables), normalize(p.IncludeTables)), !slices.Equal(normalize(source.ExcludeTables), normalize(p.ExcludeTables)):
		return fmt.Errorf("it selects other tables: --include-table %q, --exclude-table %q", source.IncludeTables, source.ExcludeTables)
	case source.WALSegmentBytes > p.WALSegmentBytes:
		return fmt.Errorf("its WAL segments have %d MB, which this replica's min_wal_size or max_wal_size may not allow", source.WALSegmentBytes>>20)
	case unknownIndex >= 0:
		return fmt.Errorf("it runs a newer release, with the store migration %q", source.Migrations[unknownIndex])
	}
	return nil
}

// CheckLibraries returns an error if a library has another version in own, the Libraries of the receiver's installation.
func (p Profile) CheckLibraries(own map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(p.Libraries)) {
		if version, isKnown := own[name]; isKnown && version != p.Libraries[name] {
			return fmt.Errorf("its version of %s is %q, and this replica's %q", name, p.Libraries[name], version)
		}
	}
	return nil
}
