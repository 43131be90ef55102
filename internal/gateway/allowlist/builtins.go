package allowlist

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"slipstream/internal/gateway/statement"
)

// portableFunctions are the built-in functions that are not IMMUTABLE, but depend only on their arguments, replicated data,
// the session's settings, role and connection, the time or chance. The functions of built-in operators and casts are portable too.
// Pools call pg_advisory_unlock_all at each release, and a session that holds such a lock is pinned to the primary anyway.
// statement.ListReferences checks the arguments of current_setting and of the functions for privileges.
var portableFunctions = strings.Fields(`
	now transaction_timestamp statement_timestamp clock_timestamp timeofday age date_add date_subtract date_part date_trunc extract
	timezone timestamptz make_timestamptz overlaps in_range generate_series to_char to_date to_number to_timestamp pg_sleep pg_sleep_for pg_sleep_until
	random random_normal array_sample array_shuffle gen_random_uuid uuidv4 uuidv7
	concat concat_ws format length convert convert_from convert_to quote_literal quote_nullable array_to_string xml_is_well_formed
	enum_first enum_last enum_range pg_typeof pg_collation_for pg_input_is_valid pg_input_error_info
	array_to_json row_to_json to_json to_jsonb json_build_array json_build_object jsonb_build_array jsonb_build_object
	json_agg json_agg_strict json_object_agg json_object_agg_strict json_object_agg_unique json_object_agg_unique_strict
	jsonb_agg jsonb_agg_strict jsonb_object_agg jsonb_object_agg_strict jsonb_object_agg_unique jsonb_object_agg_unique_strict
	json_populate_record json_populate_recordset json_to_record json_to_recordset
	jsonb_populate_record jsonb_populate_record_valid jsonb_populate_recordset jsonb_to_record jsonb_to_recordset
	jsonb_path_exists_tz jsonb_path_match_tz jsonb_path_query_tz jsonb_path_query_array_tz jsonb_path_query_first_tz
	to_tsvector json_to_tsvector jsonb_to_tsvector to_tsquery plainto_tsquery phraseto_tsquery websearch_to_tsquery ts_headline get_current_ts_config
	current_setting set_config current_database current_schema current_schemas current_user session_user system_user getpgusername
	getdatabaseencoding pg_client_encoding inet_client_addr inet_client_port inet_server_addr inet_server_port
	pg_has_role has_any_column_privilege has_column_privilege has_database_privilege has_function_privilege has_schema_privilege
	has_sequence_privilege has_table_privilege has_type_privilege row_security_active pg_advisory_unlock_all`)

// recoveryFailures are the functions with FailsInRecovery. Some are not declared VOLATILE.
var recoveryFailures = strings.Fields(`pg_notify pg_logical_emit_message pg_current_xact_id txid_current
	pg_current_wal_lsn pg_current_wal_insert_lsn pg_current_wal_flush_lsn pg_walfile_name pg_walfile_name_offset`)

// objectNameTypes holds the reg* types whose values are OIDs of one server. Those of text search serve as names in ordinary queries.
var objectNameTypes = map[string]uint32{
	"regproc": 24, "regprocedure": 2202, "regoper": 2203, "regoperator": 2204, "regclass": 2205, "regtype": 2206,
	"regnamespace": 4089, "regrole": 4096, "regcollation": 4191,
	"_regproc": 1008, "_regprocedure": 2207, "_regoper": 2208, "_regoperator": 2209, "_regclass": 2210, "_regtype": 2211,
	"_regnamespace": 4090, "_regrole": 4097, "_regcollation": 4192,
}

// portableSettings completes the parameters of portableSettingsSQL. SHOW TIME ZONE and SHOW SESSION AUTHORIZATION read as their first word.
var portableSettings = strings.Fields("role session_authorization session time application_name server_encoding integer_datetimes max_identifier_length")

const portableSettingsSQL = "SELECT name FROM pg_settings WHERE slipstream.is_followed_server_setting(name, context, category)"

// builtinFunctionsSQL includes the functions with which the store replaces some of PostgreSQL's.
const builtinFunctionsSQL = `
	SELECT oid, proname::text, provolatile::text, ` + acceptsOneArgumentSQL + `, prorettype || proargtypes::oid[],
		oid IN (SELECT oprcode::oid FROM pg_operator WHERE oid < 16384 UNION ALL SELECT castfunc FROM pg_cast WHERE oid < 16384)
	FROM pg_proc WHERE oid < 16384`

// acceptsOneArgumentSQL omits a function of the type internal, such as system, which no expression can call.
const acceptsOneArgumentSQL = "pronargs > 0 AND pronargs - pronargdefaults <= 1 AND proargtypes[0] <> 'internal'::regtype"

const builtinRelationsSQL = "SELECT relname::text FROM pg_class WHERE relnamespace = to_regnamespace($1) AND relkind IN ('r', 'v')"

// builtins is the part of the allowlist that no schema change alters.
type builtins struct {
	table    Table
	settings map[statement.Reference]bool
	// informationSchema has the names of that schema's relations. Users' tables often have them too, so table has only the schema's own name.
	informationSchema Table
}

func (b *builtins) getSettingNeeds(reference statement.Reference) Needs {
	if reference.GetUse() == statement.UseSetting && !b.settings[reference] {
		return DescribesServer
	}
	return 0
}

func loadBuiltins(ctx context.Context, conn *pgx.Conn, runsSQL func(functionName string) bool) (*builtins, error) {
	b := &builtins{settings: map[statement.Reference]bool{}, informationSchema: Table{}, table: Table{
		statement.MarkCommand: MayWrite, statement.MarkServerValue: DescribesServer, statement.MarkPosition: ReadsPosition,
		rowLocationReference: ReadsRowLocation, tableOIDReference: DescribesServer, informationSchemaReference: DescribesServer,
		// No check of its argument precedes this form.
		statement.MakeReference(statement.UseField, "current_setting"): DescribesServer,
	}}
	for name, oid := range objectNameTypes {
		b.table[statement.MakeReference(statement.UseName, name)], b.table[statement.MakeOIDReference(oid)] = DescribesServer, DescribesServer
	}
	for schema, table := range map[string]Table{"pg_catalog": b.table, "information_schema": b.informationSchema} {
		relationNames, err := queryNames(ctx, conn, builtinRelationsSQL, schema)
		if err != nil {
			return nil, err
		}
		for _, name := range relationNames {
			table[statement.MakeReference(statement.UseName, name)] = DescribesServer
		}
	}
	settingNames, err := queryNames(ctx, conn, portableSettingsSQL)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Concat(settingNames, portableSettings) {
		b.settings[statement.MakeReference(statement.UseSetting, name)] = true
	}
	var function builtinFunction
	rows, _ := conn.Query(ctx, builtinFunctionsSQL) // ForEachRow returns the error.
	_, err = pgx.ForEachRow(rows, []any{&function.oid, &function.name, &function.volatility, &function.acceptsOneArgument,
		&function.typeOIDs, &function.isOperatorOrCast}, func() error {
		b.addFunction(&function, runsSQL(function.name))
		return nil
	})
	return b, err
}

var (
	rowLocationReference       = statement.MakeReference(statement.UseName, "ctid")
	tableOIDReference          = statement.MakeReference(statement.UseName, "tableoid")
	informationSchemaReference = statement.MakeReference(statement.UseName, "information_schema")
)

func queryNames(ctx context.Context, conn *pgx.Conn, sql string, arguments ...any) ([]string, error) {
	rows, _ := conn.Query(ctx, sql, arguments...) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// builtinFunction is a row of builtinFunctionsSQL.
type builtinFunction struct {
	oid                                  uint32
	name, volatility                     string
	typeOIDs                             []uint32
	acceptsOneArgument, isOperatorOrCast bool
}

func (b *builtins) addFunction(function *builtinFunction, runsSQL bool) {
	hasObjectNames := slices.ContainsFunc(function.typeOIDs, isObjectNameType)
	var needs Needs
	switch {
	case function.name == "inet_client_addr":
		needs = ReadsClientAddress
	case slices.Contains(portableFunctions, function.name):
		if slices.Contains(function.typeOIDs, pgtype.OIDOID) { // Only a stored tree shows this overload of a function for privileges.
			b.table[statement.MakeOIDReference(function.oid)] = DescribesServer
		}
		return
	case slices.Contains(recoveryFailures, function.name):
		needs = MayWrite | FailsInRecovery
	case function.volatility == "v", runsSQL:
		needs = MayWrite
	case hasObjectNames, function.volatility == "s" && !function.isOperatorOrCast:
		needs = DescribesServer
	default:
		return
	}
	b.table[statement.MakeOIDReference(function.oid)] = needs
	b.table[statement.MakeReference(statement.UseCall, function.name)] |= needs
	if function.acceptsOneArgument {
		b.table[statement.MakeReference(statement.UseField, function.name)] |= needs
	}
}

func isObjectNameType(oid uint32) bool {
	for _, typeOID := range objectNameTypes {
		if typeOID == oid {
			return true
		}
	}
	return false
}
