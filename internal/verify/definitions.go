package verify

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"slipstream/internal/seed/scan"
)

//go:embed definitions.sql
var definitionsSQL string

// These have the columns of definitionsSQL.
const (
	primarySettingsSQL = `SELECT 'setting', 0::oid, 0::oid, 'setting ' || key, 'value', coalesce(value, '')
		FROM jsonb_each_text(slipstream.read_server_settings(NULL)) WHERE slipstream.is_result_setting(key)`
	storeSettingsSQL = `SELECT 'setting', 0::oid, 0::oid, 'setting ' || lower(name), 'value', setting FROM (
		SELECT name, setting, seqno FROM pg_file_settings WHERE applied
		UNION ALL SELECT split_part(setting, '=', 1), substr(setting, strpos(setting, '=') + 1), NULL
			FROM pg_db_role_setting, unnest(setconfig) setting WHERE setrole = 0 AND setdatabase = 0) s
		WHERE slipstream.is_result_setting(name) ORDER BY seqno`
)

// refusedObjectsSQL lists the primary's objects that the store refuses, so that they need not be equal.
// A description with an error refuses nothing if it has no object on the store, because another can have that name.
const refusedObjectsSQL = `
	SELECT class, oid, store_oid <> 0 OR class <> 'relation' FROM slipstream.object WHERE error <> '' AND class <> 'role'
	UNION ALL SELECT 'relation', unnest(ARRAY[oid, parent]), true FROM slipstream.object WHERE error <> '' AND class IN ('column', 'link')
	UNION ALL SELECT 'role', oid, true FROM slipstream.object JOIN slipstream.rejected_setting ON role_oid = store_oid WHERE class = 'role'`

const (
	deparseSQL = `SELECT coalesce(CASE class WHEN 'relation' THEN coalesce(pg_get_viewdef(oid), (
			SELECT string_agg(pg_get_expr(adbin, adrelid), ', ' ORDER BY adnum) FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
			WHERE adrelid = o.oid AND attgenerated = 'v'))
		WHEN 'function' THEN pg_get_function_sqlbody(oid)
		ELSE (SELECT pg_get_expr(polqual, polrelid) FROM pg_policy p WHERE p.oid = o.oid) END, '')
		FROM unnest($1::text[], $2::oid[]) WITH ORDINALITY o(class, oid, n) ORDER BY n`
	// deparseBatchSize bounds the relations that deparsing locks at once.
	deparseBatchSize = 20
	maxShownBytes    = 200
)

// errCatalogChanged means that DDL coincided with the reading of a catalog.
var errCatalogChanged = errors.New("an object was locked or dropped while its definition was read")

// DefinitionDifference is a property of an object, a role or a setting in which the replica differs from the primary.
type DefinitionDifference struct {
	Object   string `json:"object"`
	Property string `json:"property"`
	Primary  string `json:"primary"`
	Replica  string `json:"replica"`
}

type objectAddress struct {
	class string
	oid   uint32
}

// catalogObject is an object on one server.
type catalogObject struct {
	objectAddress
	// tableOID is that of the relation that the object is or belongs to, or zero.
	tableOID   uint32
	properties map[string]string
}

// catalog has one server's objects by their labels, such as "relation public.account".
type catalog struct {
	objects      map[string]*catalogObject
	majorVersion int
	// quotedKeywords are the words that the server quotes as identifiers.
	quotedKeywords []string
}

// compareDefinitions compares all objects, or with config.IsPartial those that belong to config.Tables.
func compareDefinitions(ctx context.Context, config Config, primarySnapshot, storeSnapshot *scan.Snapshot) ([]DefinitionDifference, error) {
	var primary, store *catalog
	var superusers []string
	if err := primarySnapshot.QueryCatalog(ctx, func(conn *pgx.Conn) (err error) {
		if err := conn.QueryRow(ctx, "SELECT ARRAY(SELECT rolname::text FROM pg_roles WHERE rolsuper)").Scan(&superusers); err != nil {
			return err
		}
		primary, err = readCatalog(ctx, conn, superusers, primarySettingsSQL)
		return err
	}); err != nil {
		return nil, fmt.Errorf("read the primary's definitions: %w", err)
	}
	if err := storeSnapshot.QueryCatalog(ctx, func(conn *pgx.Conn) (err error) {
		if store, err = readCatalog(ctx, conn, superusers, storeSettingsSQL); err != nil {
			return err
		}
		unquoteUnsharedKeywords(primary, store)
		if err := removeRefusedObjects(ctx, conn, config.OverriddenSettings, primary, store); err != nil {
			return err
		}
		return canonicalizeSettings(ctx, conn, primary, store)
	}); err != nil {
		return nil, fmt.Errorf("read the replica's definitions: %w", err)
	}
	if config.IsPartial {
		primaryOIDs, storeOIDs := map[uint32]bool{}, map[uint32]bool{}
		for _, table := range config.Tables {
			primaryOIDs[uint32(table.ID)], storeOIDs[table.StoreOID] = true, true
		}
		maps.DeleteFunc(primary.objects, func(_ string, o *catalogObject) bool { return !primaryOIDs[o.tableOID] })
		maps.DeleteFunc(store.objects, func(_ string, o *catalogObject) bool { return !storeOIDs[o.tableOID] })
	}
	return listDefinitionDifferences(primary, store), nil
}

func readCatalog(ctx context.Context, conn *pgx.Conn, superusers []string, settingsSQL string) (*catalog, error) {
	c := &catalog{objects: map[string]*catalogObject{}}
	if err := conn.QueryRow(ctx, `SELECT current_setting('server_version_num')::int / 10000,
		ARRAY(SELECT word FROM pg_get_keywords() WHERE catcode <> 'U')`).Scan(&c.majorVersion, &c.quotedKeywords); err != nil {
		return nil, err
	}
	err := c.addProperties(ctx, conn, definitionsSQL, superusers)
	if err == nil {
		err = c.addDeparsedText(ctx, conn)
	}
	const lockNotAvailable, undefinedTable, internalError = "55P03", "42P01", "XX000"
	if pgErr, ok := errors.AsType[*pgconn.PgError](err); ok && slices.Contains([]string{lockNotAvailable, undefinedTable, internalError}, pgErr.Code) {
		return nil, fmt.Errorf("%w: %w", errCatalogChanged, err)
	} else if err != nil {
		return nil, err
	}
	return c, c.addProperties(ctx, conn, settingsSQL)
}

func (c *catalog) addProperties(ctx context.Context, conn *pgx.Conn, sql string, arguments ...any) error {
	var scanned catalogObject
	var label, property, value string
	rows, _ := conn.Query(ctx, sql, arguments...) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&scanned.class, &scanned.oid, &scanned.tableOID, &label, &property, &value}, func() error {
		if c.objects[label] == nil {
			c.objects[label] = &catalogObject{scanned.objectAddress, scanned.tableOID, map[string]string{}}
		}
		c.objects[label].properties[property] = value
		return nil
	})
	return err
}

// addDeparsedText does not wait for a lock, because it holds others and could make a user's migration the victim of a deadlock.
func (c *catalog) addDeparsedText(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, "SET LOCAL lock_timeout = '1ms'; SAVEPOINT unlocked"); err != nil {
		return err
	}
	parsed := slices.DeleteFunc(slices.Collect(maps.Values(c.objects)), func(o *catalogObject) bool {
		return o.class != "policy" && o.properties["kind"] != "v" && o.properties["parsed"] != "true"
	})
	for batch := range slices.Chunk(parsed, deparseBatchSize) {
		var classes []string
		var oids []uint32
		for _, o := range batch {
			classes, oids = append(classes, o.class), append(oids, o.oid)
		}
		rows, _ := conn.Query(ctx, deparseSQL, classes, oids) // CollectRows returns the error.
		texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return err
		}
		for index, text := range texts {
			batch[index].properties["text"] = text
		}
		if _, err := conn.Exec(ctx, "ROLLBACK TO unlocked"); err != nil {
			return err
		}
	}
	return nil
}

// removeRefusedObjects removes from both catalogs what readers cannot use, extensions' functions (which the store compares itself), and the settings that
// the operator has overridden or that the primary's version lacks. It marks each relation of the store that follows none of the primary.
func removeRefusedObjects(ctx context.Context, storeConn *pgx.Conn, overriddenSettings []string, primary, store *catalog) error {
	hasPlaceholder := map[objectAddress]bool{}
	var address objectAddress
	var exists bool
	rows, _ := storeConn.Query(ctx, refusedObjectsSQL) // ForEachRow returns the error.
	if _, err := pgx.ForEachRow(rows, []any{&address.class, &address.oid, &exists}, func() error {
		hasPlaceholder[address] = exists
		return nil
	}); err != nil {
		return err
	}
	var exemptSettings []string
	var trackedOIDs []uint32
	if err := storeConn.QueryRow(ctx, `SELECT ARRAY(SELECT name FROM slipstream.rejected_setting WHERE role_oid = 0) || $1::text[],
		ARRAY(SELECT store_oid FROM slipstream.object WHERE class = 'relation' ORDER BY 1)`, overriddenSettings).Scan(&exemptSettings, &trackedOIDs); err != nil {
		return err
	}
	for label, o := range primary.objects {
		exists, isRefused := hasPlaceholder[o.objectAddress]
		if isRefused && (exists || store.objects[label] == nil) || o.class == "member" || slices.Contains(exemptSettings, strings.TrimPrefix(label, "setting ")) {
			delete(primary.objects, label)
			delete(store.objects, label)
		}
	}
	for label, o := range store.objects {
		if _, isTracked := slices.BinarySearch(trackedOIDs, o.oid); o.class == "relation" && !isTracked {
			o.properties["state"] = "readable, but not replicated"
		} else if (o.class == "setting" || o.class == "member") && primary.objects[label] == nil {
			delete(store.objects, label)
		}
	}
	return nil
}

func listDefinitionDifferences(primary, store *catalog) (differences []DefinitionDifference) {
	for label := range primary.objects {
		if store.objects[label] == nil {
			differences = append(differences, DefinitionDifference{label, "existence", "exists", "missing"})
		}
	}
	for label, actual := range store.objects {
		expected := primary.objects[label]
		if expected == nil {
			differences = append(differences, DefinitionDifference{label, "existence", "missing", "exists"})
			continue
		}
		for property, value := range actual.properties {
			expectedValue := expected.properties[property]
			// Each major version deparses in its own way.
			isEqual := value == expectedValue || strings.HasSuffix(" "+property, " text") && (primary.majorVersion != store.majorVersion ||
				normalizeText(value) == normalizeText(expectedValue))
			if !isEqual {
				expectedValue, value = extractDifferingParts(expectedValue, value)
				differences = append(differences, DefinitionDifference{label, property, expectedValue, value})
			}
		}
	}
	slices.SortFunc(differences, compareDifferences)
	return differences
}

func compareDifferences(a, b DefinitionDifference) int {
	return cmp.Or(cmp.Compare(a.Object, b.Object), cmp.Compare(a.Property, b.Property))
}

// extractDifferingParts shortens two long values to the surroundings of their first difference.
func extractDifferingParts(first, second string) (string, string) {
	commonLength := 0
	for commonLength < min(len(first), len(second)) && first[commonLength] == second[commonLength] {
		commonLength++
	}
	shorten := func(value string) string {
		if start := commonLength - maxShownBytes/2; start > 0 {
			value = "..." + value[start:]
		}
		if len(value) > maxShownBytes {
			value = value[:maxShownBytes] + "..."
		}
		return value
	}
	return shorten(first), shorten(second)
}
