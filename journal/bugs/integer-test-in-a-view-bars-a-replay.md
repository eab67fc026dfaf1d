# A view's test of an integer barred a replay

Status: fixed
Cases: `integer_test_in_a_view_bars_a_replay`

**Found by** the tester of the proxy's fixes, a model. A block inserted a row with a serial id, and updated another through a view with `WHERE stock > 0`. At a failover it got 40001, although nothing else had run.

**Cause.** It was a cost of [following a view that ranks an id](fresh-value-chooses-rows.md). The reader of stored trees knew a column's type but not its default, so any integer might be an id.

**Fix.** That reader resolves a column to its table, and links the tree to a node that stands for ranking it. A view is not read again when its table gets a new default, so each analysis looks the column up.
One without a default that acts counts only if the transaction has written its table by more than constants and parameters: with a trigger, a rule, a call, a query or another column's value.
An equation of a column's text, as in `tenant_id::text = current_setting('app.tenant')`, ranks nothing.

**Cost.** None. A column of a view, of a subquery, or of a table with a parent, a child or a generated column still counts as an id.

**Test.** The case, and "a view ranks a plain number" and the three after it in `TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged`.
