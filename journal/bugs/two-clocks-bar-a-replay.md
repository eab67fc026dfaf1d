# A Query that only stored two clocks was sent as one that commits by itself

Status: fixed, but for two forms
Cases: `query_that_stores_two_clocks_is_not_replayed`, `script_of_two_transactions_pins_for_good`, `script_of_two_transactions_cannot_unlisten`

**Found by** a tester, a model, in [the fix for a Query's two times](a-query-has-two-times.md). An insert with `statement_timestamp()`, and then `UPDATE ... SET done_at = now() WHERE id = 1`, got 08007 at a failover.

**Cause.** Any update that read the other clock was taken to choose its rows by it.

**Fix.** It is not, if its condition has no clock, code or other table in it, and nothing else of it reads rows.

**Open.** A Query of two transactions that both read `now()` goes whole, with all that follows them. `RESET ALL` or `EXECUTE` there pins the session, and `UNLISTEN` gets 0A000.
Joining only the tied stretch would change which statement each place in the text stands for, throughout the relay, and has not been tried. Cutting between the two would store two times again.

**Test.** The first case, and `TestAQueryMixesItsClocksOnlyIfOneChoosesRows`. The other two are expected to fail.
