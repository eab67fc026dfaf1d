package probe

import "strings"

// Facts is a set of things that the proxy asks of an open transaction. Any set takes one statement, whose columns come in this order.
type Facts uint16

const (
	// Invalidated is the SchemaCheck.
	Invalidated Facts = 1 << iota
	// Isolation is its level. Unlike SHOW, the statement takes the snapshot.
	Isolation
	// XID gives the transaction an xid, and reads it. Its end is then in the log, ahead of anything done with its locks.
	XID
	// XIDIfAssigned is NULL for a transaction that has changed and locked no row, whose commit then needs no marker.
	XIDIfAssigned
	// StartTime is now(), which a replay may have to keep.
	StartTime
	// LoadedAt is as LoadTime.
	LoadedAt
	// SettingsHash is that of the StoringSettings.
	SettingsHash
	// Snapshot says which commits the next statement sees, at the least.
	Snapshot
	// LastValue tells whether the user may read the sequence whose oid is $1, and then how far it has been drawn.
	LastValue
	// SequenceState is that sequence's file number, which a restart or an ALTER SEQUENCE changes, and its increment.
	SequenceState

	// AllFacts is the largest set.
	AllFacts = SequenceState<<1 - 1
)

// StoringSettings are those of PostgreSQL's own that decide what a statement stores. A reload can change them, and few are reported.
var StoringSettings = strings.Fields(`search_path timezone timezone_abbreviations datestyle intervalstyle default_text_search_config
	lc_monetary lc_numeric lc_time standard_conforming_strings array_nulls transform_null_equals extra_float_digits bytea_output xmlbinary xmloption
	quote_all_identifiers session_replication_role default_tablespace default_table_access_method`)

const mayReadSequence = `pg_catalog.has_sequence_privilege($1, 'usage, select')`

var factColumns = [...]string{
	invalidated,
	`pg_catalog.current_setting('transaction_isolation')`,
	`pg_catalog.pg_current_xact_id()`,
	`pg_catalog.pg_current_xact_id_if_assigned()`,
	`pg_catalog.now()`,
	`pg_catalog.pg_conf_load_time()`,
	`pg_catalog.hashtextextended(pg_catalog.concat_ws(';', pg_catalog.current_setting('` + strings.Join(StoringSettings, `'), pg_catalog.current_setting('`) + `')), 0)`,
	`pg_catalog.pg_current_snapshot()::pg_catalog.text`,
	mayReadSequence + `, case when ` + mayReadSequence + ` then pg_catalog.pg_sequence_last_value($1) end`,
	`pg_catalog.pg_relation_filenode($1), case when ` + mayReadSequence + ` then (pg_catalog.pg_sequence_parameters($1)).increment end`,
}

// Query returns the statement.
func (f Facts) Query() string {
	var columns []string
	for i, column := range factColumns {
		if f&(1<<i) != 0 {
			columns = append(columns, column)
		}
	}
	return "select " + strings.Join(columns, ", ")
}

// FactsIn returns the set whose Query a text is, or zero.
func FactsIn(text string) (f Facts) {
	for i, column := range factColumns {
		if strings.Contains(text, column) {
			f |= 1 << i
		}
	}
	if f == 0 || f.Query() != text {
		return 0
	}
	return f
}
