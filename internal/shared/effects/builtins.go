package effects

import (
	"path"
	"strings"
)

// builtinFlags lists PostgreSQL's own functions that have effects, and every
// volatile one. Those in argumentsMatter get more from their arguments.
var builtinFlags = byName(map[Flags]string{
	0: `amvalidate array_sample array_shuffle bernoulli clock_timestamp gen_random_uuid
		pg_partition_ancestors pg_partition_tree pg_sleep pg_sleep_for pg_sleep_until random random_normal
		system timeofday uuidv4 uuidv7 suppress_redundant_updates_trigger tsvector_update_trigger
		tsvector_update_trigger_column unique_key_recheck set_config nextval setval pg_logical_emit_message
		query_to_xml query_to_xml_and_xmlschema query_to_xmlschema ts_rewrite ts_stat pg_get_wait_events
		pg_get_wal_resource_managers`,

	TransactionTime: `now transaction_timestamp age`,

	PrimaryOnly | ReadsSequence: `currval lastval`,

	PrimaryOnly | TransactionTime: `pg_current_snapshot pg_current_xact_id_if_assigned pg_export_snapshot
		txid_current_if_assigned txid_current_snapshot`,

	PrimaryOnly | TransactionTime | SeesTimeout | lists: `pg_show_all_settings`,

	PrimaryOnly: `system_user current_query currtid2 inet_client_addr inet_client_port inet_server_addr inet_server_port
		pg_is_in_recovery pg_is_other_temp_schema mxid_age pg_available_extension_versions
		pg_available_extensions pg_available_wal_summaries pg_backend_pid pg_blocking_pids pg_collation_actual_version
		pg_conf_load_time pg_config pg_control_checkpoint pg_control_init pg_control_recovery pg_control_system
		pg_current_logfile pg_current_wal_flush_lsn pg_current_wal_insert_lsn pg_current_wal_lsn pg_cursor
		pg_database_collation_actual_version pg_database_size pg_extension_update_paths pg_get_aios
		pg_get_backend_memory_contexts pg_get_loaded_modules pg_get_multixact_members pg_get_replication_slots
		pg_get_sequence_data pg_get_shmem_allocations pg_get_shmem_allocations_numa pg_get_wal_replay_pause_state
		pg_get_wal_summarizer_state pg_hba_file_rules pg_ident_file_mappings pg_indexes_size pg_is_wal_replay_paused
		pg_isolation_test_session_is_blocked pg_jit_available pg_last_committed_xact pg_last_wal_receive_lsn
		pg_last_wal_replay_lsn pg_last_xact_replay_timestamp pg_listening_channels pg_lock_status
		pg_ls_archive_statusdir pg_ls_dir pg_ls_logdir pg_ls_logicalmapdir pg_ls_logicalsnapdir pg_ls_replslotdir
		pg_ls_summariesdir pg_ls_tmpdir pg_ls_waldir pg_my_temp_schema pg_notification_queue_usage pg_numa_available
		pg_postmaster_start_time pg_prepared_statement pg_prepared_xact pg_read_binary_file pg_read_file
		pg_read_file_old pg_relation_size pg_replication_origin_oid pg_replication_origin_progress
		pg_replication_origin_session_is_setup pg_replication_origin_session_progress pg_safe_snapshot_blocking_pids
		pg_sequence_last_value pg_show_all_file_settings pg_show_replication_origin_status pg_table_size
		pg_tablespace_databases pg_tablespace_location pg_tablespace_size pg_total_relation_size
		pg_wal_summary_contents pg_walfile_name pg_walfile_name_offset pg_xact_commit_timestamp
		pg_xact_commit_timestamp_origin pg_xact_status txid_status lo_close lo_lseek lo_lseek64 lo_tell lo_tell64`,

	// Like a user's code, these read a table that the statement has not locked beforehand.
	leans | runsCode:               `lo_get`,
	PrimaryOnly | leans | runsCode: `loread`,

	writes | leans: `lo_open`, // later reads go by its snapshot

	writes: `txid_current pg_current_xact_id lo_creat lo_create lo_from_bytea lo_put lo_truncate
		lo_truncate64 lo_unlink lowrite brin_desummarize_range
		brin_summarize_new_values brin_summarize_range gin_clean_pending_list pg_clear_attribute_stats
		pg_clear_relation_stats pg_restore_attribute_stats pg_restore_relation_stats pg_import_system_collations
		pg_extension_config_dump pg_nextoid pg_replication_origin_create pg_replication_origin_drop
		cursor_to_xml cursor_to_xmlschema`,

	writes | Locks: `pg_advisory_xact_lock pg_advisory_xact_lock_shared pg_try_advisory_xact_lock pg_try_advisory_xact_lock_shared`,

	writes | ForceMarker: `pg_notify`,

	writes | Holds | Acquires | SessionLock: `pg_advisory_lock pg_advisory_lock_shared pg_try_advisory_lock pg_try_advisory_lock_shared`,

	writes | Holds | SessionLock: `pg_advisory_unlock pg_advisory_unlock_shared pg_advisory_unlock_all`,

	// These read relations that are only named when they run, foreign ones too.
	outside | Unlogged | ReadsAnySetting | TransactionTime: `table_to_xml table_to_xml_and_xmlschema schema_to_xml
		schema_to_xml_and_xmlschema database_to_xml database_to_xml_and_xmlschema`,

	outside | Exposes: `pg_cancel_backend pg_terminate_backend`,

	outside | Decodes: `pg_logical_slot_get_binary_changes pg_logical_slot_get_changes
		pg_logical_slot_peek_binary_changes pg_logical_slot_peek_changes`,

	outside: `lo_export lo_import pg_create_restore_point
		pg_drop_replication_slot pg_log_backend_memory_contexts pg_log_standby_snapshot
		pg_promote pg_reload_conf pg_replication_origin_advance
		pg_replication_slot_advance pg_rotate_logfile pg_rotate_logfile_old pg_switch_wal pg_sync_replication_slots
		pg_wal_replay_pause pg_wal_replay_resume`,

	// A slot can be temporary, and then it belongs to the session.
	outside | Opaque: `pg_backup_start pg_backup_stop pg_copy_logical_replication_slot pg_copy_physical_replication_slot
		pg_create_logical_replication_slot pg_create_physical_replication_slot pg_replication_origin_session_reset
		pg_replication_origin_session_setup pg_replication_origin_xact_reset pg_replication_origin_xact_setup`,

	opaque: `setseed`,
})

// byName inverts lists of names.
func byName[T comparable](lists map[T]string) map[string]T {
	inverse := map[string]T{}
	for value, names := range lists {
		for name := range strings.FieldsSeq(names) {
			inverse[name] = value
		}
	}
	return inverse
}

// builtinEffects gives the effects of one of PostgreSQL's own functions. A
// volatile one that is not listed may be new, so it is not understood.
func builtinEffects(name string, volatile bool) Flags {
	if flags, listed := builtinFlags[name]; listed {
		return flags | hiddenInCall(name)
	}
	switch {
	case strings.HasPrefix(name, "pg_stat_reset"):
		return outside | hiddenInCall(name)
	case strings.HasPrefix(name, "pg_stat_"):
		return PrimaryOnly | TransactionTime | hiddenInCall(name)
	case builtinInputs[name] == catalogRows:
		return leans | hiddenInCall(name)
	case volatile:
		return Unknown
	}
	return 0
}

// replicatedViews are the system views that show only the catalog's tables. The
// others show the state of a server or a session.
var replicatedViews = setOf(`pg_group pg_indexes pg_matviews pg_policies pg_publication_tables pg_roles pg_rules
	pg_seclabels pg_shadow pg_tables pg_timezone_abbrevs pg_timezone_names pg_user pg_user_mappings pg_views`)

// libraryFlags gives the effects of the C functions in well-known libraries.
var libraryFlags = byName(map[Flags]string{
	0: `_int address_standardizer bloom btree_gin btree_gist citext cube dict_int dict_snowball dict_xsyn
		earthdistance fuzzystrmatch hll hstore insert_username ip4r isn ltree pg_bigm pg_trgm pg_uuidv7
		pgcrypto pgxml plpgsql postgis postgis_raster postgis_sfcgal rum seg semver tablefunc tsm_system_rows
		tsm_system_time unaccent uuid-ossp vector`,
	PrimaryOnly | TransactionTime: `amcheck auto_explain old_snapshot pageinspect pg_buffercache pg_freespacemap
		pg_logicalinspect pg_visibility pg_walinspect pgrowlocks pgstattuple sslinfo`,
	PrimaryOnly | TransactionTime | ServerUse.hidden(): `pg_stat_statements`,

	TransactionTime:                          `moddatetime`,
	writes:                                   `lo pg_prewarm`,
	writes | ForceMarker | Notifies.hidden(): `tcn`,
	outside:                                  `adminpack dblink file_fdw pg_surgery postgres_fdw`,
	Unknown:                                  `plperl plpython3 pltcl`,
	anyWrite:                                 `autoinc postgis_topology refint`,
})

// upkeepLibraries have functions that reach beyond the transaction only to the server's own caches, maps and counters.
// A wrapper's reach further only for a foreign table, which counts by itself.
var upkeepLibraries = setOf(`pg_stat_statements pg_buffercache pg_visibility file_fdw postgres_fdw`)

// symbolFlags lists the functions of those libraries that do more than the rest,
// by their C names.
var symbolFlags = byName(map[Flags]string{
	outside | Opaque: `dblink_connect dblink_disconnect`,
	outside: `pg_stat_statements_reset pg_stat_statements_reset_1_7 pg_stat_statements_reset_1_11
		pg_truncate_visibility_map pg_buffercache_evict pg_buffercache_evict_all pg_buffercache_evict_relation`,
	opaque:    `accept_weak_input check_foreign_key`, // refint keeps its first plan, with that row's values, for the life of the process
	notProven: `connectby_text connectby_text_serial xpath_table`,
})

// librarySettings gives the prefixes of a library's settings where they differ from its name.
var librarySettings = map[string][]string{"vector": {"hnsw", "ivfflat"}, "postgis_raster": {"postgis"}, "postgis_sfcgal": {"postgis"}}

// libraryName turns "$libdir/postgis-3" into "postgis".
func libraryName(file string) string {
	name := strings.TrimSuffix(path.Base(strings.Trim(file, `" `)), ".so")
	if bare := strings.TrimRight(name, "0123456789."); strings.HasSuffix(bare, "-") {
		return strings.TrimSuffix(bare, "-")
	}
	return name
}
