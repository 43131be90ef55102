package rawarray

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/change"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func startServer(t testing.TB) *pgx.Conn {
	conn := pgtest.Start(t, nil).Open(t)
	pgtest.Exec(t, conn, "CREATE FUNCTION read_bytes(anyarray) RETURNS bytea LANGUAGE internal STRICT AS 'byteasend'")
	return conn
}

// compareWithServer returns false if Add rejects a value. Otherwise the array must have the bytes that the server builds from the same values.
func compareWithServer(t *testing.T, conn *pgx.Conn, elementType uint32, values [][]byte) (isAccepted bool) {
	t.Helper()
	var array Array
	array.Reset(elementType, true, true)
	sent := change.Tuple(AppendProtocolHeader(nil, elementType, len(values)))
	for _, value := range values {
		start := len(sent)
		if value == nil {
			sent = sent.AppendNull()
		} else {
			sent = sent.AppendData(value)
		}
		if !array.Add(change.Value(sent[start:])) {
			return false
		}
	}
	result := conn.PgConn().ExecParams(t.Context(), "SELECT read_bytes($1::"+GetTypeName(elementType)+"[])", [][]byte{sent}, nil, []int16{1}, []int16{1}).Read()
	if result.Err != nil {
		t.Fatalf("the server rejects the %s values %q that Add has accepted: %v", GetTypeName(elementType), values, result.Err)
	}
	if actual, expected := array.AppendTo(nil), result.Rows[0][0]; !bytes.Equal(actual, expected) {
		t.Fatalf("the array of the %s values %q is\n%x, expected\n%x", GetTypeName(elementType), values, actual, expected)
	}
	return true
}

// encodeValues returns what the send function of a type gives for texts, and NULL for "NULL".
func encodeValues(t *testing.T, conn *pgx.Conn, elementType uint32, texts []string) (values [][]byte) {
	t.Helper()
	rows, _ := conn.Query(t.Context(), "SELECT nullif(unnest($1::text[]), 'NULL')::"+GetTypeName(elementType), pgx.QueryResultFormats{pgx.BinaryFormatCode}, texts)
	for rows.Next() {
		values = append(values, bytes.Clone(rows.RawValues()[0]))
	}
	testsupport.RequireNoError(t, rows.Err())
	return values
}

func generateNumber(random *rand.Rand) string {
	generateDigits := func() (digits string) {
		for range 1 + random.IntN(14) {
			digits += string("0000012345678999"[random.IntN(16)])
		}
		return digits
	}
	number := []string{"", "-"}[random.IntN(2)] + []string{"0", "1" + generateDigits(), "7"}[random.IntN(3)]
	return number + []string{"", "." + generateDigits()}[random.IntN(2)]
}

func generateDocument(random *rand.Rand, depth int) string {
	generateString := func() string {
		var text string
		for range random.IntN(7) {
			text += []string{"a", "b", "z", "é", "😀", `\"`, `\\`, `\n`, `\u001f`, `\u0001`, "/", ", ", "]", `\b\f\r\t`}[random.IntN(14)]
		}
		return `"` + text + `"`
	}
	kind := random.IntN(3 + max(3-depth, 0))
	if kind < 3 {
		return []string{generateString(), generateNumber(random), []string{"true", "false", "null"}[random.IntN(3)]}[kind]
	}
	children := make([]string, random.IntN([]int{4, 80}[random.IntN(2)]))
	isObject := random.IntN(2) == 0
	for index := range children {
		if children[index] = generateDocument(random, depth+1); isObject {
			children[index] = generateString() + ":" + children[index]
		}
	}
	return fmt.Sprintf(map[bool]string{false: "[%s]", true: "{%s}"}[isObject], strings.Join(children, ","))
}

func TestArraysHaveTheServersBytes(t *testing.T) {
	conn, random := startServer(t), rand.New(rand.NewPCG(1, 2))
	texts := []string{"", "a", "ab ", "abcd", "äöü€", strings.Repeat("x", 300)}
	times, floats := []string{"2020-02-29 01:02:03.456789", "0001-01-01 BC", "infinity", "-infinity"}, []string{"NaN", "-0", "1.5", "-Infinity"}
	samples := map[uint32][]string{
		pgtype.BoolOID: {"t", "f"}, pgtype.Int2OID: {"-32768", "258"}, pgtype.Int4OID: {"-2147483648", "66051"}, pgtype.Int8OID: {"-1", "72623859790382856"},
		pgtype.Float4OID: floats, pgtype.Float8OID: floats, pgtype.DateOID: times, pgtype.TimestampOID: times, pgtype.TimestamptzOID: times,
		pgtype.UUIDOID: {"00010203-0405-0607-0809-0a0b0c0d0e0f"}, pgtype.ByteaOID: {"", `\x00ff`, `\x0102030405`},
		pgtype.TextOID: texts, pgtype.VarcharOID: texts, pgtype.BPCharOID: texts,
		pgtype.NumericOID: {"0", "0.000", "1e255", "1e-63"}, pgtype.JSONBOID: {"{}", "[]", `""`, "[[], {}]", "1e255", "-1e-63", `{"": 0.00}`},
	}
	for range 500 {
		samples[pgtype.NumericOID] = append(samples[pgtype.NumericOID], generateNumber(random))
		samples[pgtype.JSONBOID] = append(samples[pgtype.JSONBOID], generateDocument(random, 0))
	}
	for elementType := range rawTypes {
		values := encodeValues(t, conn, elementType, samples[elementType])
		for _, value := range values {
			if !compareWithServer(t, conn, elementType, [][]byte{value}) {
				t.Errorf("Add rejects the %s value %q", GetTypeName(elementType), value)
			}
		}
		// These lengths surround the multiples at which the bitmap of NULLs gets a further byte and further padding.
		for _, length := range []int{1, 2, 7, 8, 9, 63, 64, 65, 129} {
			mixed := make([][]byte, length)
			for index := range mixed {
				if random.IntN(4) > 0 {
					mixed[index] = values[random.IntN(len(values))]
				}
			}
			compareWithServer(t, conn, elementType, mixed)
		}
	}
}

func TestDamagedValuesAreRejectedOrEqual(t *testing.T) {
	conn, random := startServer(t), rand.New(rand.NewPCG(3, 4))
	for elementType, texts := range map[uint32][]string{
		pgtype.NumericOID: {"NaN", "Infinity", "1e256", "1e-64", "0", "-12345.678", "0.0001", "10000"},
		pgtype.JSONBOID:   {"1e256", "1e-64", `{"a": [1, -0.50, true], "b": "x\u0001\\", "cc": {"d": null}}`, `[10, "é", false, []]`, strings.Repeat("[", 200) + strings.Repeat("]", 200)},
		pgtype.TextOID:    {"é€😀"}, pgtype.BoolOID: {"t"}, pgtype.Int4OID: {"1"},
	} {
		const alphabet = "\x00\x01\x04\x40\x27\x80\xc0\xed\xff\"\\,: []{}-.019abeu"
		for _, value := range encodeValues(t, conn, elementType, texts) {
			compareWithServer(t, conn, elementType, [][]byte{value})
			for range 400 {
				offset := random.IntN(len(value))
				damaged := append(append([]byte{}, value[:offset]...), alphabet[random.IntN(len(alphabet)):][:random.IntN(2)]...)
				compareWithServer(t, conn, elementType, [][]byte{append(damaged, value[offset+random.IntN(2):]...)})
			}
		}
	}
}

func TestOnlyASCIIIsAcceptedInAnotherEncoding(t *testing.T) {
	var array Array
	for text, expected := range map[string]bool{"plain": true, "é": false, "\x00": false} {
		if array.Reset(pgtype.TextOID, true, false); array.Add(change.Value(change.Tuple{}.AppendData([]byte(text)))) != expected {
			t.Errorf("Add accepts %q: %t, expected %t", text, !expected, expected)
		}
	}
}

func FuzzDocument(f *testing.F) {
	f.Add([]byte(`{"a": [1, -0.50, true], "b": "x\u0001\\", "cc": {"d": null}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, isValid := new(jsonbEncoder).appendDocument(nil, text); isValid && !json.Valid(text) {
			t.Errorf("the encoder accepts %q, which is no JSON", text)
		}
	})
}

func BenchmarkDocument(b *testing.B) {
	value := change.Value(change.Tuple{}.AppendData([]byte("\x01" + `{"tags": ["tag-7", "tag-12", "imported"], "brand": "Brand 431", "color": "navy blue", ` +
		`"image": "https://images.example.com/products/c4ca4238a0b923820dcc509a6f75849b.jpg", "fragile": false, "size_cm": {"depth": 12, "width": 77, "height": 20.5}}`)))
	var array Array
	b.SetBytes(int64(len(value)))
	for b.Loop() {
		if array.Reset(pgtype.JSONBOID, true, true); !array.Add(value) {
			b.Fatal("Add rejects the document")
		}
	}
}
