# lastval gave the id of an older insert

Status: fixed
Cases: `lastval_is_an_older_insert`, `lastval_after_a_tenants_function`

**Found by** a reviewer of the code, a model. After an insert of `'bob@acme.com'`, beside a schema `acme` with a table of the same name, `lastval()` gave another table's id.

**Cause.** Of sequences that share a name, the proxy guessed the one that was drawn on by searching the raw text for a schema. It read that one's `currval` together with `lastval`, and took the error of a wrong guess to mean that neither had changed.

**Fix.** After any guess, `lastval` is read by itself. The guess goes by the statement's tokens and knows the default path. It never leaves out a sequence of which the session has a value, so a wrong one costs only a 55000 from `currval`.
`lastval` is also read after a C trigger of an unknown library, and after a read that a temporary view may have caught.

**Cost.** One more pipelined statement after an insert into a table with namesakes.

**Test.** "a namesake's schema in a constant, a comment or a source" of `TestStateIsReadBackOrItsUseFails` in `test/protocol`, and `TestRandomChangesThatNoTextShows`.
