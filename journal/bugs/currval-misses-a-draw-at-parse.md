# currval misses a value that was drawn while a statement was parsed

Status: open
Cases: `currval_misses_draw_at_parse`

**Found by** the tester of clients, a model. After a Parse of `SELECT '(1)'::pair`, where a field's domain calls `nextval` in its check, `currval` gave the value before.

**Cause.** The server reads a composite literal as it parses it, and runs the checks of its domains then. The proxy notes draws where a statement is executed, so it does not read the sequence after a request that only prepares one. Each later Parse on another backend draws again.

**Why it stays.** Every Parse, the proxy's own repeats too, would have to count as a run of the statement, with its marker and its replay. PostgreSQL itself assumes that a domain's check has no effects. No fix was built.

**Test.** An expected failure in `test/known`.
