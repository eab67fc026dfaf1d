# A replay goes by a value that the analysis does not follow

Status: open
Cases: `replay_chooses_by_a_hidden_value`, `replay_stores_later_statistics`

**Found by** the tester of replays, a model, who ran each write directly and across a failover. The replay gave the same count, but deleted another row or stored a later reading.

**Cause.** The relay [knows where a transaction stored a fresh value](fresh-value-chooses-rows.md) from its statements' texts. It is not told of a parameter `'now'` that a keyed write stores,
and holds a setting only against writes that rest on other rows. Nor does anything ask what a monitoring extension's functions read.

**Tried.** Barring those functions [barred all computed SQL](replay-trusts-by-default.md), and was undone. No fix of the other two has been tried. One must search every write's parameters,
and tell a setting that chooses rows from one that is only stored.
