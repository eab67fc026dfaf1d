package probe

// What a statement is lent, so that it can describe its session and not its backend. Each is JSON.
const (
	// TallySetting is the standbys' counters, as a control.Tally.
	TallySetting = "holdfast.tally"
	// StatementsSetting lists the session's prepared statements.
	StatementsSetting = "holdfast.statements"
	// ChannelsSetting lists the channels that it listens on.
	ChannelsSetting = "holdfast.channels"
	// StartupSetting has, by name, the settings of its startup packet: null, or the value if that has been changed since.
	StartupSetting = "holdfast.startup"
)

// StatisticsSetting is a client's to set. With "primary", statistics are that server's alone.
const StatisticsSetting = "holdfast.statistics"

// FlushCounters has a backend publish what it has counted, before its next ReadyForQuery.
const FlushCounters = `select pg_catalog.pg_stat_force_next_flush()`

// ResetsPrefix starts the name of a setting in which a statement lists, after commas, the OIDs that it has
// given to a function that resets counters. The function's name follows.
const ResetsPrefix = "holdfast.reset."

// Resets reads those of pg_stat_reset and of the functions for one table and one function.
// A client could make one up, so it counts only if its role may call the function.
var Resets = "select " + resets("pg_stat_reset", "") + ", " +
	resets("pg_stat_reset_single_table_counters", "@oid") + ", " + resets("pg_stat_reset_single_function_counters", "@oid")

func resets(function, argument string) string {
	return Qualified(`case when @has_function_privilege('@` + function + `(` + argument + `)', 'execute')
 then @concat(@current_setting('` + ResetsPrefix + function + `', true), @set_config('` + ResetsPrefix + function + `', '', true)) end`)
}

// Statements lists the statement named by the text $1, and those under clients' own names, between spaces. Each is its name and,
// if PREPARE has made it since that one, a colon and its text. Both are in the client's encoding, and in hex.
var Statements = Qualified(`select @string_agg(@concat_ws(':', @encode(@convert_to(name, @pg_client_encoding()), 'hex'),
  case when from_sql and (prepare_time >= (select prepare_time from @pg_prepared_statement() where name = $1)) is not false
   then @encode(@convert_to(statement, @pg_client_encoding()), 'hex') end), ' ')
 from @pg_prepared_statement() where name = $1 or not @starts_with(name, 'holdfast.')`)
