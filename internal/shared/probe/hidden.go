package probe

// These go ahead of and behind free text, whose commands no analysis has seen.
var (
	// Sow is setseed of the text $1, and gives one row.
	Sow = Qualified(`select @set_config('seed', $1, true)`)
	// Sample draws three values, in order.
	Sample = Qualified(`select @random(), @random(), @random()`)
	// Draw draws as many as the bigint $1 says, and gives one row.
	Draw = Qualified(`select @count(@random()) from (select @generate_series(1, $1)) draws`)

	// Modules lists, between spaces, the prefixes of the settings that the backend's libraries have defined.
	Modules = Qualified(`select @string_agg(distinct @split_part(name, '.', 1), ' ') from @pg_show_all_settings() where name operator(@~~) '%.%'`)

	// ModulesAndFiles adds the names of their files, which a server tells from PostgreSQL 18.
	ModulesAndFiles = Qualified(`select @concat_ws(' ', (` + Modules + `), (select @string_agg(file_name, ' ') from @pg_get_loaded_modules()))`)

	// Channels lists in hex, between spaces, those on which the backend listens.
	Channels = Qualified(`select @string_agg(@encode(@convert_to(name, @pg_client_encoding()), 'hex'), ' ') from @pg_listening_channels() name`)
)
