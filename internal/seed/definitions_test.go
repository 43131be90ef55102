package seed

import (
	"strings"
	"testing"

	"slipstream/internal/postgres/pgtest"
)

func TestSeedCopiesExtensionTablesFirstAndKeepsParentIndexes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE root (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF root DEFAULT;
		INSERT INTO root SELECT generate_series(1, 1000);
		CREATE EXTENSION hstore; CREATE TABLE member (id int PRIMARY KEY); INSERT INTO member VALUES (1); ALTER EXTENSION hstore ADD TABLE member`, nil)
	_, storeConn := f.runSeed(t)
	if !pgtest.QueryValue[bool](t, storeConn, "SELECT bool_and(age(member.xmin) > age(leaf.xmin)) FROM public.member, public.leaf") {
		t.Error("the seed has copied table leaf before the extension's table")
	}
	if !pgtest.QueryValue[bool](t, storeConn, "SELECT relhasindex FROM pg_class WHERE relname = 'root'") {
		t.Error("relhasindex of the partitioned table is false")
	}
}

func TestPeerOfNewerVersionIsRejected(t *testing.T) {
	t.Parallel()
	peer := pgtest.Start(t, nil).Open(t)
	version := pgtest.QueryValue[int](t, peer, majorVersionSQL)
	if err := checkPeerVersion(t.Context(), peer, version); err != nil {
		t.Errorf("a store of the same version: %v", err)
	}
	if err := checkPeerVersion(t.Context(), peer, version-1); err == nil || !strings.Contains(err.Error(), "newer") {
		t.Errorf("a store of an older version: error %v, expected a rejection", err)
	}
}
