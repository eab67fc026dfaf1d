package probe

// Scrolls tells whether the cursor that the text $1 names may go backward. Its plan decides that if its DECLARE has not.
var Scrolls = Qualified(`select is_scrollable from @pg_cursors where name = $1`)
