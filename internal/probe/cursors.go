package probe

// Scrolls tells whether the cursor that the text $1 names may go backward, which its plan decides if its DECLARE has not.
// It also gives the setting by which floats are written.
var Scrolls = Qualified(`select is_scrollable, @current_setting('extra_float_digits') from @pg_cursor() where name = $1`)
