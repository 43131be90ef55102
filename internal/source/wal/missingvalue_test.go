package wal

import "testing"

func TestMissingValuesFromSnapshotFollowTheirTypes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.exec(`CREATE TYPE tier AS ENUM ('low', 'high'); CREATE TYPE tierrange AS RANGE (SUBTYPE = tier); CREATE DOMAIN tiers AS tier[];
		CREATE TYPE offer AS (net int, tier tier, note text)`,
		`CREATE TABLE old (id int); ALTER TABLE old REPLICA IDENTITY FULL; CALL publish('old'); INSERT INTO old VALUES (1), (2), (3);
		ALTER TABLE old ADD tiers tiers DEFAULT '{{low,NULL},{high,low}}', ADD span tierrange DEFAULT '[low,high]', ADD spans tiermultirange DEFAULT '{[high,)}',
			ADD offers offer[] DEFAULT '{"(1,low,)","(2,high,b)"}'`)
	f.startBoth()
	f.exec("DELETE FROM old WHERE id = 1", "ALTER TYPE tier RENAME VALUE 'low' TO 'economy'", "ALTER TYPE tier RENAME VALUE 'high' TO 'low'", "DELETE FROM old WHERE id = 2")
	f.waitForCheckpoint()
	f.decoder.restart()
	f.exec("ALTER TYPE offer DROP ATTRIBUTE net, ADD ATTRIBUTE discount int", "DELETE FROM old WHERE id = 3")
	f.expectChanges(3)
}
