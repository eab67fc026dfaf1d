# A replay's new time or id chooses other rows

Status: fixed
Cases: `replayed_upsert_hits_a_later_bucket`, `replay_chooses_by_a_new_default`, `replay_chooses_by_a_stored_time`

**Found by** the tester of the core, a model. A replayed upsert that was keyed by `now()` overwrote another client's later row. A `DELETE` went by a time or an id that its own transaction had stored, and removed others' rows.

**Cause.** Values that the client has not seen are made anew. The analysis saw that as chance only in a statement's own conditions, and not in a conflict target, a parameter `'now'`, an argument of `EXECUTE`, or a row that held the value meanwhile.

**Fix.** Each of those now rests on chance. A statement tells whether it stores such a value, and whether it compares or ranks a column that may hold one, and the relay puts the two together.
A write whose count is shown only comes to rest on its table, since it goes wrong unnoticed only if another's row makes up the count.

**Wrong guesses**, which the tester of replays, a model, found. Only operators on a table's own column names were taken to compare: an alias, `OVERLAPS`, a window's order and an order by UUID went unseen.
A stored value was taken to choose nothing, but `SET state = CASE WHEN due < now() ...` does. And with `ON CONSTRAINT` every column counted as the target's,
so an ordinary upsert got 40001 if its table had a `created_at DEFAULT now()`. The agent now tells each constraint's columns.

**Cost.** 40001 for those forms, such as a daily counter's upsert by `current_date` without `RETURNING`. An upsert of over 64 KiB counts all its values as the target's.
A view, a policy or a `BEGIN ATOMIC` body is taken to rank a new id if it does more than equate any integer or UUID, since its tree does not tell which columns are generated.

**Test.** `TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged`, `TestReplayKeepsGeneratedValues` and `TestWhichTablesAWriteRestsOn`.

**Left.** [More forms](fresh-value-chooses-in-a-subquery.md), and [a constraint that is made again](replay-meets-another-object.md), were found later.
