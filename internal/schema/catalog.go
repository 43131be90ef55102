package schema

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
)

// object is a row of slipstream.object.
type object struct {
	objectKey
	definition
	parent uint32
	fields fields
	// storeOID is 0 if the store lacks the object, or finds it by its name.
	storeOID uint32
	// failure says why the store's object is missing or is a placeholder.
	failure         string
	writer, creator uint64

	// previous is the definition that the store implements, or nil for a new object.
	previous *definition
	// received holds the fields that the present change brought, or is nil if it brought none.
	received         fields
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
	class  class
}

// catalog caches the rows of slipstream.object that one reconciliation needs.
type catalog struct {
	conn *pgx.Conn
	// isComplete is set if objects holds every row.
	isComplete bool
	// isReadOnly keeps load from locking rows.
	isReadOnly bool
	objects    map[objectKey]*object
	children   map[childrenKey][]*object
	loaded     map[childrenKey]bool
}

func newCatalog(conn *pgx.Conn) *catalog {
	return &catalog{conn: conn, objects: map[objectKey]*object{}, children: map[childrenKey][]*object{}, loaded: map[childrenKey]bool{}}
}

func (c *catalog) add(o *object) {
	c.objects[o.objectKey] = o
	key := childrenKey{o.parent, o.Class}
	c.children[key] = append(c.children[key], o)
}

// selectObjectsSQL, followed by a condition, returns rows for scanObject.
const selectObjectsSQL = `
SELECT class, oid, sub, parent, definition::text, store_oid, error, writer::text::bigint, creator::text::bigint FROM slipstream.object WHERE `

// load returns the stored objects that match the condition and have not been dropped. It locks
// their rows, which excludes a background index build from finishing meanwhile.
func (c *catalog) load(ctx context.Context, condition string, arguments ...any) ([]*object, error) {
	stored, err := queryRows(ctx, c.conn, scanObject, selectObjectsSQL+condition+choose(c.isReadOnly, "", " FOR UPDATE"), arguments...)
	if err != nil {
		return nil, fmt.Errorf("read stored descriptions: %w", err)
	}
	var objects []*object
	for _, o := range stored {
		if c.objects[o.objectKey] == nil {
			c.add(o)
		}
		if cached := c.objects[o.objectKey]; !cached.isDropped {
			objects = append(objects, cached)
		}
	}
	return objects, nil
}

func scanObject(row pgx.CollectableRow) (*object, error) {
	var o object
	var encoded []byte
	err := row.Scan(&o.Class, &o.OID, &o.Sub, &o.parent, &encoded, &o.storeOID, &o.failure, &o.writer, &o.creator)
	if err != nil {
		return nil, err
	}
	if err := decodeJSON(encoded, &o.fields); err != nil {
		return nil, err
	}
	if o.definition, err = o.fields.decode(); err != nil {
		return nil, err
	}
	o.previous = new(o.definition)
	return &o, nil
}

// find returns the object, or nil if it is unknown or dropped.
func (c *catalog) find(ctx context.Context, key objectKey) (*object, error) {
	if c.objects[key] == nil && !c.isComplete {
		if _, err := c.load(ctx, "class = $1 AND oid = $2 AND sub = $3", key.Class, key.OID, key.Sub); err != nil {
			return nil, err
		}
	}
	if o := c.objects[key]; o != nil && !o.isDropped {
		return o, nil
	}
	return nil, nil
}

// findCreated returns the object if the store has it, and else nil.
func (c *catalog) findCreated(ctx context.Context, class class, oid uint32) (*object, error) {
	o, err := c.find(ctx, objectKey{Class: class, OID: oid})
	if o == nil || o.storeOID == 0 {
		return nil, err
	}
	return o, nil
}

// findCreatedParent is findCreated for the parent of an object that is being created. It fails
// if the parent is described and does not exist yet, so that the creation is tried again.
func (c *catalog) findCreatedParent(ctx context.Context, class class, oid uint32) (*object, error) {
	o, err := c.find(ctx, objectKey{Class: class, OID: oid})
	if o != nil && o.storeOID == 0 {
		return nil, unsupportedError(fmt.Sprintf("%s %q is not replicated", class, o.Name))
	}
	return o, err
}

// listChildren returns the objects of a class that belong to parent, in the order of their keys.
func (c *catalog) listChildren(ctx context.Context, parent uint32, class class) ([]*object, error) {
	key := childrenKey{parent, class}
	if !c.isComplete && !c.loaded[key] {
		if _, err := c.load(ctx, "parent = $1 AND class = $2", parent, class); err != nil {
			return nil, err
		}
		c.loaded[key] = true
	}
	children := slices.DeleteFunc(slices.Clone(c.children[key]), func(o *object) bool { return o.isDropped })
	slices.SortFunc(children, func(a, b *object) int { return compareKeys(a.objectKey, b.objectKey) })
	return children, nil
}

// save writes the changed objects.
func (c *catalog) save(ctx context.Context) error {
	const batchSize = 1000
	for objects := range slices.Chunk(slices.Collect(maps.Values(c.objects)), batchSize) {
		var batch pgx.Batch
		for _, o := range objects {
			if o.isDropped {
				batch.Queue("DELETE FROM slipstream.object WHERE class = $1 AND oid = $2 AND sub = $3", o.Class, o.OID, o.Sub)
			} else if o.dirty {
				batch.Queue(`
					INSERT INTO slipstream.object VALUES ($1, $2, $3, $4, $5::text::jsonb, $6, $7, $8::text::xid8, $9::text::xid8)
					ON CONFLICT (class, oid, sub) DO UPDATE SET definition = excluded.definition, store_oid = excluded.store_oid,
						error = excluded.error, writer = excluded.writer`,
					o.Class, o.OID, o.Sub, o.parent, string(o.fields.encode()), o.storeOID, o.failure,
					strconv.FormatUint(o.writer, 10), strconv.FormatUint(o.creator, 10))
			}
		}
		if batch.Len() > 0 {
			if err := c.conn.SendBatch(ctx, &batch).Close(); err != nil {
				return fmt.Errorf("store descriptions: %w", err)
			}
		}
	}
	return nil
}
