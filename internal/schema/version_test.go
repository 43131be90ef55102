package schema

import (
	"errors"
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/description"
)

func TestStoreOfOlderMajorVersionIsRefused(t *testing.T) {
	t.Parallel()
	p := startPair(t, "")
	const databaseSQL = " FROM slipstream.object WHERE class = 'database'"
	if version := pgtest.QueryValue[int](t, p.store, "SELECT coalesce((definition ->> 'majorVersion')::int, 0)"+databaseSQL); version != p.getPrimaryVersion() {
		t.Errorf("the seed has recorded version %d, expected %d", version, p.getPrimaryVersion())
	}
	isRefusal := func(err error) bool { return err != nil && strings.Contains(err.Error(), "but the primary has 99") }
	payload := description.EncodeEvents(`{"mode":"set","class":"database","oid":0,"definition":{"majorVersion":99}}`)
	pgtest.Exec(t, p.store, "BEGIN")
	if _, err := Apply(t.Context(), p.store, payload, p.options, nil); !isRefusal(err) || !errors.Is(err, description.ErrReseed) {
		t.Errorf("a description by a newer primary gave the error %v, expected ErrReseed with its version", err)
	}
	pgtest.Exec(t, p.store, `ROLLBACK; UPDATE slipstream.object SET definition = definition || '{"majorVersion":99}' WHERE class = 'database'`)
	if err := ApplyOptions(t.Context(), p.store, p.options); !isRefusal(err) {
		t.Errorf("the start gave the error %v, expected one with the primary's version", err)
	}
	if _, err := CreateObjects(t.Context(), p.reader, p.store, p.options); !isRefusal(err) {
		t.Errorf("a seed from the store gave the error %v, expected one with the primary's version", err)
	}
}
