# Closing a listener could report that it was closed already

Status: fixed
Cases: `TestServeReturnsWhenTheListeningIsOver`

**Found by** the test suite, once, at a load average of 350. No client was affected.

**Cause.** `Close` told the event loop first, and the loop could then close the socket before it did.

**Fix.** It tells the loop while it holds the listener's lock. That costs nothing.

**Test.** The case. Nothing forces its race, so it passed nearly always without the fix.
