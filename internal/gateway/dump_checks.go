package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

const (
	// dumpCatchUpTimeout bounds the wait of a schema dump for the commits that precede the primary's answer.
	dumpCatchUpTimeout = 10 * time.Second
	hashDefinitionsSQL = "SELECT slipstream.hash_dumped_definitions()"
)

var (
	errDumpBehindPrimary = pgwire.NewError(pgerrcode.ObjectNotInPrerequisiteState,
		"a replica cannot tell whether a schema dump would be complete, because it has not caught up with the primary in %s", dumpCatchUpTimeout)
	errDumpOutdated = &pgwire.Error{Code: pgerrcode.ObjectNotInPrerequisiteState,
		Message: "a replica cannot tell whether a schema dump would be complete, because the primary's schema has changed since the dump's snapshot",
		Hint:    "Start the dump again."}
)

// hasDumpSettings reports whether the session has the settings that every pg_dump assigns. Other programs copy its queries.
func (s *session) hasDumpSettings() (hasSettings bool) {
	s.queueKeyedRowQuery("SELECT "+formatSettingReads([]string{"search_path", "synchronize_seqscans"}), func(values []string) {
		hasSettings = values[0] == `{"",off}`
	})
	return s.drain() && hasSettings
}

// checkDumpedDefinitions follows the primary's answer, which describes a later state than the dump's snapshot.
// The answer covers the dump only if the snapshot has the definitions of that state. The dump then has a standby's schema at that time.
func (s *session) checkDumpedDefinitions() *pgwire.Error {
	var dumpedHash, latestHash string
	if s.backend.queueRowQuery(hashDefinitionsSQL, func(values []string) { dumpedHash = values[0] }); !s.drain() {
		return errDumpOutdated // The group has already failed with another error.
	}
	if err := s.runWait(func(ctx context.Context) error {
		if s.server.config.Publisher.WaitForRequirement(ctx, snapshot.FreshnessRequirement{MaxStaleness: 0, WaitTimeout: dumpCatchUpTimeout}) != nil {
			return cmp.Or[error](context.Cause(ctx), errDumpBehindPrimary)
		}
		return s.server.catalog.run(func(ctx context.Context, conn *pgx.Conn) error {
			return conn.QueryRow(ctx, hashDefinitionsSQL).Scan(&latestHash)
		})
	}); err != nil {
		return convertError(err)
	}
	if dumpedHash != latestHash {
		return errDumpOutdated
	}
	s.dump.hasCurrentDefinitions = true
	return nil
}
