# lastval gets 55000 after a setval of its sequence

Status: open
Cases: `lastval_after_setval`

**Found by** the tester of the relay, a model. `nextval('s')`, `setval('s', 500)` and `lastval()`, each in a transaction of its own, give 55000 and not 500. It is an error, and never a wrong value.

**Cause.** `setval` changes what `lastval` gives only if that sequence was the last drawn on. A backend that did not draw has no `lastval` to read back, so the proxy marks the older value as lost.

**Why it stays.** The proxy would have to know for sure which sequence was last, and take its `currval`. No SQL names that sequence. The proxy infers it from equal values, and a draw that the analysis did not see can have the same value as a known sequence, as two new ones do. `lastval` would then follow the wrong `setval`, and a wrong value is worse than the error. This was argued and not built.

**Test.** An expected failure in `test/known`.
