package typemod

import (
	"fmt"
	"slices"
	"testing"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// The server is the oracle: a modifier converts a value if the cast to it changes the value's text.
func TestConvertsAgreesWithTheServer(t *testing.T) {
	t.Parallel()
	conn := pgtest.StartPrimary(t, nil).Open(t)
	pgtest.Exec(t, conn, `CREATE DOMAIN modified_number AS numeric(10, 2); CREATE DOMAIN plain_number AS numeric;
		CREATE TYPE modified_range AS RANGE (subtype = modified_number); CREATE TYPE plain_range AS RANGE (subtype = plain_number);
		CREATE TYPE modified_row AS (dropped int, id int, amounts modified_number[]); ALTER TYPE modified_row DROP ATTRIBUTE dropped;
		CREATE TYPE plain_row AS (id int, amounts plain_number[])`)
	numbers := []string{"0", "0.00", "1.5", "1.50", "-1.505", "NaN", "100", "150", "20000", "100000", "1200000"}
	texts := []string{"", "ab", "abc", "äöü", "äö", "abc ", "äöü  "}
	intervals := []string{"0", "-2 years", "14 months", "1 day", "3 hours", "-3 minutes", "3 seconds", "0.5 seconds", "0.55 seconds"}
	moments := []string{"1990-01-01 10:00:00+00", "1990-01-01 10:00:00.5+00", "2020-01-01 10:00:00.55+00"}
	type typeCase struct {
		modified, plain string
		values          []string
	}
	cases := []typeCase{
		{"numeric(12, 2)", "numeric", numbers}, {"numeric(12)", "numeric", numbers}, {"modified_number", "numeric", numbers},
		{"char(3)", "bpchar", texts}, {"varchar(3)", "varchar", texts},
		{"timestamp(1)", "timestamp", append(moments, "infinity")}, {"timestamptz(0)", "timestamptz", moments},
		{"time(1)", "time", moments}, {"timetz(1)", "timetz", moments}, {"interval(1)", "interval", intervals},
		{"numeric(10, 2)[]", "numeric[]", []string{"{}", "{NULL,1.50}", "{{1.50},{1.5}}"}},
		{"modified_row", "plain_row", []string{"(1,)", "(,{1.50})", "(1,{1.5})"}},
		{"modified_range", "plain_range", []string{"empty", "[1.50,)", "(,1.5)", "[1.00,1.5]"}},
		{"modified_multirange", "plain_multirange", []string{"{}", "{[1.00,2.00),[3.00,)}", "{[1.00,2.00),[3.0,)}"}},
	}
	for _, fields := range []string{"year", "month", "day", "hour", "minute", "second", "year to month", "day to hour", "day to minute", "hour to second(1)"} {
		cases = append(cases, typeCase{"interval " + fields, "interval", intervals})
	}
	if pgtest.QueryValue[bool](t, conn, "SELECT current_setting('server_version_num')::int >= 150000") {
		cases = append(cases, typeCase{"numeric(9, -2)", "numeric", numbers}, typeCase{"numeric(9, -5)", "numeric", numbers})
	}
	for index, tested := range cases {
		pgtest.Exec(t, conn, fmt.Sprintf("CREATE TABLE t%d (value %s)", index, tested.modified))
		oid := pgtest.QueryValue[uint32](t, conn, fmt.Sprintf("SELECT 't%d'::regclass::oid", index))
		modifiers, err := List(t.Context(), conn, []uint32{oid})
		testsupport.RequireNoError(t, err)
		if modifiers[oid] = slices.DeleteFunc(modifiers[oid], func(listed Modifier) bool { return listed.Loss != "" }); len(modifiers[oid]) != 1 {
			t.Fatalf("%s has the modifiers %v, expected one", tested.modified, modifiers)
		}
		for _, text := range tested.values {
			var record []byte
			var expected bool
			testsupport.RequireNoError(t, conn.QueryRow(t.Context(), fmt.Sprintf("SELECT record_send(ROW(v)), concat(v) <> concat(concat(v)::%s) FROM (SELECT '%s'::%s) s(v)",
				tested.modified, text, tested.plain)).Scan(&record, &expected))
			if actual := modifiers[oid][0].Converts(change.Value(record[8:])); actual != expected {
				t.Errorf("Converts(%q) for %s returned %t, expected %t", text, tested.modified, actual, expected)
			}
		}
	}
}

func TestCountCharactersInOtherEncodings(t *testing.T) {
	for encoding, text := range map[string]string{
		"LATIN1": "a\xe4\xf6", "EUC_JP": "\x8e\xb1\x8f\xb0\xa1\xa4\xa2", "EUC_TW": "a\x8e\xa2\xa1\xa1\xc4\xa1", "MULE_INTERNAL": "a\x81\xe4\x92\xa4\xa2",
	} {
		if count := countCharacters([]byte(text), encoding); count != 3 {
			t.Errorf("%q in %s has %d characters, expected 3", text, encoding, count)
		}
	}
}

func FuzzConverts(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x06\xa4\x00\x00"), int8(arrayElements), uint8(0), int32(655366))
	f.Fuzz(func(_ *testing.T, data []byte, step int8, typeIndex uint8, value int32) {
		types := append(modifiedTypes, change.FirstUserOID)
		modifier := Modifier{TypeOID: types[int(typeIndex)%len(types)], Value: value, Encoding: "EUC_TW"}
		modifier.Converts(change.Value(change.Tuple{}.AppendData(data)))
		modifier.Path = []int{max(int(step), multirangeRanges)}
		modifier.Converts(change.Value(change.Tuple{}.AppendData(data)))
	})
}
