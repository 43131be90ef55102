package schema

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/script"
)

// A peer or a relay of release bbbd2b3 or earlier describes no OIDs of types. They are fixed, so the primary's present catalog has
// them, unless the object has been dropped since. If the primary does not answer, the seed or the schema change fails and is retried.

const typeOIDsTimeout = 5 * time.Second

// TypeOIDReader reads the OIDs of types on the primary.
type TypeOIDReader struct {
	connect func(context.Context) (*pgx.Conn, error)
}

// NewTypeOIDReader takes the function that connects to the primary.
func NewTypeOIDReader(connect func(context.Context) (*pgx.Conn, error)) *TypeOIDReader {
	return &TypeOIDReader{connect: connect}
}

// typeOIDsRow has the value of typeOIDsField or memberTypesField for one object.
type typeOIDsRow struct {
	Class   description.Class
	OID     uint32
	Encoded []byte
}

// listTypeOIDsSQL calls none of the functions of set-up, which can be those of the earlier release.
var listTypeOIDsSQL = script.Expand(`
SELECT CASE typrelid WHEN 0 THEN 'type' ELSE 'relation' END, coalesce(nullif(typrelid, 0), oid), convert_to(to_jsonb(/* type oids */::bigint[])::text, getdatabaseencoding())
FROM pg_catalog.pg_type t WHERE oid = ANY ($1::oid[] || ARRAY(SELECT reltype FROM pg_catalog.pg_class WHERE oid = ANY ($1)))
UNION ALL SELECT 'extension', extension_oid, convert_to(/* member types */::text, getdatabaseencoding())
FROM (SELECT oid FROM pg_catalog.pg_extension WHERE oid = ANY ($1)) e(extension_oid)`)

func (t *TypeOIDReader) read(ctx context.Context, oids []uint32) (rows []typeOIDsRow, err error) {
	ctx, cancel := context.WithTimeout(ctx, typeOIDsTimeout)
	defer cancel()
	primary, err := t.connect(ctx)
	if err == nil {
		defer primary.Close(ctx)
		rows, err = pgclient.QueryRows(ctx, primary, pgx.RowToStructByPos[typeOIDsRow], listTypeOIDsSQL, oids)
	}
	if err != nil {
		// The text hides the SQLSTATE, which is no evidence against the store.
		return nil, fmt.Errorf("waiting for the primary, which has the OIDs of the types that an earlier release has described: %s", err.Error())
	}
	return rows, nil
}

// completeTypeOIDs adds the OIDs to the descriptions of the types that are about to be created.
func (r *reconciler) completeTypeOIDs(ctx context.Context) error {
	var oids []uint32
	incomplete := map[description.ObjectKey]*object{}
	for _, o := range r.changed {
		hasNewMembers := o.Class == description.ClassExtension && o.received["extensionVersion"] != nil && o.received[memberTypesField] == nil
		if hasNewMembers || o.hasType() && o.storeOID == 0 && o.fields[typeOIDsField] == nil {
			oids, incomplete[o.ObjectKey] = append(oids, o.OID), o
		}
	}
	if len(oids) == 0 || r.options.TypeOIDReader == nil {
		return nil
	}
	if canAssign, err := pgclient.QueryValue[bool](ctx, r.conn, "SELECT slipstream.can_assign_type_oids()"); !canAssign {
		return err
	}
	rows, err := r.options.TypeOIDReader.read(ctx, oids)
	for _, row := range rows {
		if o := incomplete[description.ObjectKey{Class: row.Class, OID: row.OID}]; o != nil {
			o.fields[choose(o.hasType(), typeOIDsField, memberTypesField)], o.dirty = row.Encoded, true
		}
	}
	return err
}
