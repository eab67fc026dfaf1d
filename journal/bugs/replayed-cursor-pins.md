# A small held cursor that was declared in a failover pinned its session

Status: fixed
Cases: `cursor_declared_in_a_failover_pins`

**Found by** a reviewer of the code, a model. The next switchover ended the session.

**Cause.** Every replay has parameters to report, and that was taken for a change of them. For the same reason a replay wrote no copy of a notification that was not ASCII.

**Fix.** Both compare them with what the client has been told. That costs nothing.

**Test.** `test/known/fixed/cursor_declared_in_a_failover_pins.py`.
