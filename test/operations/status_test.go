package operations

import (
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestStatusReportsAMissingReplicaUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	relay, replica := c.Relays[0], c.Replicas[0]
	status := []string{"status", "--admin-url", relay.AdminURL()}
	forget := []string{"forget", replica.AdminAddress, "--admin-url", relay.AdminURL()}
	expectOutput(t, forget, 1, "as missing")
	testsupport.RequireNoError(t, replica.Stop())
	isReportedMissing := func() bool {
		result := runSlipstream(t, status...)
		return result.status == 1 && strings.Contains(result.stdout, "slipstream forget "+replica.AdminURL())
	}
	pgtest.WaitUntil(t, "status reports the replica as missing", isReportedMissing)
	testsupport.RequireNoError(t, relay.Stop())
	testsupport.RequireNoError(t, relay.Start())
	pgtest.WaitUntil(t, "the restarted relay remembers the replica", isReportedMissing)
	expectOutput(t, forget, 0, "Forgot")
	pgtest.WaitUntil(t, "the fleet is healthy", func() bool { return runSlipstream(t, status...).status == 0 })
}

func TestStatusFailsOnlyForARefusalThatNobodyChose(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, ReplicaArguments: []string{"--exclude-table", "excluded"},
		Fixture: `CREATE TABLE keyless (id int);
		CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY); CREATE TABLE excluded (relation regclass);
		CREATE MATERIALIZED VIEW report AS SELECT 1 WITH NO DATA; CREATE TABLE item (id int PRIMARY KEY);
		CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2'`})
	for _, step := range []struct {
		sql, text string
		status    int
	}{
		{"", "public.keyless is unreplicated", 0},
		{"ALTER TABLE item ADD relation regclass", "warning: table public.item is unreplicated: column relation", 1},
		{"ALTER TABLE item REPLICA IDENTITY NOTHING", "  table public.item is unreplicated", 0},
		{"ALTER TABLE item DROP relation, REPLICA IDENTITY DEFAULT, ADD doubled int GENERATED ALWAYS AS (twice(id)) STORED",
			"--exclude-table", 1},
		{"DROP TABLE item; CREATE TABLE event (id int) PARTITION BY LIST (twice(id))",
			"warning: table public.event is unreplicated: its partition key", 1},
	} {
		c.ExecPrimary(t, step.sql)
		pgtest.WaitUntil(t, "status has "+step.text, func() bool {
			result := runSlipstream(t, "status", "--admin-url", c.Relays[0].AdminURL())
			return result.status == step.status && strings.Contains(result.stdout, step.text)
		})
	}
	replica := c.Replicas[0]
	testsupport.RequireNoError(t, replica.Stop())
	replica.Arguments = append(replica.Arguments, "--exclude-table", "event")
	testsupport.RequireNoError(t, replica.Start())
	pgtest.WaitUntil(t, "status accepts the excluded partitioned table", func() bool {
		result := runSlipstream(t, "status", "--admin-url", c.Relays[0].AdminURL())
		return result.status == 0 && strings.Contains(result.stdout, "  table public.event is unreplicated")
	})
}
