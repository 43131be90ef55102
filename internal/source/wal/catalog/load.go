package catalog

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/source/wal/datum"
	"slipstream/internal/source/wal/xlog"
	"slipstream/internal/storedvalue"
)

// beginSQL makes the server release the snapshot and the locks of a paused or unreachable relay.
const beginSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL idle_in_transaction_session_timeout = '30s'; "

// Files holds the file of each replayed catalog.
type Files [kindCount]File

// ReadFiles returns the catalogs' current files.
func ReadFiles(ctx context.Context, conn *pgx.Conn) (Files, error) {
	var files Files
	for current, table := range systemTables {
		err := conn.QueryRow(ctx, "SELECT reltablespace, pg_relation_filenode(oid) FROM pg_class WHERE oid = $1", table.oid).
			Scan(&files[current].Tablespace, &files[current].Number)
		if err != nil {
			return files, fmt.Errorf("find the file of %s: %w", table.name, err)
		}
	}
	return files, nil
}

// Load begins a read-only transaction on conn and returns the catalogs and their files as of its
// snapshot. No catalog can be rewritten until the caller ends the transaction.
func Load(ctx context.Context, conn *pgx.Conn) (*Catalog, Files, error) {
	var names []string
	for _, table := range systemTables {
		names = append(names, table.name)
	}
	// LOCK takes no snapshot, so the snapshot is newer than any rewrite.
	if _, err := conn.Exec(ctx, beginSQL+"LOCK "+strings.Join(names, ", ")+" IN ACCESS SHARE MODE"); err != nil {
		return nil, Files{}, fmt.Errorf("lock the system catalogs: %w", err)
	}
	files, err := ReadFiles(ctx, conn)
	if err != nil {
		return nil, files, err
	}
	state := &State{Files: map[File]kind{}}
	err = conn.QueryRow(ctx, "SELECT oid, dattablespace FROM pg_database WHERE datname = current_database()").
		Scan(&state.Database.OID, &state.Database.Tablespace)
	if err != nil {
		return nil, files, fmt.Errorf("read pg_database: %w", err)
	}
	for current := range kindCount {
		state.Files[files[current]] = current
		if state.Columns[current], err = readColumns(ctx, conn, current); err == nil {
			err = state.readRows(ctx, conn, current, files[current])
		}
		if err != nil {
			return nil, files, fmt.Errorf("read %s: %w", systemTables[current].name, err)
		}
	}
	c, err := New(state)
	if err != nil {
		return nil, files, err
	}
	if err := c.readMissingValues(ctx, conn); err != nil {
		return nil, files, fmt.Errorf("read the defaults of added columns: %w", err)
	}
	return c, files, nil
}

func readColumns(ctx context.Context, conn *pgx.Conn, current kind) ([]Column, error) {
	rows, _ := conn.Query(ctx, `
		SELECT attname, attlen, attalign, bool_and(attnotnull AND attlen > 0) OVER (ORDER BY attnum)
		FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 ORDER BY attnum`, systemTables[current].oid)
	return pgx.CollectRows(rows, func(result pgx.CollectableRow) (Column, error) {
		var column Column
		var length int16
		var alignment byte
		err := result.Scan(&column.Name, &length, &alignment, &column.IsFixed)
		column.Storage = datum.NewStorage(length, alignment)
		return column, err
	})
}

// readRows rebuilds the fixed-size part of each row from its columns' send formats. A name is
// padded with zeros. Any other such column is one number, whose byte order is reversed.
func (s *State) readRows(ctx context.Context, conn *pgx.Conn, current kind, file File) error {
	selected := []string{"ctid", "xmin"}
	for _, column := range s.Columns[current] {
		if column.IsFixed {
			selected = append(selected, pgx.Identifier{column.Name}.Sanitize())
		}
	}
	query := "SELECT " + strings.Join(selected, ", ") + " FROM " + systemTables[current].name
	result := conn.PgConn().ExecParams(ctx, query, nil, nil, nil, []int16{pgx.BinaryFormatCode})
	var data []byte
	for result.NextRow() {
		values := result.Values()
		data = data[:0]
		for index, value := range values[2:] {
			storage := s.Columns[current][index].Storage
			start := storage.Align(len(data))
			data = append(data, make([]byte, start+storage.Length-len(data))...)
			if copy(data[start:], value); storage.Length != nameSize {
				slices.Reverse(data[start:])
			}
		}
		tid := xlog.TID{PageNumber: binary.BigEndian.Uint32(values[0]), OffsetNumber: binary.BigEndian.Uint16(values[0][4:])}
		s.Rows = append(s.Rows, row{Kind: current, Data: slices.Clone(data), InsertXID: binary.BigEndian.Uint32(values[1]), Addresses: []Address{{file, tid}}})
	}
	_, err := result.Close()
	return err
}

// readMissingValues reads the attmissingval of each column whose type can be converted. The server
// cannot send the others, and they are never needed.
func (c *Catalog) readMissingValues(ctx context.Context, conn *pgx.Conn) error {
	// arrayHeaderSize is the size of the send format of a one-dimensional array without its elements.
	const arrayHeaderSize = 20
	v := c.getView(0)
	rows, _ := conn.Query(ctx, "SELECT DISTINCT atttypid FROM pg_attribute WHERE attmissingval IS NOT NULL")
	typeOIDs, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	if err != nil {
		return err
	}
	typeOIDs = slices.DeleteFunc(typeOIDs, func(oid uint32) bool {
		valueType, err := v.findType(oid)
		return err != nil || valueType.CheckSupport() != nil
	})
	rows, _ = conn.Query(ctx, `
		SELECT attrelid, attnum, CASE WHEN atttypid <> ALL ($1) THEN NULL
			WHEN (SELECT typsend::oid = 0 OR `+storedvalue.ArrayCondition+` FROM pg_type t WHERE oid = atttypid)
				THEN array_send(attmissingval::text::text[]) ELSE anyarray_send(attmissingval) END,
			pg_column_size(attmissingval), pg_column_compression(attmissingval) IS NOT NULL, EXISTS (
				WITH RECURSIVE level(oid) AS (SELECT atttypid UNION SELECT greatest(typbasetype, typelem) FROM level JOIN pg_type USING (oid))
				SELECT FROM level WHERE oid = 'xml'::regtype)
		FROM pg_attribute WHERE attmissingval IS NOT NULL`, typeOIDs)
	var relation uint32
	var number int16
	var sent []byte
	var storedSize int
	var isCompressed, isXML bool
	_, err = pgx.ForEachRow(rows, []any{&relation, &number, &sent, &storedSize, &isCompressed, &isXML}, func() error {
		// xml_send drops or rewrites a declaration, which has more bytes than the headers and the padding of a stored value can add.
		const maxSizeDifference = 16
		isInexact := isXML && (isCompressed || storedSize > len(sent)+maxSizeDifference || bytes.Contains(sent, []byte("<?xml")))
		for attribute := range v.findRows(attributeRelation, relation) {
			if c.getInt16(attribute, attributeNumber) == number {
				attribute.Missing = &MissingValue{Sent: slices.Clone(sent[min(arrayHeaderSize, len(sent)):]), IsInexact: isInexact}
			}
		}
		return nil
	})
	c.committed, c.state = nil, nil
	c.recordSentDefinitions()
	return err
}
