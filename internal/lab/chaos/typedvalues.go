package chaos

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/lab/checker"
	"slipstream/internal/pgclient"
)

const parcelRowCount = 2000

// typedColumn is a column of the table behind checker.Parcel. A trigger on the primary computes it from the row's id and value.
type typedColumn struct{ name, extension, typeName, expression string }

// typedColumns begins with the key, whose text differs between the two sources.
var typedColumns = []typedColumn{
	{"code", "isn", "isbn", `'978' || lpad(id::text, 9, '0') || '?'`},
	{"rule", "plpgsql", "jsonpath", `'$.a[*] ? (@ > ' || value || ')'`},
	{"route", "ltree", "lquery", `'a.*{1,2}.b' || value`},
	{"pickup", "postgis", "geography", "ST_MakePoint(value % 180, id % 90)"},
	{"embedding", "vector", "vector", "ARRAY[id, value % 1000]::int[]"},
}

// buildParcelSQL returns the SQL that creates checker.Parcel, with the typedColumns whose extensions the primary has.
// The previous release cannot decode them, so an upgrade has none.
func buildParcelSQL(ctx context.Context, conn *pgx.Conn, isUpgrade bool) (string, error) {
	available, err := pgclient.QueryRows(ctx, conn, pgx.RowTo[string], "SELECT name::text FROM pg_available_extensions")
	if err != nil {
		return "", err
	}
	var extensions, definitions, assignments string
	key, conditions := "id", []string{"true"}
	for index, column := range typedColumns {
		if isUpgrade || !slices.Contains(available, column.extension) {
			continue
		}
		if index == 0 {
			key = column.name
		}
		expected := fmt.Sprintf("(%s)::%s", column.expression, column.typeName)
		extensions += "CREATE EXTENSION IF NOT EXISTS " + column.extension + ";"
		definitions += fmt.Sprintf(", %s %s", column.name, column.typeName)
		assignments += fmt.Sprintf("NEW.%s := %s;", column.name, expected)
		conditions = append(conditions, fmt.Sprintf("%s::text = %s::text", column.name, expected))
	}
	return fmt.Sprintf(`%s
		CREATE TABLE parcel_row (id bigint NOT NULL, value bigint NOT NULL%s, PRIMARY KEY (%s)); CREATE INDEX ON parcel_row (id);
		CREATE FUNCTION fill_parcel() RETURNS trigger LANGUAGE plpgsql AS $$
		DECLARE id bigint := NEW.id; value bigint := NEW.value; BEGIN %s RETURN NEW; END $$;
		CREATE TRIGGER fill BEFORE INSERT OR UPDATE ON parcel_row FOR EACH ROW EXECUTE FUNCTION fill_parcel();
		CREATE VIEW parcel AS SELECT id, value, CASE WHEN %s THEN NULL ELSE 'a typed column differs' END AS payload FROM parcel_row;`,
		extensions, definitions, key, assignments, strings.Join(conditions, " AND ")), nil
}

// replaceParcels updates all rows, and inserts some of their keys again.
func (g *generator) replaceParcels() {
	g.addChange(checker.Update, checker.Parcel, 0, parcelRowCount-1)
	first := g.random.Int64N(parcelRowCount)
	g.addChange(checker.Delete, checker.Parcel, first, parcelRowCount-1)
	g.addChange(checker.Insert, checker.Parcel, first, parcelRowCount-1)
}
