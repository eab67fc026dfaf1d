# A kept cursor turns an array's NULL into text

Status: open
Cases: `kept_cursor_turns_null_into_text`

**Found by** the tester of clients, a model. With `array_nulls = off`, a session changes its time zone and fetches arrays from a held cursor. NULL elements become the text `NULL`.

**Cause**, by reading: sendRows (internal/relay/cursorcopy.go) has a backend read the kept text back under the session's settings; mayCopyCursor does not know array_nulls.

**Fix.** None has been tried.

**Test.** The case, as an expected failure.
