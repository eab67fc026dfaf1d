# The later pieces of a split Query were read under new settings

Status: fixed
Cases: `split_query_lexing`, `split_query_encoding`, K15, D27

**Found by** a review of commit 3599dc4.

**Cause.** PostgreSQL reads a whole Query before it runs any of it. The proxy sends some in pieces, so a piece that changed `standard_conforming_strings` or `client_encoding` changed the meaning of the rest.

**Fix.** A piece that would be read differently gets 0A000. The cost is that such a Query must be sent as two: see [the differences](../../docs/compatibility.md#protocol).

**Test.** `TestAQueryThatChangesItsOwnReadingIsRefused` in `test/protocol`.
