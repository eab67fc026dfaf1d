# A statement that was spliced into dynamic SQL could run twice

Status: fixed
Cases: `spliced_call_runs_twice`, `spliced_message_sent_twice`, `tame_splice_runs_program_twice`, D10

**Found by** the developers, as an assumption, and since reproduced. A function ran `EXECUTE 'SELECT ' || rest`, and the rest held a `COPY TO PROGRAM`, or a `pg_logical_emit_message` that is not transactional. The block was replayed, and that happened twice.

**Cause.** [The analysis](../effects.md) took every spliced value for a name, a constant or a clause that stays inside the transaction.

**Fix.** A value counts as free text unless it is made of constants, quoted values, and types such as `int` or `regclass`. Free text acts outside the transaction. A trigger's function is judged by the types of its table's columns and by its arguments, so that the usual partition triggers are still replayed.

**Wrong guesses.** The first fix barred only roles that can write a file, run a program or move a slot. But any role can signal its own backends or emit a message, and no server records a signal. The list of those roles is gone. It also trusted `btrim` of a quoted value, and every constant. The tester of commits, a model, hid a `COPY` from the forecast in `concat_ws`. The tester of the sessions, a model, did so in a loop's later turn and in a pattern of `to_char`, and found numbers that were taken for free text (`unforecast_constant_runs_twice`, `spliced_number_not_replayed`). A constant that the forecast does not see must now have no bracket, semicolon or `COPY`.

**Cost.** A transaction that has spliced free text gets 08007 at a failover. An open one mostly got 40001 before, since dynamic SQL rests on other rows. That includes a partition trigger that joins a text column to a name without quoting it.

**Not covered.** C code behind an index, an operator or a cast is still trusted, and no case is known for that.

**Test.** `TestOnlyFreeTextCountsAsSpliced` and `TestATriggerSplicesOnlyWhatItsRowAndArgumentsMayHold` in `internal/effects`, and `TestWhatIsUnseenIsReplayedOnlyIfNothingInReachBarsIt` in `test/protocol`.
