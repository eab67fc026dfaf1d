# A replay stored a constant where ROLLUP gives NULL

Status: fixed
Cases: `rewrite_moves_grouped_constant`

**Found by** a tester, a model. `INSERT ... SELECT 'a' ... GROUP BY ROLLUP (1) RETURNING id` stored `'a'` in its total's row after a failover.

**Cause.** To [keep the ids](../generated-values.md), a replay wraps the query and moves its constants out, where they still take the columns' types. A grouping set can replace a constant.

**Fix.** They stay in a query that has one.

**Test.** "a grouped constant" in `TestReplayKeepsGeneratedValues`.
