package probe

import "strings"

// Scrolls tells whether the cursor that the text $1 names may go backward, which its plan decides if its DECLARE has not.
// It also gives each of OutputSettings.
var Scrolls = Qualified(`select is_scrollable, @current_setting('` + strings.Join(OutputSettings, `'), @current_setting('`) + `') from @pg_cursor() where name = $1`)

// OutputSettings are those that shape the text of the common types.
var OutputSettings = []string{"extra_float_digits", "bytea_output", "datestyle", "timezone", "intervalstyle"}
