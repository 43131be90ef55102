package operations

import (
	"context"
	"reflect"
	"testing"

	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/operator"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/verify"
)

type verifyReport struct {
	Replicas []struct{ Result operator.VerifyResponse }
}

const varietyFixture = `
	CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE pair AS (m mood, n int[]); CREATE DOMAIN moods AS mood[];
	CREATE TABLE document (region text, id int, m mood, pairs pair[], d moods, numbers int[], body text, version int, PRIMARY KEY (region, id, m));
	INSERT INTO document SELECT 'north', i, 'sad', ARRAY[('glad', '{1,NULL}')::pair], '{sad}', '{NULL,2}',
		(SELECT string_agg(md5((i * j)::text), '') FROM generate_series(1, 400) j), 0 FROM generate_series(1, 5) i;
	UPDATE document SET numbers[1] = 1;
	CREATE TABLE keyless (label text, amount numeric); ALTER TABLE keyless REPLICA IDENTITY FULL;
	INSERT INTO keyless VALUES ('twin', 1.50), ('twin', 1.50), (NULL, 2), ('hot', 0);
	CREATE TABLE unreplicated (id int); ALTER TABLE unreplicated REPLICA IDENTITY NOTHING;`

// churnSQL changes keys, keeps TOASTed values, and rolls a subtransaction back.
const churnSQL = `BEGIN;
	UPDATE document SET version = version + 1 WHERE id = 1; UPDATE document SET id = -id WHERE abs(id) = 2;
	SAVEPOINT s; DELETE FROM document WHERE id = 1; ROLLBACK TO s;
	UPDATE keyless SET amount = amount + 1 WHERE label = 'hot';
	DELETE FROM keyless WHERE label = 'transient'; INSERT INTO keyless VALUES ('transient', 0), ('transient', 0); COMMIT`

func TestVerifyNamesDifferencesAndResyncRepairsThem(t *testing.T) {
	t.Parallel()
	clustertest.ForEachSource(t, func(t *testing.T, source string) {
		c := clustertest.Start(t, clustertest.Options{Source: source, Fixture: accountFixture + varietyFixture})
		target := []string{"--admin-url", c.Relays[0].AdminURL()}
		transfers, churn := startWrites(t, c, transferSQL), startWrites(t, c, churnSQL)
		reader := c.ConnectReplica(t, 0)
		pgtest.Exec(t, reader, "SET slipstream.wait_timeout = '1min'")
		reads := startRepeater(t, func() error {
			_, err := reader.Exec(context.Background(), "SELECT count(*), pg_sleep(0.005) FROM entry")
			return err
		})
		churn.waitForMore(t, 20)
		for range 3 {
			expectOutput(t, append([]string{"verify"}, target...), 0, "4 of 4 tables are equal", "public.unreplicated is not replicated")
		}

		pgtest.Exec(t, connectStore(t, c, 0), `
			UPDATE account SET note = 'damaged' WHERE id IN (70, 9000); DELETE FROM account WHERE id = 100; INSERT INTO account VALUES (-1, 0);
			UPDATE document SET pairs[1].m = 'sad' WHERE id = 4;
			DELETE FROM keyless WHERE ctid = (SELECT min(ctid) FROM keyless WHERE label = 'twin')`)
		actual := map[string][]verify.Difference{}
		for _, table := range runJSON[verifyReport](t, 1, append([]string{"verify"}, target...)...).Replicas[0].Result.Tables {
			if table.Outcome == verify.OutcomeDifferent {
				actual[table.Name] = table.Differences
			}
		}
		expected := map[string][]verify.Difference{
			"public.account": {{Key: "(id)=(-1)", Kind: verify.RowExtra}, {Key: "(id)=(70)", Kind: verify.RowChanged},
				{Key: "(id)=(100)", Kind: verify.RowMissing}, {Key: "(id)=(9000)", Kind: verify.RowChanged}},
			"public.document": {{Key: "(region, id, m)=(north, 4, sad)", Kind: verify.RowChanged}},
			"public.keyless":  {{Key: "(label, amount)=(twin, 1.50)", Kind: verify.RowMissing}},
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the differences are\n%v\nexpected\n%v", actual, expected)
		}

		expectOutput(t, append([]string{"resync", "acount"}, target...), 1, `no table "acount"`)
		expectOutput(t, append([]string{"resync", "unreplicated"}, target...), 1, "is not replicated")
		expectOutput(t, append([]string{"resync", "account", "public.document", "KEYLESS"}, target...), 0, "copied", "public.keyless")
		if err := checkInvariant(c.ConnectReplica(t, 0)); err != nil && pgtest.GetSQLState(err) != "72000" {
			t.Errorf("read after resync: %v", err)
		}
		expectOutput(t, append([]string{"verify"}, target...), 0, "4 of 4 tables are equal")

		transfers.stop()
		churn.stop()
		reads.stop()
		c.CompareTables(t, "public.unreplicated")
		if status := c.GetReplicaStatus(t, 0); status.SeedCount != 1 || status.WatchdogResolutions != 0 {
			t.Errorf("the replica has seeded %d times and resolved %d stalls, expected 1 and 0", status.SeedCount, status.WatchdogResolutions)
		}
	})
}

func TestVerifyComparesDefinitionsAccessRulesAndSettings(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{RefusesKeylessTables: true, PrimarySettings: map[string]string{"timezone": "Asia/Tokyo"}, Fixture: `
		CREATE ROLE alice LOGIN; CREATE ROLE staff; CREATE ROLE deputy IN ROLE postgres; ALTER ROLE alice SET datestyle = 'German';
		CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE keyless (id int); CREATE TABLE intact (id int PRIMARY KEY);
		CREATE TABLE item (id int PRIMARY KEY, name varchar(9), doubled int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO item VALUES (1, 'a');
		ALTER TABLE item ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON item USING (id = 1);
		CREATE VIEW named AS SELECT id FROM item WHERE name IN ('a', 'b'); CREATE VIEW constant AS SELECT 1 AS n;
		CREATE FUNCTION get_one() RETURNS int IMMUTABLE RETURN 1;
		CREATE TABLE refused (id int PRIMARY KEY, n int GENERATED ALWAYS AS (get_one()) STORED); CREATE TABLE lost (id int PRIMARY KEY)`})
	arguments := []string{"verify", "--admin-url", c.Replicas[0].AdminURL()}
	expectOutput(t, arguments, 0, "3 of 3 tables are equal")
	expectOutput(t, append(arguments, "keyless"), 1, "public.keyless is not replicated")

	store := connectStore(t, c, 0)
	pgtest.Exec(t, store, "ALTER SYSTEM SET timezone = 'UTC'")
	pgtest.Exec(t, store, `SET search_path = public;
		GRANT staff TO alice; ALTER ROLE alice RESET ALL; GRANT SELECT ON item TO alice; ALTER POLICY own ON item USING (true);
		ALTER TYPE mood ADD VALUE 'glad'; CREATE OR REPLACE VIEW constant AS SELECT 2 AS n; ALTER FUNCTION get_one SECURITY DEFINER;
		UPDATE pg_attribute SET attgenerated = '' WHERE attname = 'doubled'; UPDATE item SET doubled = 3;
		UPDATE pg_attribute SET attgenerated = 's' WHERE attname = 'doubled';
		DELETE FROM slipstream.table_state WHERE store_oid = 'lost'::regclass;
		UPDATE slipstream.object SET store_oid = 0, error = 'failed' WHERE class = 'relation' AND store_oid = 'lost'::regclass`)
	result := runJSON[verifyReport](t, 1, arguments...).Replicas[0].Result
	var actual []string
	for _, difference := range result.DefinitionDifferences {
		actual = append(actual, difference.Object+": "+difference.Property)
	}
	for _, table := range result.Tables {
		for _, difference := range table.Differences {
			actual = append(actual, table.Name+": "+difference.Key)
		}
	}
	expected := []string{"function public.get_one(): security definer", "policy own of relation public.item: text", "relation public.constant: text",
		"relation public.item: privileges", "relation public.lost: state", "role alice: memberships", "role alice: settings",
		"setting timezone: value", "type public.mood: labels", "public.item: (id)=(1)"}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the differences are\n%q\nexpected\n%q", actual, expected)
	}
	expectOutput(t, append(arguments, "intact"), 0, "1 of 1 tables are equal")
	for _, command := range []string{"verify", "resync"} {
		expectOutput(t, []string{command, "lost", "--admin-url", c.Replicas[0].AdminURL()}, 1, "replicates no table of the primary")
	}
}

func TestVerifyAcceptsAnotherSpellingOfASetting(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{PrimarySettings: map[string]string{"datestyle": "iso,mdy"}, Fixture: "CREATE TABLE item (id int PRIMARY KEY)"})
	primary := c.ConnectPrimary(t)
	pgtest.Exec(t, primary, "ALTER DATABASE "+pgtest.QueryValue[string](t, primary, "SELECT current_database()::text")+" SET datestyle = 'German'")
	c.WaitUntilCaughtUp(t)
	expectOutput(t, []string{"verify", "--admin-url", c.Replicas[0].AdminURL()}, 0, "1 of 1 tables are equal")
}
