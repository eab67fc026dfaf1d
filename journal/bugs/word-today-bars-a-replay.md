# The word "today" in a text column barred a replay

Status: fixed
Cases: `word_today_bars_a_replay`

**Found by** the tester of clients, a model. An `UPDATE` with that parameter got 40001 at a failover, where commit e453cbd replays it.

**Cause.** [The search for a bound time](fresh-value-chooses-rows.md) took every parameter for one.

**Fix.** It passes over those that an `UPDATE`, a `DELETE` or a locking query of one table only assigns to, or equates with, a column that holds no time. Anywhere else the word still counts.

**Test.** "the same word as text" of `TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged`.
