package seed

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/schema/tablestate"
)

func TestValueThatViolatesItsTypeModifierIsCopiedOrRefused(t *testing.T) {
	t.Parallel()
	var fixture string
	reasons, copiedTables := map[string]string{}, []string{"nested_intact", "listed", "fields", "spaced"}
	for format, extraType := range map[string]string{"binary": "int", "text": "aclitem"} {
		for column, increase := range map[string]int{"amount": 2, "code": 1, "moment": -2, "intact": 0} {
			table := format + "_" + column
			fixture += fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY, dropped int, extra %s, amount numeric(10, 2), whole numeric(5), code char(3), moment timestamptz(3), clock timetz(0));
				ALTER TABLE %[1]s DROP dropped; INSERT INTO %[1]s VALUES (1, NULL, 1.5, 0, E'\t', '1999-01-01 00:00:00.1234+00', '01:02:03.4+05'),
					(2, NULL, 'NaN', -7, 'äöü', 'infinity', NULL), (3, NULL, NULL, NULL, NULL, '-infinity', '24:00');
				UPDATE pg_attribute SET atttypmod = atttypmod + %[3]d WHERE attrelid = '%[1]s'::regclass AND attname = '%[4]s';`, table, extraType, increase, column)
			copiedTables = append(copiedTables, table)
		}
	}
	for _, table := range []string{"priced", "ranged", "multiranged"} {
		reasons[table] = "lacks the scale"
	}
	f := newFixture(t, fixture+`CREATE DOMAIN prices AS numeric(10, 2)[]; CREATE DOMAIN price AS numeric(10, 2);
		CREATE TABLE nested_intact (id int PRIMARY KEY, lists prices[], codes char(2)[], days interval day, span interval(1));
		INSERT INTO nested_intact VALUES (1, '{"{{1.5,NULL},{2,3}}","{}",NULL}', '{ä}', '1 day', '-1.23 s');
		CREATE TABLE listed (id int PRIMARY KEY, net numeric(10, 2)[]); INSERT INTO listed VALUES (1, '{NULL,1.5}');
		CREATE TABLE priced (id price PRIMARY KEY); INSERT INTO priced VALUES (1.5);
		CREATE TYPE price_range AS RANGE (subtype = price); CREATE TABLE ranged (id int PRIMARY KEY, prices price_range); INSERT INTO ranged VALUES (1, '[1.5,)');
		CREATE TABLE multiranged (id int PRIMARY KEY, prices price_multirange[]); INSERT INTO multiranged VALUES (1, '{"{[1.5,)}"}');
		CREATE TABLE fields (id int PRIMARY KEY, span interval); INSERT INTO fields VALUES (1, '1 day 2 hours');
		UPDATE pg_attribute SET atttypmod = (SELECT atttypmod FROM pg_attribute WHERE attname = 'days') WHERE attrelid = 'fields'::regclass AND attnum = 2;
		CREATE TABLE spaced (id int PRIMARY KEY, padded varchar(5)); INSERT INTO spaced VALUES (1, 'ab   ');
		UPDATE pg_attribute SET atttypmod = atttypmod - 2 WHERE attname = 'padded';
		CREATE TABLE signed (id int PRIMARY KEY, extra aclitem, ratio float8); INSERT INTO signed VALUES (1, NULL, '-NaN');
		UPDATE pg_type SET typtypmod = typtypmod + 2 WHERE typname = 'price'; UPDATE pg_attribute SET atttypmod = atttypmod + 2 WHERE attname = 'net'`, nil)
	storeConn := f.runSeedWithUnreadableTables(t, reasons)
	f.compareTables(t, storeConn, copiedTables...)
	if actual := pgtest.QueryValue[string](t, storeConn, "SELECT encode(float8send(ratio), 'hex') FROM public.signed"); actual != "fff8000000000000" {
		t.Errorf("a negative NaN beside a column without a binary format has the bytes %s", actual)
	}
}

func TestTypeModifiersOfNestedValuesAreCheckedInEachCopyFormat(t *testing.T) {
	t.Parallel()
	fixture := `CREATE TYPE offer AS (dropped int, note text, net numeric(10, 2));
		CREATE TYPE entry AS (dropped int, note text, amount numeric(10, 2), codes char(3)[], code char(4), moment timestamp(1));
		ALTER TYPE offer DROP ATTRIBUTE dropped; ALTER TYPE entry DROP ATTRIBUTE dropped; CREATE TYPE invoice AS (lines entry[], main entry);`
	reasons, copiedTables := map[string]string{}, []string{}
	// aclitem has no binary format, and the text of a box is inexact.
	for format, extraColumns := range map[string]string{"binary": "", "text": ", extra aclitem", "columnwise": ", extra aclitem, area box"} {
		fixture += fmt.Sprintf(`CREATE TABLE %[1]s_composite (id int PRIMARY KEY, value offer %[2]s); INSERT INTO %[1]s_composite VALUES (1, ('a,"b', 1.5));
			CREATE TABLE %[1]s_composites (id int PRIMARY KEY, value offer[] %[2]s); INSERT INTO %[1]s_composites VALUES (1, ARRAY[NULL, (NULL, 1.5)::offer]);
			CREATE TABLE %[1]s_array (id int PRIMARY KEY, net numeric(10, 2)[] %[2]s); INSERT INTO %[1]s_array VALUES (1, '[0:1]={NULL,1.5}');
			CREATE TABLE %[1]s_intact (id int PRIMARY KEY, value invoice[], absent offer[], amounts numeric(10, 2)[] %[2]s);
			INSERT INTO %[1]s_intact SELECT n, ARRAY[(ARRAY[entry, NULL, '(,,,,)'], entry)::invoice, '({},)', '(,)'], '{"(1.5,)",NULL}', '[2:2][0:1]={{NaN,1}}'
			FROM unnest(ARRAY['', 'NULL', E'\\"\t', '{},', '(ä)', '""', '\N']) WITH ORDINALITY u(code, n),
				LATERAL (SELECT (code, n, ARRAY[left(code, 3), NULL], code, '0044-03-15 12:00:00.5 BC')::entry) l(entry);`, format, extraColumns)
		for _, suffix := range []string{"_composite", "_composites"} {
			reasons[format+suffix] = "lacks the scale"
		}
		copiedTables = append(copiedTables, format+"_intact", format+"_array")
	}
	f := newFixture(t, fixture+"UPDATE pg_attribute SET atttypmod = atttypmod + 2 WHERE attname = 'net'", nil)
	f.compareTables(t, f.runSeedWithUnreadableTables(t, reasons), copiedTables...)
}

// PostgreSQL checks a partition's constraint only if its columns have the modifiers of its parent's.
func TestPartitionWithTypeModifiersIsCopiedExactlyAndWithoutWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE EXTENSION moddatetime;
		CREATE TABLE event (id int PRIMARY KEY, moment timestamp(0), filler char(1000)) PARTITION BY RANGE (id);
		CREATE TABLE intact PARTITION OF event FOR VALUES FROM (1) TO (20001); CREATE TABLE touched PARTITION OF event DEFAULT;
		CREATE TABLE textual (LIKE event INCLUDING ALL, extra aclitem) PARTITION BY RANGE (id); CREATE TABLE textual_touched PARTITION OF textual DEFAULT;
		CREATE TRIGGER touch BEFORE UPDATE ON event FOR EACH ROW EXECUTE FUNCTION moddatetime(moment);
		INSERT INTO event SELECT generate_series(1, 22500), 'epoch', ''; UPDATE event SET id = id WHERE id = 22500; INSERT INTO textual TABLE touched`, nil)
	var startPosition string
	f.config.PrepareTable = func(ctx context.Context, store *pgx.Conn, table tablestate.Table, _ TableStatistics) error {
		if table.Name != "intact" {
			return nil
		}
		return store.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&startPosition)
	}
	_, storeConn := f.runSeed(t)
	// The rows of partition intact have 20 MB, and the others 5 MB.
	if walBytes := pgtest.QueryValue[int64](t, storeConn, "SELECT pg_current_wal_insert_lsn() - '"+startPosition+"'"); walBytes > 20_000_000 {
		t.Errorf("the copies wrote %d bytes of WAL; expected none for partition intact", walBytes)
	}
	f.compareTables(t, storeConn, "intact", "touched", "textual_touched")
}
