package effects

import (
	"reflect"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// This file lists the syntax and the built-in functions of which it is known what a second run depends on.
// A write that uses any other is never replayed. Tests hold the lists against the parser's nodes and pg_proc.

// byChance is the flags of something that nothing vouches for.
const byChance = leans | wavers

// queryNodes are the parts of a query that depend only on their own parts, or that walker.leaning accounts for.
var queryNodes = setOf(`Node List String Integer Float Boolean BitString
	A_ArrayExpr A_Const A_Expr A_Indices A_Indirection A_Star Alias BoolExpr BooleanTest CTECycleClause CTESearchClause CaseExpr CaseWhen
	CoalesceExpr CollateClause ColumnDef ColumnRef CommonTableExpr DefElem FuncCall GroupingFunc GroupingSet IndexElem InferClause
	IntoClause JoinExpr JsonAggConstructor JsonArgument JsonArrayAgg JsonArrayConstructor JsonArrayQueryConstructor JsonBehavior JsonFormat
	JsonFuncExpr JsonIsPredicate JsonKeyValue JsonObjectAgg JsonObjectConstructor JsonOutput JsonParseExpr JsonReturning JsonScalarExpr
	JsonSerializeExpr JsonTable JsonTableColumn JsonTablePathSpec JsonValueExpr LockingClause MergeSupportFunc MergeWhenClause MinMaxExpr
	MultiAssignRef NamedArgExpr NullTest OnConflictClause ParamRef RangeFunction RangeSubselect RangeTableFunc RangeTableFuncCol RangeVar
	ResTarget RowExpr SQLValueFunction SetToDefault SortBy SubLink TypeCast TypeName WindowDef WithClause XmlExpr XmlSerialize
	CallStmt CreateTableAsStmt DeclareCursorStmt DeleteStmt ExecuteStmt ExplainStmt InsertStmt MergeStmt ReturnStmt SelectStmt UpdateStmt`)

// commandNodes are the other statements. Each acts on the session alone, or on objects that it locks, or is found out by
// seeksObjects or namesUnfollowed. Any query that one runs is a stored one, which counts by itself.
var commandNodes = setOf(`ClosePortalStmt DeallocateStmt DiscardStmt DoStmt FetchStmt ListenStmt LoadStmt NotifyStmt RefreshMatViewStmt TransactionStmt
	TruncateStmt UnlistenStmt VacuumStmt VariableSetStmt VariableShowStmt
	AlterCollationStmt AlterDefaultPrivilegesStmt AlterDomainStmt AlterEnumStmt AlterEventTrigStmt AlterExtensionContentsStmt AlterExtensionStmt
	AlterFdwStmt AlterForeignServerStmt AlterFunctionStmt AlterObjectDependsStmt AlterObjectSchemaStmt AlterOpFamilyStmt AlterOperatorStmt
	AlterOwnerStmt AlterPolicyStmt AlterPublicationStmt AlterSeqStmt AlterStatsStmt AlterTSConfigurationStmt AlterTSDictionaryStmt
	AlterTableMoveAllStmt AlterTableSpaceOptionsStmt AlterTableStmt AlterTypeStmt AlterUserMappingStmt CommentStmt CompositeTypeStmt CreateAmStmt
	CreateCastStmt CreateConversionStmt CreateDomainStmt CreateEnumStmt CreateEventTrigStmt CreateExtensionStmt CreateFdwStmt
	CreateForeignServerStmt CreateFunctionStmt CreateOpClassStmt CreateOpFamilyStmt CreatePLangStmt CreatePolicyStmt CreatePublicationStmt
	CreateRangeStmt CreateSchemaStmt CreateSeqStmt CreateStatsStmt CreateStmt CreateTransformStmt CreateTrigStmt CreateUserMappingStmt DefineStmt
	DropOwnedStmt DropStmt DropUserMappingStmt GrantStmt IndexStmt ReassignOwnedStmt RenameStmt RuleStmt SecLabelStmt ViewStmt`)

// nodeKind names the type of a pointer in a parse tree.
func nodeKind(node any) string { return reflect.TypeOf(node).Elem().Name() }

func isKnownCommand(tree *pg.Node) (known bool) {
	eachChild(tree, func(node any) { known = commandNodes[nodeKind(node)] })
	return known
}

// input is what a function of PostgreSQL's that is not IMMUTABLE goes by, beside its arguments.
type input uint8

const (
	// serverState is anything that can change without a commit, or differ between servers.
	serverState input = iota
	// sessionState is the settings, the role and whatever else a replay restores or compares.
	sessionState
	// freshValue is made anew by each run, as the time is. A write may store one, but must not choose rows by it.
	freshValue
	// newName is such a value that only the transaction's own rows can have.
	newName
	// followedNames are those whose changes a Redefinition sees.
	followedNames
	// catalogRows is any other content of the catalog.
	catalogRows
	// largeObjects is their data.
	largeObjects
)

var builtinInputs = byName(map[input]string{
	sessionState: `anyarray_out anyarray_send anycompatiblearray_out anycompatiblearray_send anycompatiblemultirange_in anycompatiblemultirange_out
		anycompatiblerange_in anycompatiblerange_out anyenum_out anymultirange_in anymultirange_out anyrange_in anyrange_out anytextcat
		array_out array_send array_to_json array_to_string bernoulli bpcharsend brin_bloom_summary_send brin_minmax_multi_summary_send cash_in cash_out
		concat concat_ws convert convert_from convert_to cstring_send current_database current_setting current_user
		date date_add date_cmp_timestamptz date_eq_timestamptz date_ge_timestamptz date_gt_timestamptz date_in date_le_timestamptz
		date_lt_timestamptz date_ne_timestamptz date_out date_part date_subtract date_trunc extract format generate_series get_current_ts_config
		getdatabaseencoding getpgusername in_range interval_in interval_out interval_pl_timestamptz
		json_agg json_agg_strict json_build_array json_build_object json_object_agg json_object_agg_strict json_object_agg_unique
		json_object_agg_unique_strict json_populate_record json_populate_recordset json_to_record json_to_recordset json_to_tsvector
		jsonb_agg jsonb_agg_strict jsonb_build_array jsonb_build_object jsonb_path_exists_tz jsonb_path_match_tz jsonb_path_query_array_tz
		jsonb_path_query_first_tz jsonb_path_query_tz jsonb_populate_record jsonb_populate_recordset jsonb_to_record jsonb_to_recordset
		jsonb_to_tsvector length make_timestamptz money multirange_out multirange_send namesend numeric overlaps
		pg_advisory_lock pg_advisory_lock_shared pg_advisory_unlock pg_advisory_unlock_all pg_advisory_unlock_shared pg_advisory_xact_lock
		pg_advisory_xact_lock_shared pg_try_advisory_lock pg_try_advisory_lock_shared pg_try_advisory_xact_lock pg_try_advisory_xact_lock_shared
		pg_char_to_encoding pg_client_encoding pg_column_compression pg_column_size pg_dependencies_send pg_encoding_to_char
		pg_event_trigger_ddl_commands pg_event_trigger_dropped_objects pg_event_trigger_table_rewrite_oid pg_event_trigger_table_rewrite_reason
		pg_is_in_recovery pg_logical_emit_message pg_mcv_list_items pg_mcv_list_send pg_ndistinct_send pg_node_tree_send pg_notify
		pg_options_to_table pg_sleep pg_sleep_for pg_sleep_until pg_split_walfile_name pg_trigger_depth phraseto_tsquery plainto_tsquery
		query_to_xml query_to_xml_and_xmlschema query_to_xmlschema quote_literal quote_nullable range_out range_send record_out record_send
		row_to_json session_user set_config setval suppress_redundant_updates_trigger system system_user textanycat textsend time time_in
		timestamp timestamp_cmp_timestamptz timestamp_eq_timestamptz timestamp_ge_timestamptz timestamp_gt_timestamptz timestamp_in
		timestamp_le_timestamptz timestamp_lt_timestamptz timestamp_ne_timestamptz timestamp_out timestamptz timestamptz_cmp_date
		timestamptz_cmp_timestamp timestamptz_eq_date timestamptz_eq_timestamp timestamptz_ge_date timestamptz_ge_timestamp timestamptz_gt_date
		timestamptz_gt_timestamp timestamptz_in timestamptz_le_date timestamptz_le_timestamp timestamptz_lt_date timestamptz_lt_timestamp
		timestamptz_mi_interval timestamptz_ne_date timestamptz_ne_timestamp timestamptz_out timestamptz_pl_interval timetz timetz_in timezone
		to_char to_date to_json to_jsonb to_number to_timestamp to_tsquery to_tsvector ts_debug ts_headline ts_match_tq ts_match_tt ts_rewrite
		ts_stat tsvector_update_trigger tsvector_update_trigger_column unique_key_recheck varcharsend websearch_to_tsquery
		xml xml_in xml_is_well_formed xml_send`,

	freshValue: `age array_sample array_shuffle clock_timestamp current_query currval gen_random_uuid inet_client_addr inet_client_port
		lastval now pg_backend_pid pg_current_xact_id_if_assigned random random_normal statement_timestamp timeofday transaction_timestamp
		txid_current_if_assigned uuidv4 uuidv7 version`,

	newName: `lo_creat lo_create lo_from_bytea nextval pg_current_xact_id txid_current`,

	followedNames: `aclexplode aclitemin aclitemout array_in current_schema current_schemas domain_in enum_first enum_in enum_last enum_out
		enum_range enum_send format_type jsonb_populate_record_valid multirange_in oidvectortypes pg_basetype pg_collation_for pg_has_role
		pg_input_error_info pg_input_is_valid pg_typeof range_in record_in regclass regclassin regclassout regcollationin regcollationout
		regconfigin regconfigout regdictionaryin regdictionaryout regnamespacein regnamespaceout regoperatorin regoperatorout regoperin regoperout
		regprocedurein regprocedureout regprocin regprocout regrolein regroleout regtypein regtypeout to_regclass to_regcollation to_regnamespace
		to_regoper to_regoperator to_regproc to_regprocedure to_regrole to_regtype to_regtypemod ts_parse ts_token_type`,

	catalogRows: `_pg_index_position col_description database_to_xmlschema has_any_column_privilege has_column_privilege has_database_privilege
		has_foreign_data_wrapper_privilege has_function_privilege has_language_privilege has_largeobject_privilege has_parameter_privilege
		has_schema_privilege has_sequence_privilege has_server_privilege has_table_privilege has_tablespace_privilege has_type_privilege
		obj_description pg_collation_is_visible pg_column_is_updatable pg_conversion_is_visible pg_describe_object pg_function_is_visible pg_get_acl
		pg_get_catalog_foreign_keys pg_get_constraintdef pg_get_expr pg_get_function_arg_default pg_get_function_arguments
		pg_get_function_identity_arguments pg_get_function_result pg_get_function_sqlbody pg_get_functiondef pg_get_indexdef pg_get_keywords
		pg_get_object_address pg_get_partition_constraintdef pg_get_partkeydef pg_get_publication_tables pg_get_replica_identity_index
		pg_get_ruledef pg_get_serial_sequence pg_get_statisticsobjdef pg_get_statisticsobjdef_columns pg_get_statisticsobjdef_expressions
		pg_get_triggerdef pg_get_userbyid pg_get_viewdef pg_identify_object pg_identify_object_as_address pg_index_column_has_property
		pg_index_has_property pg_indexam_has_property pg_opclass_is_visible pg_operator_is_visible pg_opfamily_is_visible pg_partition_ancestors
		pg_partition_root pg_partition_tree pg_relation_is_publishable pg_relation_is_updatable pg_sequence_parameters
		pg_statistics_obj_is_visible pg_table_is_visible pg_ts_config_is_visible pg_ts_dict_is_visible pg_ts_parser_is_visible
		pg_ts_template_is_visible pg_type_is_visible row_security_active schema_to_xmlschema shobj_description table_to_xmlschema`,

	// Those that read have leans among their builtinFlags, or need a descriptor from lo_open, which has.
	largeObjects: `lo_close lo_get lo_lseek lo_lseek64 lo_open lo_put lo_tell lo_tell64 lo_truncate lo_truncate64 lo_unlink loread lowrite`,

	// So do all others in builtinFlags, and all that begin with pg_stat_.
	serverState: `fmgr_c_validator fmgr_internal_validator fmgr_sql_validator pg_column_toast_chunk_id pg_filenode_relation pg_relation_filenode
		pg_relation_filepath pg_settings_get_flags pg_timezone_abbrevs pg_timezone_abbrevs_abbrevs pg_timezone_abbrevs_zone pg_timezone_names`,
})

// inputOf also tells whether any list has the function. If none has, it is IMMUTABLE or new.
func inputOf(function string) (_ input, listed bool) {
	in, listed := builtinInputs[function]
	_, acts := builtinFlags[function]
	return in, listed || acts || strings.HasPrefix(function, "pg_stat_")
}

// inputFlags gives what a write rests on for using one of PostgreSQL's functions, wherever it does.
// One that is volatile and unlisted, or that acts outside the transaction, bars a replay by its other flags.
func inputFlags(function string, stable bool) Flags {
	switch in, listed := inputOf(function); {
	case in == catalogRows:
		return leans
	case in == serverState && (listed || stable) && builtinFlags[function]&Outside == 0:
		return byChance
	}
	return 0
}

// isFresh reports whether one of PostgreSQL's functions may give another value for the same arguments and data.
func isFresh(function string) bool { return builtinInputs[function] == freshValue }

// triesLock reports whether the result of one tells of others' locks. No replay runs a statement that took a session lock.
func triesLock(function string) bool { return strings.HasPrefix(function, "pg_try_advisory_xact") }

// setFunctions are those of PostgreSQL's that return sets, but for those that go by catalogRows or serverState.
var setFunctions = setOf(`_pg_expandarray aclexplode generate_series generate_subscripts json_array_elements json_array_elements_text json_each
	json_each_text json_object_keys json_populate_recordset json_to_recordset jsonb_array_elements jsonb_array_elements_text jsonb_each
	jsonb_each_text jsonb_object_keys jsonb_path_query jsonb_path_query_tz jsonb_populate_recordset jsonb_to_recordset
	pg_event_trigger_ddl_commands pg_event_trigger_dropped_objects pg_mcv_list_items pg_options_to_table pg_snapshot_xip regexp_matches
	regexp_split_to_table string_to_table ts_debug ts_parse ts_stat ts_token_type txid_snapshot_xip unnest`)
