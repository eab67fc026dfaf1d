# A view's test of an integer bars a replay

Status: open
Cases: `integer_test_in_a_view_bars_a_replay`

**Found by** the tester of the proxy's fixes, a model. A block inserts a row with a serial id, and updates another through a view with `WHERE stock > 0`. At a failover it gets 40001, although nothing else has run.

**Cause.** It is a cost of [following a view that ranks an id](fresh-value-chooses-rows.md). The reader of stored trees knows a column's type but not its default, so any integer may be an id.

**Fixed part.** A policy such as `tenant_id::text = current_setting('app.tenant')` was refused too. An equation of a column's text now ranks nothing.

**Left.** To resolve a stored tree's columns to their tables. That has not been built. A view is not read again when its table gets a new default, so each column would need a node of its own, and one that a trigger fills with an id must still count. Without the refusal a replay can change other rows, which is worse.

**Test.** "a view equates a number's text" of `TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged`. The open case is an expected failure.
