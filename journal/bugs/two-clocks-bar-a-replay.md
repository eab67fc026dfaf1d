# A Query that only stored two clocks was sent as one that commits by itself

Status: fixed
Cases: `query_that_stores_two_clocks_is_not_replayed`

**Found by** a tester, a model, in [the fix for a Query's two times](a-query-has-two-times.md). An insert with `statement_timestamp()`, and then `UPDATE ... SET done_at = now() WHERE id = 1`, got 08007 at a failover.

**Cause.** Any update that read the other clock was taken to choose its rows by it.

**Fix.** It is not, if its condition has no clock, code or other table in it, and nothing else of it reads rows.

**Test.** The case, and `TestAQueryMixesItsClocksOnlyIfOneChoosesRows`.
