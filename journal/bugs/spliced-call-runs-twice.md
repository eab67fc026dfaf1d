# A statement that is spliced into dynamic SQL can run twice

Status: open
Cases: `spliced_call_runs_twice`, D10

**Found by** the developers, as an assumption, and since reproduced. A function ran `EXECUTE 'SELECT ' || rest`, and the rest held a `COPY TO PROGRAM`. The block was replayed, and the program ran twice.

**Cause.** [The analysis](../effects.md) takes a spliced value for a name, a constant or a clause that stays inside the transaction. It also trusts C code behind an index, an operator or a cast, for which no case is known.

**Fixed in part.** A spliced call of dblink, or of any other function of the database's, [is no longer replayed](unseen-objects-replayed.md). What is left takes one of PostgreSQL's own commands or functions. Barring those too would end the replay of all spliced SQL, and was not tried.

**Test.** An expected failure in `test/known`.
