package store

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/apply/rowset"
	"slipstream/internal/apply/stream"
	"slipstream/internal/change"
	"slipstream/internal/schema"
	"slipstream/internal/schema/description"
	"slipstream/internal/schema/tablestate"
)

// PreviewSchemaChange of an auxiliary store finds no effect, because that ignores schema changes.
func (s *session) PreviewSchemaChange(ctx context.Context, earlier stream.Preview, payload []byte) (stream.Preview, []change.TableEffect, error) {
	if s.store.isAuxiliary() {
		return nil, nil, nil
	}
	preview, _ := earlier.(*schema.Preview)
	return preview.Extend(ctx, s.conn, payload)
}

func (s *session) CreateShadow(ctx context.Context, request stream.ShadowRequest) (*rowset.Table, error) {
	if err := s.beginCatalogWork(); err != nil {
		return nil, err
	}
	shadow, err := s.createShadow(ctx, request)
	if err == nil {
		return shadow, s.runCommand(ctx, "COMMIT")
	}
	if rollbackErr := s.RollBack(ctx); rollbackErr != nil {
		return nil, errors.Join(err, rollbackErr)
	}
	return nil, fmt.Errorf("%w: %w", stream.ErrNoShadow, err)
}

func (s *session) createShadow(ctx context.Context, request stream.ShadowRequest) (*rowset.Table, error) {
	preview, _ := request.Preview.(*schema.Preview)
	created, err := schema.CreateShadow(ctx, s.conn,
		schema.ShadowRequest{Preview: preview, Table: request.Table, IsLoad: request.IsLoad, DistinctColumnCount: request.DistinctColumnCount}, s.store.config.Schema)
	if err != nil {
		return nil, err
	}
	created.ID = request.ShadowID
	defined := rowset.Catalog{}
	if err := s.defineTables(ctx, []tablestate.Table{created.Table}, noRowIndex, defined); err != nil {
		return nil, err
	}
	definition := defined[created.ID].Definition.(*tableDefinition)
	definition.isShadow, defined[created.ID].Projection = true, created.Projection
	if err := s.createShadowRowIndex(ctx, created, definition, request.IsLoad); err != nil {
		return nil, err
	}
	return defined[created.ID], schema.FinishShadow(ctx, s.conn, created.Table)
}

func (s *session) ApplyTableAction(ctx context.Context, action change.TableAction, barrier change.Barrier) error {
	if err := s.beginCatalogWork(); err != nil {
		return err
	}
	s.changedTables = append(s.changedTables, action.Table)
	return schema.ApplyTableAction(ctx, s.conn, action, s.store.config.Schema, barrier, func(table tablestate.Table) error {
		return s.defineTables(ctx, []tablestate.Table{table}, filledRowIndex, rowset.Catalog{})
	})
}

func (s *session) ListShadows(ctx context.Context) ([]string, error) {
	if s.store.isAuxiliary() {
		return nil, nil
	}
	return schema.ListShadows(ctx, s.conn)
}

// DropShadows implements apply.Store.
func (s *Store) DropShadows(ctx context.Context, names []string) error {
	return UseDatabase(ctx, s.config.Server, s.config.Database, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "DROP TABLE IF EXISTS "+strings.Join(names, ", "))
		return err
	})
}

// IsLoadEnd implements apply.Store.
func (s *Store) IsLoadEnd(payload []byte) bool { return description.IsLoadEnd(payload) }
