# A call that is spliced into dynamic SQL can run twice

Status: open
Cases: `spliced_call_runs_twice`, D10

**Found by** the developers, as an assumption, and since reproduced. A function ran `EXECUTE 'SELECT ' || expression`, and the expression called dblink. The block was replayed, and the other server had two rows.

**Cause.** [The analysis](../effects.md) takes a spliced value for a name, a constant or a clause that stays inside the transaction. It also trusts C code behind an index, an operator or a cast, for which no case is known.

**Not tried.** Such a statement could count as acting outside whenever the database has a function that does. That would cost those databases some replays.

**Test.** An expected failure in `test/known`.
