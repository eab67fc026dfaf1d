# A replay goes by a value that the analysis does not follow

Status: fixed
Cases: `replay_stores_statistics_by_a_computed_name`, `replay_reads_a_view_by_a_computed_name`, `replay_chooses_by_a_hidden_value`, `replay_stores_later_statistics`, `replay_stores_a_later_view_of_statistics`

**Found by** the tester of replays, a model, who ran each write directly and across a failover. The replay gave the same count, but deleted another row or stored a later reading.

**Cause.** The relay [knows where a transaction stored a fresh value](fresh-value-chooses-rows.md) from its statements' texts. It was not told of a parameter `'now'` that a keyed write stores,
and held a setting only against writes that rest on other rows. Nor did anything ask what a monitoring extension's functions read.

**Fix.** Each write's parameters are searched for such a word. Once a setting may hold such a value, a write that reads a setting rests on chance, unless its text or reply names its rows.
So does a write that reaches a monitoring extension's function.

**Wrong guess.** A flag on those functions [barred all computed SQL](replay-trusts-by-default.md), which may reach any view. Counting only calls beside a computed name then missed a view that the same statement spelt.
The analysis now marks each use that a computed name gives, and follows all the others.

**Cost.** 40001 for those forms, at a failover. A look at each parameter of a write that has up to 256 bytes.

**Left at first.** Dynamic SQL that computes the whole name of such a view, or of one of PostgreSQL's, can still store a later reading if nothing has been committed since. The name is a value at run time, and may come from a row.
Neither the reply nor the WAL shows which relations were read. Only the first backend's `pg_locks` would, at a cost to every such statement; that was not built. The other way is the wrong guess above.

**Test.** `TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged`.

**Later.** A write that reads a relation by such a name is never replayed. Only an insert's own target is spared, so routing triggers still are. A busy cluster gave the others 40001 already.
