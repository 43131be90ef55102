package schema

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"slipstream/internal/pgclient"
	"slipstream/internal/scheduling"
	"slipstream/internal/schema/description"
)

// object is a row of slipstream.object.
type object struct {
	description.ObjectKey
	description.Definition
	parent uint32
	fields description.Fields
	// storeOID is 0 if the store lacks the object, or finds it by its name.
	storeOID uint32
	// failure says why the store's object is missing or is a placeholder.
	failure         string
	writer, creator uint64

	// previous is the definition that the store implements, or nil for a new object.
	previous *description.Definition
	// received holds the fields that the present change brought, or is nil if it brought none.
	received         description.Fields
	dirty, isDropped bool
}

func (o *object) setFailure(failure string) {
	o.failure, o.dirty = failure, true
}

func (o *object) setStoreOID(oid uint32) {
	o.storeOID, o.dirty = oid, true
}

type childrenKey struct {
	parent uint32
	class  description.Class
}

// catalog caches the rows of slipstream.object that one reconciliation needs.
type catalog struct {
	conn *pgx.Conn
	// isComplete is set if objects holds every row.
	isComplete bool
	// isReadOnly keeps load from locking rows.
	isReadOnly bool
	objects    map[description.ObjectKey]*object
	children   map[childrenKey][]*object
	loaded     map[childrenKey]bool
	// searched has the keys that need no further query, whether or not they exist.
	searched map[description.ObjectKey]bool
}

func newCatalog(conn *pgx.Conn) *catalog {
	return &catalog{conn: conn, objects: map[description.ObjectKey]*object{}, children: map[childrenKey][]*object{}, loaded: map[childrenKey]bool{}, searched: map[description.ObjectKey]bool{}}
}

func (c *catalog) add(o *object) {
	c.objects[o.ObjectKey] = o
	key := childrenKey{o.parent, o.Class}
	c.children[key] = append(c.children[key], o)
}

// storedRow is a row of slipstream.object whose definition has not been decoded.
type storedRow struct {
	description.ObjectKey
	Parent          uint32
	Definition      []byte
	StoreOID        uint32
	Failure         string
	Writer, Creator uint64
}

// load returns the stored objects that match the condition and have not been dropped. It locks
// their rows, which excludes a background index build from finishing meanwhile.
func (c *catalog) load(ctx context.Context, condition string, arguments ...any) ([]*object, error) {
	return c.loadRows(ctx, c.formatLoadQuery(condition), arguments...)
}

// loadEach is load with one lookup for each row of source, a FROM item. No object may match two of its rows.
// A condition on ctid would not do: it misses a row that another transaction updates before it is locked.
func (c *catalog) loadEach(ctx context.Context, source, condition string, arguments ...any) ([]*object, error) {
	return c.loadRows(ctx, "SELECT found.* FROM "+source+", LATERAL ("+c.formatLoadQuery(condition+" OFFSET 0")+") found", arguments...)
}

func (c *catalog) formatLoadQuery(condition string) string {
	return `SELECT class, oid, sub, parent, definition::text, store_oid, error, writer::text::bigint, creator::text::bigint
		FROM slipstream.object WHERE ` + condition + choose(c.isReadOnly, "", " FOR UPDATE")
}

func (c *catalog) loadRows(ctx context.Context, query string, arguments ...any) ([]*object, error) {
	rows, err := pgclient.QueryRows(ctx, c.conn, pgx.RowToStructByPos[storedRow], query, arguments...)
	objects := make([]*object, len(rows))
	if err = cmp.Or(err, runInParallel(len(rows), func(index int) (err error) {
		if objects[index] = c.objects[rows[index].ObjectKey]; objects[index] == nil {
			objects[index], err = rows[index].decode()
		}
		return err
	})); err != nil {
		return nil, fmt.Errorf("read stored descriptions: %w", err)
	}
	for _, o := range objects {
		if c.objects[o.ObjectKey] == nil {
			c.add(o)
		}
	}
	return slices.DeleteFunc(objects, func(o *object) bool { return o.isDropped }), nil
}

func (row *storedRow) decode() (o *object, err error) {
	o = &object{ObjectKey: row.ObjectKey, parent: row.Parent, storeOID: row.StoreOID, failure: row.Failure, writer: row.Writer, creator: row.Creator}
	if err = cmp.Or(description.DecodeJSON(row.Definition, &o.fields), description.DecodeDefinition(row.Definition, &o.Definition)); err == nil {
		o.previous = new(o.Definition)
	}
	return o, err
}

// runInParallel calls run with each index below count, on several processors if there are many.
func runInParallel(count int, run func(index int) error) error {
	const chunkSize = 256
	runChunk := func(start int) (err error) {
		for index := start; index < min(start+chunkSize, count) && err == nil; index++ {
			err = run(index)
		}
		return err
	}
	var group errgroup.Group
	group.SetLimit(scheduling.GetCount())
	for start := chunkSize; start < count; start += chunkSize {
		group.Go(func() error { return runChunk(start) })
	}
	return cmp.Or(runChunk(0), group.Wait())
}

// loadKeys reads the descriptions with one query, after which find needs none for them.
func (c *catalog) loadKeys(ctx context.Context, keys ...description.ObjectKey) error {
	var classes []string
	var oids []uint32
	var subs []int64
	for _, key := range keys {
		if !c.isComplete && c.objects[key] == nil && !c.searched[key] {
			classes, oids, subs, c.searched[key] = append(classes, string(key.Class)), append(oids, key.OID), append(subs, key.Sub), true
		}
	}
	if len(oids) == 0 {
		return nil
	}
	_, err := c.loadEach(ctx, "unnest($1::text[], $2::oid[], $3::bigint[]) k(class, oid, sub)", "(class, oid, sub) = (k.class, k.oid, k.sub)", classes, oids, subs)
	return err
}

// find returns the object, or nil if it is unknown or dropped.
func (c *catalog) find(ctx context.Context, key description.ObjectKey) (*object, error) {
	if err := c.loadKeys(ctx, key); err != nil {
		return nil, err
	}
	if o := c.objects[key]; o != nil && !o.isDropped {
		return o, nil
	}
	return nil, nil
}

// findCreated returns the object if the store has it, and else nil.
func (c *catalog) findCreated(ctx context.Context, class description.Class, oid uint32) (*object, error) {
	o, err := c.find(ctx, description.ObjectKey{Class: class, OID: oid})
	if o == nil || o.storeOID == 0 {
		return nil, err
	}
	return o, nil
}

// findCreatedParent is findCreated for the parent of an object that is being created. It fails
// if the parent is described and does not exist yet, so that the creation is tried again.
func (c *catalog) findCreatedParent(ctx context.Context, class description.Class, oid uint32) (*object, error) {
	o, err := c.find(ctx, description.ObjectKey{Class: class, OID: oid})
	if o != nil && o.storeOID == 0 {
		return nil, pgclient.UnsupportedError(fmt.Sprintf("%s %q is not replicated", class, o.Name))
	}
	return o, err
}

// tablePartClasses are loaded together, and with the links that have a failure, because most changes of a table need all those.
var tablePartClasses = []string{string(description.ClassColumn), string(description.ClassIndex)}

// listChildren returns the objects of a class that belong to parent, in the order of their keys.
func (c *catalog) listChildren(ctx context.Context, parent uint32, class description.Class) ([]*object, error) {
	key := childrenKey{parent, class}
	if !c.isComplete && !c.loaded[key] {
		classes := []string{string(class)}
		if class == description.ClassColumn || class == description.ClassIndex {
			classes = tablePartClasses
		}
		if _, err := c.load(ctx, "parent = $1 AND class = ANY ($2) OR class = 'link' AND error <> '' AND parent = $1", parent, classes); err != nil {
			return nil, err
		}
		c.markChildrenLoaded(parent, classes)
	}
	children := slices.DeleteFunc(slices.Clone(c.children[key]), func(o *object) bool { return o.isDropped })
	slices.SortFunc(children, func(a, b *object) int { return description.CompareKeys(a.ObjectKey, b.ObjectKey) })
	return children, nil
}

// loadTableParts reads with one query what listChildren would for the columns and indexes of each of the tables.
func (c *catalog) loadTableParts(ctx context.Context, tableOIDs []uint32) error {
	_, err := c.loadEach(ctx, "unnest($1::oid[]) t(table_oid)", "(parent = table_oid AND class = ANY ($2) OR class = 'link' AND error <> '' AND parent = table_oid)", tableOIDs, tablePartClasses)
	for _, oid := range tableOIDs {
		c.markChildrenLoaded(oid, tablePartClasses)
	}
	return err
}

func (c *catalog) markChildrenLoaded(parent uint32, classes []string) {
	for _, name := range classes {
		c.loaded[childrenKey{parent, description.Class(name)}] = true
	}
}

// save writes the changed objects.
func (c *catalog) save(ctx context.Context) error {
	const batchSize = 1000
	unsaved := slices.DeleteFunc(slices.Collect(maps.Values(c.objects)), func(o *object) bool { return !o.dirty && !o.isDropped })
	slices.SortFunc(unsaved, func(a, b *object) int { return cmp.Compare(a.OID, b.OID) }) // The rows of a table then share their pages.
	for objects := range slices.Chunk(unsaved, batchSize) {
		var classes, definitions, failures []string
		var oids, parents, storeOIDs []uint32
		var subs, writers, creators []int64
		for _, o := range objects {
			classes, oids, subs, parents = append(classes, string(o.Class)), append(oids, o.OID), append(subs, o.Sub), append(parents, o.parent)
			storeOIDs, failures = append(storeOIDs, o.storeOID), append(failures, o.failure)
			writers, creators = append(writers, int64(o.writer)), append(creators, int64(o.creator))
			definitions = append(definitions, choose(o.isDropped, "", string(o.fields.Encode())))
		}
		if _, err := c.conn.Exec(ctx, saveObjectsSQL, classes, oids, subs, parents, definitions, storeOIDs, failures, writers, creators); err != nil {
			return fmt.Errorf("store descriptions: %w", err)
		}
	}
	return nil
}

// saveObjectsSQL deletes the rows whose definition is empty.
const saveObjectsSQL = `
WITH saved(class, oid, sub, parent, definition, store_oid, error, writer, creator) AS (
	SELECT * FROM unnest($1::text[], $2::oid[], $3::bigint[], $4::oid[], $5::text[], $6::oid[], $7::text[], $8::bigint[], $9::bigint[])),
deleted AS (DELETE FROM slipstream.object WHERE ctid = ANY (ARRAY(
	SELECT (SELECT ctid FROM slipstream.object WHERE (class, oid, sub) = (s.class, s.oid, s.sub)) FROM saved s WHERE definition = '')))
INSERT INTO slipstream.object
SELECT class, oid, sub, parent, definition::jsonb, store_oid, error, writer::text::xid8, creator::text::xid8 FROM saved WHERE definition <> ''
ON CONFLICT (class, oid, sub) DO UPDATE SET definition = excluded.definition, store_oid = excluded.store_oid, error = excluded.error, writer = excluded.writer`
