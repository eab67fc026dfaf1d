# A statement that was spliced into dynamic SQL could run twice

Status: fixed
Cases: `spliced_call_runs_twice`, D10; `spliced_message_sent_twice` shows what is left

**Found by** the developers, as an assumption, and since reproduced. A function ran `EXECUTE 'SELECT ' || rest`, and the rest held a `COPY TO PROGRAM`. The block was replayed, and the program ran twice.

**Cause.** [The analysis](../effects.md) took every spliced value for a name, a constant or a clause that stays inside the transaction.

**Fix.** A value counts as free text unless it is made of constants, quoted values, and types such as `int` or `regclass`. Free text may do whatever its role may. The catalog lists the roles that can write a file, run a program or move a slot, also after `SET ROLE`. Free text acts outside the transaction in such a role's session, or beside such a role's `SECURITY DEFINER` function. So it does if any such function of the database has a `COPY` to a file or program. A spliced call of dblink [was barred before](unseen-objects-replayed.md).

**Cost.** A superuser's open transaction that has spliced free text gets 08007 at a failover. Other roles' are replayed as before.

**Not covered.** Any role can splice a signal to its own backends, or a `pg_logical_emit_message` that is not transactional, and a replay sends those again. No server records a signal, so to bar them would end the replay of all free text. A grant to a role counts after about 100 ms, and a grant of `lo_export` alone at the next pass over the catalog. C code behind an index, an operator or a cast is still trusted, and no case is known for that.

**Test.** `TestOnlyFreeTextCountsAsSpliced` in `internal/effects`, and `TestWhatIsUnseenIsReplayedOnlyIfNothingInReachBarsIt` in `test/protocol`.
