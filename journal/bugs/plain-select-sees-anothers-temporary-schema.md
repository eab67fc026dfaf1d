# A plain SELECT saw another session's temporary schema

Status: fixed
Cases: none

**Found by** the transcript `a-temporary-schema-is-not-shown-to-others`, once, on an overloaded machine.

**How it showed.** `select pg_my_temp_schema()` gave the empty schema that another session had left on the backend. So did `current_schemas(true)`. With one backend it does so every time, on e453cbd too.

**Cause.** A plain SELECT is read without the parser, and only the parser's walk noted these calls. The transcript passed whenever its askers happened to get another backend.

**Fix.** Such a call sends the text to the parser.

**Wrong guesses.** Starvation, a second attempt that counted as begun, and a schema that no flag had marked.

**Cost.** These statements are parsed once, and may need a new backend, as the manual already said.

**What the fix broke.** After a write, `schemaname IN (SELECT unnest(current_schemas(true)))` got 55000, where e453cbd answered. It now counts as the comparison that it is.
Other uses, such as `array_position`, are still refused there. `TestALookupByTheSearchPathShowsNoTemporarySchema` has both kinds.

**Tests.** `TestAPlainSelectIsNotShownAnothersTemporarySchema` has one backend. `TestPlainSelectsMissNothing` now compares these traits too.
