# A function named like a later keyword ran without its settings

Status: fixed
Cases: K17

**Found by** a review of commit 3599dc4. On PostgreSQL 15, a user's own `json_value()` did not get the custom setting that it read.

**Cause.** The parser has a later grammar, and saw its own syntax where the server saw a call.

**Fix.** Such words are [quoted before the text is parsed](../other-versions.md#words), if the server is older than the word. That costs one look-up for each word.

**Test.** `TestALaterKeywordIsAName` in `internal/effects`.
