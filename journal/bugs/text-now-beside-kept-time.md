# The text 'now' gives a replay a second time

Status: open
Cases: `computed_now_beside_kept_time`, `stored_now_in_a_function`

**Found by** a tester, a model. A replay [kept its time](../generated-values.md), and a stored or computed `'now'` that was cast to `timestamptz` gave the new one.

**Cause.** Only constants and parameters were searched for the word.

**Fixed in part.** Under a kept time, a statement that casts a column or an expression to a time gets 40001.

**Left.** PL/pgSQL converts text in any assignment, and so do a cast to a domain or a row and the functions that fill a record from JSON. The analysis has no types, so it cannot tell where. The only rule that we found refuses all code under a kept time. It was not built: River's insert calls a function, and so does every insert with a trigger.

**Test.** "a computed now" in `TestReplayKeepsGeneratedValues`. `stored_now_in_a_function` is an expected failure in `test/known`.
