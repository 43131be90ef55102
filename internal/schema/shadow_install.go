package schema

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/change"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/script"
	"slipstream/internal/schema/tablestate"
	"slipstream/internal/sqltext"
)

// RowIndexPrefix starts the name of the index through which apply finds the rows of a keyless table.
const RowIndexPrefix = "slipstream_row_"

// ApplyTableAction runs inside the apply transaction, like Apply. It calls prepareTable before it gives a table the files of its shadow table.
// Whatever it cannot do leaves the table to be copied.
func ApplyTableAction(ctx context.Context, store *pgx.Conn, action change.TableAction, options Options, barrier change.Barrier, prepareTable func(tablestate.Table) error) error {
	i := shadowInstaller{session: session{store}, action: action, barrier: barrier, prepareTable: prepareTable, comparer: options.RowComparer}
	if err := i.exec(ctx, "%s SELECT FROM slipstream.table_state WHERE id = %d FOR UPDATE", script.FormatSettings("SET LOCAL ", ";"), action.Table); err != nil {
		return err
	}
	tables, err := tablestate.LoadTablesByID(ctx, store, []change.TableID{action.Table})
	if len(tables) == 0 {
		return err
	}
	if i.table = tables[0]; i.table.State != tablestate.Ready {
		if isComplete, err := i.completesTable(ctx); !isComplete || slices.Contains(options.AlwaysCopiedTables, action.Table) {
			return err
		}
	}
	if (action.ReplacesRows || action.LacksRows) && i.table.State == tablestate.Ready {
		if err := i.exec(ctx, "SELECT slipstream.check_reference_systems(%d)", i.table.StoreOID); err != nil {
			return err
		}
	}
	if action.ReplacesRows {
		failure, err := i.attempt(ctx, func() error { return i.replaceRows(ctx) })
		if err != nil {
			return fmt.Errorf("install the shadow table of %s: %w", i.table.FormatName(), err)
		} else if failure != "" {
			return tablestate.RequestCopy(ctx, store, action.Table, tablestate.CauseShadowFailure, failure)
		}
	}
	if i.hasExchangedFiles {
		// In the subtransaction that has created the table's earlier files, TRUNCATE would empty the new ones irreversibly.
		if err := i.exec(ctx, "SAVEPOINT installed"); err != nil {
			return err
		}
	}
	hasOtherLayout := action.LoadedLayout != nil && *action.LoadedLayout != i.table.Layout
	if !action.LacksRows && !i.lacksIndexEntries && !hasOtherLayout {
		return nil
	}
	request := tablestate.CatchUpRequest{From: action.CatchUpFrom}
	if action.IsLoad && action.LacksRows {
		// A load's generated values can be older than their expressions. A catch-up would drop them, and a copy compares them.
		if projection, err := tablestate.LoadProjection(ctx, store, i.table); err != nil {
			return err
		} else if projection != nil {
			request.From = 0
		}
	}
	_, err = tablestate.RequestCopies(ctx, store, request, action.Table)
	return err
}

type shadowInstaller struct {
	session
	action       change.TableAction
	table        tablestate.Table
	barrier      change.Barrier
	prepareTable func(tablestate.Table) error
	comparer     *RowComparer
	// lacksIndexEntries is set if the index that apply needs is left to FillLookupIndex.
	lacksIndexEntries bool
	hasExchangedFiles bool
}

// completesTable reports whether the action has all that a table which is not ready lacks.
func (i *shadowInstaller) completesTable(ctx context.Context) (bool, error) {
	if !i.action.ReplacesRows || tablestate.Next(i.table.Status, tablestate.Replacement{IsLoad: i.action.IsLoad}).State != tablestate.Ready {
		return false, nil
	}
	// The rows can precede a concurrent change of a label, a row type or a text search object that all descriptions of their transaction follow.
	// Each table that has had a column added or altered has a typeWriter, so the search for those needs a reason.
	return pgclient.QueryValue[bool](ctx, i.conn, `WITH contained AS (SELECT * FROM slipstream.list_contained_types($1)) SELECT NOT EXISTS (
		SELECT FROM slipstream.object label JOIN slipstream.object enum ON enum.class = 'type' AND enum.oid = label.parent
		WHERE label.class = 'label' AND label.writer <> label.creator AND enum.store_oid IN (SELECT oid FROM contained)
	) AND CASE WHEN (NOT $3 OR NOT EXISTS (SELECT FROM contained WHERE typtype = 'c'))
		AND ($2 OR NOT EXISTS (SELECT FROM `+storedExpressionsSQL+` WHERE adrelid = $1)) THEN true ELSE NOT EXISTS (
		SELECT FROM slipstream.object WHERE `+typeWriterSQL+` > 0 AND CASE class
			WHEN 'relation' THEN $3 AND store_oid = ANY (ARRAY(SELECT typrelid FROM pg_type JOIN contained USING (oid)))
			ELSE NOT $2 AND EXISTS (SELECT FROM `+storedExpressionsSQL+`
				WHERE adrelid = $1 AND slipstream.uses_text_search(adbin::text, slipstream.add_text_search_users(ARRAY[store_oid]))) END) END`,
		i.table.StoreOID, i.action.IsLoad && !i.action.LacksRows, // The shadow table of a load has the primary's generated values.
		i.action.IsLoad && !i.action.HasCheckedRowTypes) // object_typechange.go covers the rows of a table that is already described.
}

func (i *shadowInstaller) replaceRows(ctx context.Context) error {
	if i.table.State != tablestate.Ready {
		if err := i.endCopy(ctx); err != nil {
			return err
		}
	}
	if i.action.Shadow == "" {
		return nil
	}
	var shadowOID uint32
	var size int64
	var hasSameColumns bool
	if err := i.conn.QueryRow(ctx, "SELECT oid::oid, pg_table_size(oid), slipstream.has_same_columns($2, oid) FROM CAST($1::text AS regclass) oid",
		i.action.Shadow, i.table.StoreOID).Scan(&shadowOID, &size, &hasSameColumns); err != nil {
		return err
	}
	if !hasSameColumns {
		return pgclient.UnsupportedError("its columns differ from those of its shadow table")
	}
	// The shadow table of a load has the primary's generated values. slipstream.insert_shadow_rows compares them, and so does a RowCheck at each later update.
	if check := i.table.RowCheck; check != nil && !i.action.IsLoad {
		if err := i.compareTable(ctx, i.comparer, shadowOID, check); err != nil {
			return err
		}
	}
	if size <= inlineIndexBytes { // Readers on older snapshots survive this.
		return i.exec(ctx, "SELECT slipstream.insert_shadow_rows(%d, %d)", i.table.StoreOID, shadowOID)
	}
	i.hasExchangedFiles = true
	return i.exchangeFiles(ctx, shadowOID)
}

// endCopy makes a table ready and empty, and a running copy of it invalid.
func (i *shadowInstaller) endCopy(ctx context.Context) error {
	if _, err := tablestate.Record(ctx, i.conn, tablestate.Replacement{IsLoad: i.action.IsLoad}, i.table.ID); err != nil {
		return err
	}
	return i.exec(ctx, "SELECT slipstream.truncate_table(%d); UPDATE slipstream.catalog_version SET version = version + 1", i.table.StoreOID)
}

// exchangeFiles drops the indexes that the shadow table lacks, and RunMaintenance builds them again.
func (i *shadowInstaller) exchangeFiles(ctx context.Context, shadowOID uint32) error {
	if err := i.barrier(ctx, change.BarrierScope{}); err != nil {
		return err
	}
	if err := i.exec(ctx, "LOCK ONLY %s, %s", i.table.QualifiedName(), i.action.Shadow); err != nil {
		return err
	}
	if err := i.prepareTable(i.table); err != nil {
		return err
	}
	type emptyIndex struct {
		OID      uint32
		IsLookup bool
	}
	emptyIndexes, err := pgclient.QueryRows(ctx, i.conn, pgx.RowToStructByPos[emptyIndex],
		"SELECT oid, slipstream.is_lookup_index(oid) FROM slipstream.install_shadow_files($1, $2) oid", i.table.StoreOID, shadowOID)
	if err != nil {
		return err
	}
	for _, index := range emptyIndexes {
		if i.lacksIndexEntries = i.lacksIndexEntries || index.IsLookup; !index.IsLookup {
			if err := i.discardIndex(ctx, i.table.ID, index.OID); err != nil {
				return err
			}
		}
	}
	return nil
}

// FormatLookupIndexCreation wraps the statement that creates the index through which apply finds a table's rows. The
// index of a large table stays empty. Before it commits, the transaction has to make the tables of ListUnindexedTables catch up.
func FormatLookupIndexCreation(statement string, storeOID uint32) string {
	return fmt.Sprintf("SELECT slipstream.create_lookup_index(%s, %d)", sqltext.QuoteLiteral(statement), storeOID)
}

// ListUnindexedTables returns those of the tables that need FillLookupIndex.
func ListUnindexedTables(ctx context.Context, store *pgx.Conn, ids []change.TableID) ([]change.TableID, error) {
	return pgclient.QueryRows(ctx, store, pgx.RowTo[change.TableID], `SELECT id FROM (SELECT id, store_oid FROM slipstream.table_state WHERE id = ANY ($1) OFFSET 0) t
		WHERE CASE WHEN slipstream.is_large(store_oid) THEN EXISTS (SELECT FROM slipstream.list_empty_lookup_indexes(store_oid)) END`, ids)
}

// FillLookupIndex builds the index through which apply finds the rows of a table that IsCatchingUp, if that index is empty.
func FillLookupIndex(ctx context.Context, store *pgx.Conn, table tablestate.Table) error {
	return session{store}.exec(ctx, "SELECT slipstream.fill_lookup_index(%d)", table.StoreOID)
}
