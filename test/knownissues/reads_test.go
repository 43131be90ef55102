package knownissues

import (
	"fmt"
	"strings"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

const readsFixture = `
CREATE TABLE event (happened_at timestamptz PRIMARY KEY) PARTITION BY RANGE (happened_at);
CREATE TABLE event_old PARTITION OF event FOR VALUES FROM (MINVALUE) TO ('2020-01-01');
CREATE TABLE event_new PARTITION OF event FOR VALUES FROM ('2020-01-01') TO (MAXVALUE);
CREATE TABLE note (id int PRIMARY KEY); CREATE VIEW distinct_note AS SELECT DISTINCT id FROM note;
CREATE FUNCTION add_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER add_note INSTEAD OF INSERT ON distinct_note FOR EACH ROW EXECUTE FUNCTION add_note();
CREATE FUNCTION get_total(is_strict boolean) RETURNS int LANGUAGE plpgsql AS 'BEGIN IF is_strict THEN SET slipstream.unknown = 64; END IF; RETURN 7; END';
DO $$ BEGIN IF current_setting('server_version_num')::int >= 180000 THEN
	EXECUTE 'CREATE TABLE rate (lane int4range, valid daterange, price int, PRIMARY KEY (lane, valid WITHOUT OVERLAPS))';
END IF; END $$`

func TestValidReadsThatAReplicaRefuses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Fixture: readsFixture, ReplicaArguments: []string{"--exclude-table=event_old"}})
	var declarations []string
	for index := range 1000 {
		declarations = append(declarations, fmt.Sprintf("DECLARE page_%d CURSOR WITH HOLD FOR SELECT 1", index))
	}
	for name, testCase := range map[string]struct {
		minVersion int
		statements []string
		symptom    string
	}{
		"grouping by a temporal key":         {18, []string{"SELECT price FROM rate GROUP BY lane, valid"}, "42803"},
		"many held cursors":                  {0, append(declarations, "SELECT count(*) FROM pg_cursors"), "22023"},
		"large setting":                      {0, []string{"SELECT set_config('app.ids', '" + strings.Repeat("0", 1_200_000) + "', false)"}, "54000"},
		"partition that the executor prunes": {0, []string{"SELECT count(*) FROM event WHERE happened_at > now() - interval '1 day'"}, "55000"},
		"prepared write to a view":           {0, []string{"PREPARE add AS INSERT INTO distinct_note VALUES ($1)"}, "55000"},
		"invalid SET that does not run":      {0, []string{"SELECT get_total(false)"}, "42704"},
	} {
		if c.Installation.MajorVersion < testCase.minVersion {
			continue
		}
		t.Run(name, func(t *testing.T) {
			primary, replica := c.ConnectPrimary(t), c.ConnectReplicaWithLongWait(t, 0)
			var err error
			for _, sql := range testCase.statements {
				if pgtest.Exec(t, primary, sql); err == nil {
					_, err = replica.Exec(t.Context(), sql)
				}
			}
			testsupport.ExpectKnownIssue(t, "A few valid reads fail", testCase.symptom, err)
		})
	}
}
