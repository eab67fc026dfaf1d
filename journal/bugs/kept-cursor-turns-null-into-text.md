# A kept cursor turns an array's NULL into text

Status: fixed
Cases: `kept_cursor_turns_null_into_text`

**Found by** the tester of clients, a model. With `array_nulls = off`, a session changes its time zone and fetches arrays from a held cursor. NULL elements become the text `NULL`.

**Cause**, by reading: sendRows (internal/relay/cursorcopy.go) has a backend read the kept text back under the session's settings; mayCopyCursor does not know array_nulls.

**Fix.** `array_nulls` is on while such rows are bound. The backend itself holds the value to go back to, in a portal, so it does not matter where that came from.

**Cost.** Two more statements in the same round trip, only for rows with such an element.

**Test.** "a kept cursor's arrays without array_nulls" of `TestStateIsReadBackOrItsUseFails`.
