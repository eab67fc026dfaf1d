# A replay goes by a value that the analysis does not follow

Status: partly fixed
Cases: `replay_chooses_by_a_hidden_value`, `replay_stores_later_statistics`

**Found by** the tester of replays, a model, who ran each write directly and across a failover. The replay gave the same count, but deleted another row or stored a later reading.

**Cause.** The relay [knows where a transaction stored a fresh value](fresh-value-chooses-rows.md) from its statements' texts. It was not told of a parameter `'now'` that a keyed write stores,
and held a setting only against writes that rest on other rows. Nor did anything ask what a monitoring extension's functions read.

**Fix.** Each write's parameters are searched for such a word. Once a setting may hold such a value, a write that reads a setting rests on chance, unless its text or reply names its rows.
So does a write that reaches a monitoring extension's function.

**Wrong guess.** A flag on those functions [barred all computed SQL](replay-trusts-by-default.md), which may reach any view. Beside a computed name only a call in the statement or in code counts.

**Cost.** 40001 for those forms, at a failover. A look at each parameter of a write that has up to 256 bytes.

**Left.** A statement that computes a name, and also reads such an extension's view, can still store a later reading. The open case `replay_stores_a_later_view_of_statistics` shows that.

**Test.** `TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged`.
