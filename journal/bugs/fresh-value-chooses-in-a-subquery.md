# A replay chose other rows by a new time, or by the order of a scan

Status: fixed
Cases: `replay_chooses_by_a_time_in_a_subquery`, `replay_finds_rows_in_another_order`

**Found by** the tester of replays, a model, in what [an earlier fix](fresh-value-chooses-rows.md) had left. `WHERE second IN (SELECT second FROM requests)` overwrote another client's committed booking.
And the usual removal of duplicates by `row_number()` deleted the other copy.

**Cause.** The analysis looked for operators that compare such a column. `IN`, `ANY` and `USING` have none. Of the forms that go by the order of rows it knew `LIMIT` and `DISTINCT ON`.

**Fix.** The list is turned around, in `effects/freshchoice.go`. A column of times, ids or UUIDs may be stored, returned, passed to an outer query under its own name, or tested for null or against a given value. An id may also be equated and sorted.
Any other use ranks it, and so do a star, a whole row, `NATURAL` and a list of aliases that may stand for it. The same holds for what a CTE of the statement has just inserted.

Names cannot follow a value through a copy, a view or a function's result, so a second rule goes by tables. A write that reads a table with fresh values marks its own targets.
If it only tells a count, it also rests on its own target, so that it cannot overwrite a row that another has changed.

In `effects/roworder.go`, a window or a list rests on chance unless its function treats ties alike, or its order has the table's key. Lists that are only returned are left to the digest.

**Turned down.** Refusing every write that reads a table with fresh values. Nearly every table has a serial key or a `created_at`, so `UPDATE orders SET total = (SELECT sum(...) FROM lines ...)` would never be replayed, nor a counter's trigger.

**Cost.** 40001 for those forms, and for a write through a view with any window.

**Not covered.** An unseen id that is equated with a number in an unrelated table can choose another row of it, if nobody has changed that table since; only locks could tell.
A trigger that updates such a row by its key, as `WHERE n = NEW.id`, rests only on the table's keys.
A user's aggregate, and `string_agg` or `array_agg` in a view or in a function's result, are taken to give the same again.

**Test.** The cases, `TestWhichWritesChooseByFreshValues`, `TestWhichTablesAWriteRestsOn` and `TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged`.
