# A cancel is lost while the primary's agent restarts

Status: open
Cases: `cancel_during_agent_restart`

**Found by** [the checker](../checker.md#after-the-last-fixes), once in 496,764 transactions. The statement ran on, and was acknowledged.

**Cause.** The proxy has the server's agent send the signal. If that call fails, `Backend.signal` only logs it.

**Not tried.** Asking again while the same statement runs. The first signal may have been sent, and code that traps a cancel must get only one.

**Test.** An expected failure in `test/known`.
