# A statement's name is not found after a change of client_encoding

Status: open
Cases: `statement_name_after_new_encoding`

**Found by** a tester, a model. A UTF8 session prepared `"pé"` and changed to LATIN1, and `EXECUTE "pé"` got 26000.

**Cause.** The server converts a name to the database's encoding. The proxy keeps the bytes that the client sent, and the same name now has others.

**Why it stays.** The proxy has no conversion tables, and answers for names without a backend. It would have to ask a server to convert each such name, in every message that can carry one. This was argued and not built.

**Test.** An expected failure in `test/known`.
