package pgoutput

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/postgis"
	"slipstream/internal/schema/description"
	"slipstream/internal/source/wal/xlog"
)

// readWALSQL returns up to 64 KiB of the flushed WAL from position $1 on, within one segment. The slot retains that segment.
const readWALSQL = `
SELECT current_setting('server_version_num')::int / 10000, segment_size, pg_read_binary_file('pg_wal/' || pg_walfile_name(start + 1::numeric),
    ((start - '0/0'::pg_lsn) % segment_size)::int8, least(pg_current_wal_flush_lsn() - start, 65536)::int8, true)
FROM CAST($1::text AS pg_lsn) start, pg_size_bytes(current_setting('wal_segment_size')) segment_size`

const canReadWALSQL = "SELECT has_function_privilege('pg_catalog.pg_read_binary_file(text, int8, int8, boolean)', 'EXECUTE')"

var errWALUnreadable = errors.New("the WAL segment is missing, or the role may not read it")

// walWindow caches a result of readWALSQL.
type walWindow struct {
	format xlog.Format
	start  change.Position
	data   []byte
}

// copyRequest identifies a table whose copy a transaction or subtransaction has requested.
type copyRequest struct {
	table change.TableID
	xid   uint32
}

// ambiguousValues describes the values of a row that pgoutput sends like other ones.
type ambiguousValues struct {
	// shapes are the values with a possible solid, or with a PostGIS point that is empty or has NaN coordinates.
	shapes                                     []change.Value
	hasPoint, hasNestedPoint, hasPossibleSolid bool
	paths                                      []string
}

func (a *ambiguousValues) addValue(value change.Value) {
	hasPoint, hasPossibleSolid := postgis.HasAmbiguousPoint(value), postgis.HasPossibleSolid(value)
	if hasPoint || hasPossibleSolid {
		a.shapes = append(a.shapes, value)
	}
	a.hasPoint, a.hasPossibleSolid = a.hasPoint || hasPoint, a.hasPossibleSolid || hasPossibleSolid
	a.hasNestedPoint = a.hasNestedPoint || hasPoint && !postgis.IsSinglePoint(value.Data())
	a.paths = appendAmbiguousPaths(a.paths, value)
}

// checkAmbiguousValues handles the values in d.row.New that a store can receive as other ones: a PostGIS point with NaN coordinates,
// a solid, and a jsonpath that has lost parentheses. The row is inexact if its WAL record has such a point. Unless the record shows
// that every value is exact, the table is copied, and the copy examines its values on the primary.
func (d *decoder) checkAmbiguousValues(table *relation, sub uint32) (err error) {
	if len(table.ambiguousColumns) == 0 || d.row.Op == change.OpDelete || d.copyRequests[copyRequest{table.id, sub}] {
		return nil
	}
	if d.values, err = d.row.New.Split(d.values[:0]); err != nil {
		return err
	}
	var found ambiguousValues
	for _, index := range table.ambiguousColumns {
		found.addValue(d.values[index])
	}
	if len(found.shapes) == 0 && len(found.paths) == 0 {
		return nil
	}
	stored, err := d.checker.readStoredRows(d.messageLSN)
	if err != nil {
		return err
	}
	if found.hasPoint && postgis.HasStoredNaNPoint(stored, found.hasNestedPoint) {
		d.row.Layout = change.InexactLayout
		return nil
	}
	isExact := stored != nil && (!found.hasPossibleSolid || !postgis.HasStoredSolid(stored)) && d.storedShapes.consumeShapes(d.messageLSN, stored, found.shapes)
	if len(found.paths) > 0 {
		// In a record of several rows, a stored path can be that of another row.
		isExact, d.pathLSN = isExact && d.pathLSN != d.messageLSN && hasStoredPaths(stored, found.paths), d.messageLSN
	}
	if isExact {
		return nil
	}
	return d.requestCopy(table, sub)
}

func (d *decoder) requestCopy(table *relation, sub uint32) error {
	request := copyRequest{table.id, sub}
	if d.copyRequests[request] {
		return nil
	}
	d.copyRequests[request] = true
	return d.assembler.AddChange(d.top, sub, &change.Change{Op: change.OpSchema, Payload: description.EncodeCopyRequest(table.id)})
}

// hasXMLValue takes a row of table, or an empty tuple.
func (d *decoder) hasXMLValue(table *relation, tuple change.Tuple) (_ bool, err error) {
	if len(table.xmlColumns) == 0 || len(tuple) == 0 {
		return false, nil
	}
	if d.values, err = tuple.Split(d.values[:0]); err != nil {
		return false, err
	}
	return slices.ContainsFunc(table.xmlColumns, func(index int) bool { return !d.values[index].IsNull() && !d.values[index].IsUnchanged() }), nil
}

// readStoredRows implements primaryInspector.
func (i *inspector) readStoredRows(lsn change.Position) ([]byte, error) {
	var record *xlog.Record
	_, err := i.readWAL(lsn) // It sets the format.
	if err == nil {
		record, err = xlog.ReadRecord(i.wal.format, lsn, i.readWAL)
	}
	switch {
	case errors.Is(err, errWALUnreadable) || errors.Is(err, xlog.ErrMalformed) || err == nil && len(record.Blocks) == 0:
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("read the WAL record at %s: %w", lsn, err)
	}
	return record.Blocks[0].Data, nil
}

func (i *inspector) readWAL(start change.Position) ([]byte, error) {
	if start < i.wal.start || start >= i.wal.start+change.Position(len(i.wal.data)) {
		i.wal = walWindow{start: start}
		if err := i.session.Run(i.ctx, queryTimeout, func(ctx context.Context, conn *pgx.Conn) error {
			var canRead bool
			if err := conn.QueryRow(ctx, canReadWALSQL).Scan(&canRead); !canRead {
				return err
			}
			return conn.QueryRow(ctx, readWALSQL, start.String()).Scan(&i.wal.format.MajorVersion, &i.wal.format.SegmentSize, &i.wal.data)
		}); err != nil {
			return nil, err
		}
	}
	if len(i.wal.data) == 0 {
		return nil, errWALUnreadable
	}
	return i.wal.data[start-i.wal.start:], nil
}
