package schema

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/schema/description"
	"slipstream/internal/schema/script"
	"slipstream/internal/schema/tablestate"
)

// A copy of a large table drops its plain B-tree indexes, except the key's, and builds them after its last row.
// If it ends in another way, RunMaintenance builds them once the table is ready.
// The functions of this file run in a transaction that has locked the table, which is not ready.

// listPlainIndexes returns those of the table's described indexes, and all the indexes that the store has on it.
func (s session) listPlainIndexes(ctx context.Context, table tablestate.Table) ([]*object, map[string]storeIndex, error) {
	if err := s.exec(ctx, "%s", script.FormatSettings("SET LOCAL ", ";")); err != nil {
		return nil, nil, err
	}
	descriptions := newCatalog(s.conn)
	descriptions.isReadOnly = true // A lock would last for a whole build.
	indexes, err := descriptions.listChildren(ctx, uint32(table.ID), description.ClassIndex)
	if err != nil {
		return nil, nil, err
	}
	existing, err := s.loadIndexes(ctx, table.StoreOID)
	return slices.DeleteFunc(slices.Clone(indexes), func(index *object) bool { return !index.isPlainBtree() || index.failure != "" }), existing, err
}

// DropPlainIndexes precedes the first row of a copy.
func DropPlainIndexes(ctx context.Context, store *pgx.Conn, table tablestate.Table) error {
	s := session{store}
	indexes, existing, err := s.listPlainIndexes(ctx, table)
	for _, index := range indexes {
		if stored, exists := existing[index.Name]; exists && !stored.IsUnique && stored.Constraint != "p" && err == nil {
			err = s.discardIndex(ctx, table.ID, stored.OID)
		}
	}
	return err
}

// BuildMissingIndex builds one plain index that the table lacks and whose OID on the primary exceeds afterOID. It returns that OID, or 0 if there is none.
func BuildMissingIndex(ctx context.Context, store *pgx.Conn, table tablestate.Table, afterOID uint32, options Options, logger *slog.Logger) (uint32, error) {
	s := session{store}
	indexes, existing, err := s.listPlainIndexes(ctx, table)
	if err != nil {
		return 0, err
	}
	excluded, err := s.listExcludedIndexes(ctx, options.loadIndexOptions().ExcludeIndexes, uint32(table.ID))
	if err != nil {
		return 0, err
	}
	indexes = slices.DeleteFunc(indexes, func(index *object) bool {
		return index.OID <= afterOID || existing[index.Name].OID != 0 || slices.ContainsFunc(excluded, func(other describedIndex) bool { return other.OID == index.OID })
	})
	if len(indexes) == 0 {
		return 0, nil
	}
	index := slices.MinFunc(indexes, func(a, b *object) int { return cmp.Compare(a.OID, b.OID) })
	// RunMaintenance repeats a build that the store rejects, and reports its failure.
	_, err = s.attempt(ctx, func() error {
		if err := s.exec(ctx, "CREATE INDEX %s ON ONLY %s %s", fmt.Sprint(buildingIndexPrefix, index.OID), table.QualifiedName(), index.Body); err != nil {
			return err
		}
		return (&maintainer{logger: logger}).finishIndex(ctx, s, pendingIndex{OID: index.OID, TableOID: table.StoreOID, Name: index.Name})
	})
	return index.OID, err
}
