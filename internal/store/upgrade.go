package store

import (
	"context"
	"fmt"
)

// upgradeSQL converts the commit records of release d656498. Its column incarnation has the writing Store's
// incarnation, which with the position begins the names of a batch's prepared parts, and then the IDs of a stream's.
// Its table deferred has changes of disjoint rows, so their order does not matter. A store that never applied lacks that table and undo.
const upgradeSQL = `
ALTER TABLE slipstream.progress ADD prepared_ids text[] NOT NULL DEFAULT '{}';
UPDATE slipstream.progress SET prepared_ids = (string_to_array(incarnation, ' '))[2:] || ARRAY(
	SELECT gid FROM pg_prepared_xacts WHERE starts_with(gid, format('` + applicationName + `:%s:%s:', split_part(incarnation, ' ', 1), position)))
WHERE position = slipstream.position();
ALTER TABLE slipstream.progress DROP incarnation, ALTER prepared_ids DROP DEFAULT;
` + installPendingSQL + `;
DO $$ BEGIN
	IF to_regclass('slipstream.deferred') IS NOT NULL THEN
		INSERT INTO slipstream.pending (changes) SELECT changes FROM slipstream.deferred;
		DROP TABLE slipstream.deferred;
	END IF;
	IF to_regclass('slipstream.undo') IS NULL THEN ` + installUndoSQL + `; END IF;
END $$`

// upgradeCommitRecords precedes recovery, and so schema.MigrateStore. No prepared transaction has a lock that it needs.
func (s *Store) upgradeCommitRecords(ctx context.Context) error {
	var isOutdated, lacksCommitTime bool
	err := s.control.QueryRow(ctx, `SELECT to_regclass('slipstream.pending') IS NULL,
		NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass('slipstream.progress') AND attname = 'commit_time')`).Scan(&isOutdated, &lacksCommitTime)
	if err == nil && isOutdated {
		_, err = s.control.Exec(ctx, upgradeSQL)
	}
	if err == nil && lacksCommitTime {
		_, err = s.control.Exec(ctx, "ALTER TABLE slipstream.progress ADD commit_time bigint NOT NULL DEFAULT 0")
	}
	if err != nil {
		return fmt.Errorf("upgrade slipstream.progress: %w", err)
	}
	return nil
}
