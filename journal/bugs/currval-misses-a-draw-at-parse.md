# currval misses a value that was drawn while a statement was parsed

Status: fixed
Cases: `currval_misses_draw_at_parse`

**Found by** the tester of clients, a model. After a Parse of `SELECT '(1)'::pair`, where a field's domain calls `nextval` in its check, `currval` gave the value before.

**Cause.** The server reads a composite literal as it parses it, and runs the checks of its domains then. The proxy notes draws where a statement is executed, so it does not read the sequence after a request that only prepares one. Each later Parse on another backend draws again.

**Fix.** The analysis tells whether a statement reaches a type whose check can draw. Any Parse or `PREPARE` of such a statement first clears the backend of other sessions' values, and the sequences are read back afterwards. Other statements pay nothing.
A Parse on another backend still draws again, which leaves a gap, and `currval` then gives that value.

**Test.** The script "draw by a domain's check as a literal is parsed" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
